// Package settings fills a command's flags from the environment, from a file
// and from what a folder remembers. A setting has one name and one parser, its
// flag's, wherever it comes from.
//
// Sources are applied from the strongest to the weakest, and each fills only
// what is still unset:
//
//	flags, BATON_* variables, a file named now, the folder's memory, a file named earlier
//
// The folder remembers flags and variables, and of a file only its name. So a
// bare restart repeats the last start, and an edit to the file takes effect.
package settings

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cast"
	"github.com/spf13/pflag"
	"github.com/spf13/viper"
)

// EnvPrefix starts the name of every variable that holds a setting.
const EnvPrefix = "BATON_"

// MemoryFile is where a folder keeps its settings.
const MemoryFile = "settings.json"

// Secrets names the settings that come from a variable or a file, never from a flag.
var Secrets = []string{"password", "secret"}

var errUnknown = errors.New("unknown setting")

// EnvName returns the variable that holds a setting.
func EnvName(name string) string {
	return EnvPrefix + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

// FromEnv fills the named flags, where they are unset, from their variables.
func FromEnv(flags *pflag.FlagSet, names ...string) error {
	for _, name := range names {
		if text := os.Getenv(EnvName(name)); text != "" && !flags.Changed(name) {
			if err := set(flags.Lookup(name), text); err != nil {
				return fmt.Errorf("%s: %w", EnvName(name), err)
			}
		}
	}
	return nil
}

func set(flag *pflag.Flag, text string) error {
	if err := flag.Value.Set(text); errors.As(err, new(*strconv.NumError)) {
		return fmt.Errorf("bad value %q: want %s", text, map[string]string{"int": "a whole number", "bool": "true or false"}[flag.Value.Type()])
	} else if err != nil {
		return fmt.Errorf("bad value %q: %w", text, err)
	}
	flag.Changed = true
	return nil
}

// Memory is what a folder remembers of its settings.
type Memory struct {
	dir     string
	flags   *pflag.FlagSet
	old     map[string]any
	next    map[string]string // what Save writes
	secrets map[string]string // given in variables, so Save must keep them too
}

// Load fills flags from every source. The flags must include "dir" and "config".
func Load(flags *pflag.FlagSet) (*Memory, error) {
	var names []string
	flags.VisitAll(func(f *pflag.Flag) { names = append(names, f.Name) })
	if err := FromEnv(flags, slices.DeleteFunc(names, func(name string) bool { return name == "help" })...); err != nil {
		return nil, err
	}
	m := &Memory{flags: flags, next: map[string]string{}, secrets: map[string]string{}}
	for _, name := range Secrets {
		file := flags.Lookup(name + "-file")
		if secret := os.Getenv(EnvName(name)); secret != "" && file != nil && !file.Changed {
			if strings.ContainsAny(secret, "\r\n\uFFFD") {
				return nil, fmt.Errorf("%s must be one line of UTF-8 text", EnvName(name))
			}
			m.secrets[name], file.Changed = secret, true
		}
	}
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Changed && f.Name != "dir" {
			m.Keep(f.Name)
		}
	})

	if err := m.applyConfig(); err != nil {
		return nil, err
	}
	if m.dir = flags.Lookup("dir").Value.String(); m.dir == "" {
		return nil, errors.New("--dir is required")
	}
	path := filepath.Join(m.dir, MemoryFile)
	var err error
	if m.old, err = readFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: mend the file, or delete it and give all the settings again", err)
	}
	recalled, err := apply(flags, path, m.old)
	if errors.Is(err, errUnknown) {
		return nil, fmt.Errorf("%w: is the folder another command's, or a newer version's?", err)
	} else if err != nil {
		return nil, err
	}
	m.Keep(recalled...)
	if slices.Contains(recalled, "config") {
		return m, m.applyConfig()
	}
	return m, nil
}

func (m *Memory) applyConfig() error {
	path := m.flags.Lookup("config").Value.String()
	if path == "" {
		return nil
	}
	values, err := readFile(path)
	if err != nil {
		return fmt.Errorf("config: %w", err)
	}
	_, err = apply(m.flags, path, values)
	return err
}

func readFile(path string) (map[string]any, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	values, err := parse(text, strings.ToLower(strings.TrimPrefix(filepath.Ext(path), ".")))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return values, nil
}

func parse(text, format string) (map[string]any, error) {
	if !slices.Contains([]string{"yaml", "yml", "toml", "json"}, format) {
		return nil, errors.New("the name must end in .yaml, .toml or .json")
	}
	v := viper.New()
	v.SetConfigType(format)
	err := v.ReadConfig(strings.NewReader(text))
	values := map[string]any{}
	for _, key := range v.AllKeys() { // AllSettings would drop those without a value
		values[key] = v.Get(key)
	}
	return values, err
}

// apply fills unset flags from a file's values, and returns the names that it filled.
func apply(flags *pflag.FlagSet, path string, values map[string]any) (filled []string, err error) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		flag := flags.Lookup(name)
		switch {
		case slices.Contains(Secrets, name):
			return nil, fmt.Errorf("%s: put the %s in a file of its own, and name that with %s-file", path, name, name)
		case flag == nil:
			return nil, fmt.Errorf("%s: %w %q", path, errUnknown, name)
		case flag.Changed:
			continue
		}
		text, err := asText(values[name], flag.Value.Type())
		if err == nil {
			if flag.Value.Type() == Path("").Type() && text != "" && !filepath.IsAbs(text) {
				text = filepath.Join(filepath.Dir(path), text)
			}
			err = set(flag, text)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %s: %w", path, name, err)
		}
		filled = append(filled, name)
	}
	return filled, nil
}

func asText(value any, flagType string) (string, error) {
	if text, ok := value.(string); ok {
		return text, nil
	}
	if value == nil {
		return "", errors.New("it has no value")
	}
	if list, ok := value.([]any); ok && flagType == (Addrs{}).Type() {
		items, err := cast.ToStringSliceE(list)
		return strings.Join(items, ","), err
	}
	if flagType == "string" || flagType == Path("").Type() {
		// The spelling is gone by now: 1.10 has become 1.1, and 010 has become 8.
		return "", errors.New("want text: put the value in quotes")
	}
	return cast.ToStringE(value)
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
		if was, ok := m.old[name]; ok && cast.ToString(was) != now {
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
		if err := WriteFile(filepath.Join(m.dir, name), []byte(secret+"\n")); err != nil {
			return err
		}
		m.next[name+"-file"] = name
	}
	text, err := json.MarshalIndent(m.next, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(filepath.Join(m.dir, MemoryFile), append(text, '\n'))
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
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
