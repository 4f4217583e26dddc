package backup

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderHasOneWriter(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	release, err := claimFolder(dir, false)
	if err != nil {
		t.Fatal(err)
	}
	for _, reuse := range []bool{false, true} {
		if _, err := claimFolder(dir, reuse); err == nil {
			t.Errorf("a second writer got the folder before the first had written a file (reuse %t)", reuse)
		}
	}
	release()
	if left, err := os.ReadDir(dir); len(left) > 0 || err != nil {
		t.Errorf("it left %v, %v", left, err)
	}
}

func TestOnlyAKilledWritersFilesAreReplaced(t *testing.T) {
	for _, c := range []struct {
		files      []string
		reuse, got bool
	}{
		{[]string{claimName, "partition-00001", "manifest.new"}, true, true},
		{[]string{claimName, "partition-00001"}, false, false},
		{[]string{"partition-00001"}, true, false},
		{[]string{claimName, "partition-00001", manifestName}, true, false},
		{[]string{claimName, "partition-00001", "notes"}, true, false},
	} {
		dir := t.TempDir()
		for _, name := range c.files {
			if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
				t.Fatal(err)
			}
		}
		release, err := claimFolder(dir, c.reuse)
		if err == nil {
			release()
		}
		if _, gone := os.Stat(filePath(dir, 1)); (err == nil) != c.got || (gone != nil) != c.got {
			t.Errorf("%+v: the claim gave %v, and the partition's file %v", c, err, gone)
		}
	}
}
