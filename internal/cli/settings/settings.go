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
//
// The settings that say who may log in count as one. Any of them, given anew,
// makes the folder forget the others, or a replaced password would live on.
package settings

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

// EnvPrefix starts the name of every variable that holds a setting.
const EnvPrefix = "BATON_"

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
	if err := inDecimal(flag.Value).Set(text); errors.As(err, new(*strconv.NumError)) {
		return fmt.Errorf("bad value %q: want %s", text, map[string]string{"int": "a whole number", "bool": "true or false"}[flag.Value.Type()])
	} else if err != nil {
		return fmt.Errorf("bad value %q: %w", text, err)
	}
	flag.Changed = true
	return nil
}

// Load fills flags from every source. The flags must include "config", and "dir" if the command has a folder.
func Load(flags *pflag.FlagSet) (*Memory, error) {
	m := newMemory(flags)
	return m, m.load(flags, readMemory)
}

func newMemory(flags *pflag.FlagSet) *Memory {
	m := &Memory{flags: flags, arguments: map[string]string{}}
	flags.Visit(func(f *pflag.Flag) { m.arguments[f.Name] = f.Value.String() })
	return m
}

// Values returns the flags that differ from their defaults.
func Values(flags *pflag.FlagSet) map[string]string {
	values := map[string]string{}
	flags.VisitAll(func(f *pflag.Flag) {
		if text := f.Value.String(); text != f.DefValue {
			values[f.Name] = text
		}
	})
	return values
}

// Resume is Load for a command with no folder, given the Values of an earlier run with the same arguments. It reads no file.
func Resume(flags *pflag.FlagSet, values map[string]string) (*Memory, error) {
	m := newMemory(flags)
	for name, text := range values {
		if flag := flags.Lookup(name); flag != nil && !flag.Changed {
			if err := set(flag, text); err != nil {
				return nil, fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	return m, nil
}

// Reload fills new flags as a restart with the same arguments would, so it sees edits to the file.
// It trusts m over the folder, and changes neither. It returns the settings that differ from the start's.
func (m *Memory) Reload(flags *pflag.FlagSet) (changed []string, err error) {
	for name, text := range m.arguments {
		if flag := flags.Lookup(name); flag != nil {
			if err := set(flag, text); err != nil {
				return nil, fmt.Errorf("--%s: %w", name, err)
			}
		}
	}
	err = new(Memory).load(flags, func(string) (map[string]string, error) { return maps.Clone(m.next), nil })
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Value.String() != m.flags.Lookup(f.Name).Value.String() {
			changed = append(changed, f.Name)
		}
	})
	return changed, err
}

func (m *Memory) load(flags *pflag.FlagSet, recall func(dir string) (map[string]string, error)) error {
	m.flags, m.next, m.secrets = flags, map[string]string{}, map[string]string{}
	if err := m.applyEnv(); err != nil {
		return err
	}
	flags.VisitAll(func(f *pflag.Flag) {
		if f.Changed && f.Name != "dir" {
			m.Keep(f.Name)
		}
	})
	configPath, config, err := m.readConfig()
	if err == nil {
		_, err = apply(flags, configPath, config)
	}
	if err != nil || flags.Lookup("dir") == nil {
		return err
	}

	if m.dir = flags.Lookup("dir").Value.String(); m.dir == "" {
		return errors.New("--dir is required")
	}
	if m.old, err = recall(m.dir); err != nil {
		return err
	}
	if !flags.Changed("config") {
		if err := m.applyRemembered("config"); err != nil {
			return err
		}
		if configPath, config, err = m.readConfig(); err != nil {
			return err
		}
	}
	m.forgetReplacedLogins(config)
	if err := m.applyRemembered(slices.Collect(maps.Keys(m.old))...); err != nil {
		return err
	}
	_, err = apply(flags, configPath, config)
	return err
}

func (m *Memory) applyEnv() error {
	var names []string
	m.flags.VisitAll(func(f *pflag.Flag) { names = append(names, f.Name) })
	if err := FromEnv(m.flags, slices.DeleteFunc(names, func(name string) bool { return name == "help" })...); err != nil {
		return err
	}
	for _, name := range Secrets {
		if file := m.flags.Lookup(name + "-file"); file != nil && !file.Changed {
			secret, err := Secret(name, "")
			if err != nil {
				return err
			}
			if secret != "" {
				m.secrets[name], file.Changed = secret, true
			}
		}
	}
	return nil
}

func (m *Memory) readConfig() (path string, values map[string]any, err error) {
	if path = m.flags.Lookup("config").Value.String(); path == "" {
		return "", nil, nil
	}
	if values, err = readFile(path); err != nil {
		return "", nil, fmt.Errorf("config: %w", err)
	}
	return path, values, nil
}

// applyRemembered fills those of the named flags that are unset and remembered, and goes on remembering them.
func (m *Memory) applyRemembered(names ...string) error {
	for _, name := range slices.Sorted(slices.Values(names)) {
		text, ok := m.old[name]
		if !ok {
			continue
		}
		recalled, err := apply(m.flags, filepath.Join(m.dir, memoryFileOf(name, text)), map[string]any{name: text})
		if errors.Is(err, errUnknown) {
			return fmt.Errorf("%w: is the folder another command's, or a newer version's?", err)
		} else if err != nil {
			return err
		}
		m.Keep(recalled...)
	}
	return nil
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
