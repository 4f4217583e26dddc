package importer

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/baton/internal/front/rdb"
)

func TestAFileThatIsWrittenInPlaceIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "dump.rdb")
	write := func(keys string) {
		if err := os.WriteFile(path, []byte("REDIS0009"+keys+"\xff"+strings.Repeat("\x00", 8)), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	write("\x00\x01k\x01v")
	files, err := openFiles([]string{path})
	if err != nil {
		t.Fatal(err)
	}
	defer files.close()
	check := func(_ context.Context, _ int, f *rdb.File) error {
		_, err := checkSnapshot(f)
		return err
	}
	if err := files.each(t.Context(), 1, check); err != nil {
		t.Fatal(err)
	}
	write("")
	if err := files.each(t.Context(), 1, check); err == nil || !strings.Contains(err.Error(), "written to it") {
		t.Errorf("got %v", err)
	}
}
