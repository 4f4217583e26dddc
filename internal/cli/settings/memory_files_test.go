package settings

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
)

func TestNewerSettingsAreRememberedOutOfSightOfFormatThree(t *testing.T) {
	dir := t.TempDir()
	startNewer := func(args ...string) string {
		_, flags := declare()
		newer := flags.String("newer", "", "")
		parseErr := flags.Parse(append(args, "--dir", dir))
		memory, err := Load(flags)
		if err := errors.Join(parseErr, err, memory.Save()); err != nil {
			t.Fatal(err)
		}
		return *newer
	}
	startNewer("--zone", "a")
	if _, err := os.Stat(filepath.Join(dir, NewerMemoryFile)); err == nil {
		t.Error("a file was written for no settings")
	}
	startNewer("--newer", "yes")
	if got := startNewer(); got != "yes" {
		t.Errorf("remembered %q", got)
	}
	if old, err := readEntries(filepath.Join(dir, MemoryFile)); !maps.Equal(old, map[string]string{"zone": "a"}) {
		t.Errorf("the older program would find %v, %v", old, err)
	}
}

func TestAValueThatFormatThreeRefusesIsKeptOutOfItsSight(t *testing.T) {
	dir := t.TempDir()
	for _, step := range [][2]string{{"50ms", "50ms"}, {"35ms", ""}, {"1s", "1s"}} {
		writeErr := writeMemory(dir, map[string]string{"failure-timeout": step[0]})
		all, readErr := readMemory(dir)
		old, err := readEntries(filepath.Join(dir, MemoryFile))
		if err = errors.Join(writeErr, readErr, err); err != nil || all["failure-timeout"] != step[0] || old["failure-timeout"] != step[1] {
			t.Errorf("%s is remembered as %v, and the older program finds %v: %v", step[0], all, old, err)
		}
	}
}
