package settings

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"example.com/baton/internal/platform/system"
)

// The entries of MemoryFile that are no settings. Format 1 has neither.
const (
	checksumEntry     = "checksums"        // one for each of the others, so that an operator may delete a line
	configLoginsEntry = "logins-in-config" // those of logins that the config file had
)

// logins are the settings that say who may log in.
var logins = []string{"password-file", "users-file"}

// Memory is what a folder remembers of its settings.
type Memory struct {
	// Forgotten names the remembered logins that others have replaced at this start.
	Forgotten []string

	dir       string
	flags     *pflag.FlagSet
	arguments map[string]string // the flags that the command line set
	old       map[string]string
	next      map[string]string // what Save writes
	secrets   map[string]string // given in variables, so Save must keep them too
}

// forgetReplacedLogins drops the remembered logins if any is given now, or is new in the config file.
func (m *Memory) forgetReplacedLogins(config map[string]any) {
	before, known := m.old[configLoginsEntry]
	delete(m.old, configLoginsEntry)
	var inConfig []string
	replaced := slices.ContainsFunc(logins, m.flags.Changed)
	for _, name := range logins {
		if _, ok := config[name]; ok {
			inConfig = append(inConfig, name)
			replaced = replaced || known && !strings.Contains(before, name)
		}
	}
	if config != nil {
		m.next[configLoginsEntry] = strings.Join(inConfig, ",")
	}
	if !replaced {
		return
	}
	for _, name := range logins {
		if m.old[name] != "" && !m.flags.Changed(name) {
			m.Forgotten = append(m.Forgotten, name)
		}
		delete(m.old, name)
	}
}

// Keep makes Save remember these flags' present values, wherever they came from.
func (m *Memory) Keep(names ...string) {
	for _, name := range names {
		flag := m.flags.Lookup(name)
		text := flag.Value.String()
		// A file inside the folder moves with it.
		if inside, ok := strings.CutPrefix(text, m.dir+"/"); ok && m.dir != "" && flag.Value.Type() == Path("").Type() {
			text = inside
		}
		m.next[name] = text
	}
}

// Fix is Keep for settings that cannot change once the folder has been used.
func (m *Memory) Fix(names ...string) error {
	for _, name := range names {
		now := m.flags.Lookup(name).Value.String()
		if was, ok := m.old[name]; ok && was != now {
			return fmt.Errorf("%s was created with --%s %v, which cannot become %s: leave it out, or use another --dir", m.dir, name, was, now)
		}
	}
	m.Keep(names...)
	return nil
}

// Save writes the settings to the folder. Secrets from variables go to files of
// their own, or a bare restart would bring the node up without its password.
func (m *Memory) Save() error {
	for name, secret := range m.secrets {
		if err := keepSecret(filepath.Join(m.dir, name), secret); err != nil {
			return err
		}
		if m.next[name+"-file"] != name { // a later try only reads, since a reload may be running
			m.next[name+"-file"] = name
		}
	}
	err := writeMemory(m.dir, m.next)
	for _, name := range Secrets {
		kept, file := filepath.Join(m.dir, name), m.flags.Lookup(name+"-file")
		if err == nil && file != nil && m.secrets[name] == "" && !sameFile(kept, file.Value.String()) {
			err = dropSecret(kept)
		}
	}
	return err
}

func sameFile(a, b string) bool {
	x, errA := os.Stat(a)
	y, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(x, y)
}

// WriteFile replaces a private file in one step that survives a power cut. If the content is
// the same it writes nothing, so that a node can restart on a full disk.
func WriteFile(path string, content []byte) error {
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, content) {
		return os.Chmod(path, 0o600)
	}
	f, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return system.Rename(f.Name(), path)
}
