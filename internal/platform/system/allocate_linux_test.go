package system

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
)

// XFS refuses to allocate a range that a file already has if the disk is full. A hole shows, on any file system,
// whether that range was asked for.
func TestAllocateAsksOnlyForWhatAFileLacks(t *testing.T) {
	const hole, more = 64 << 20, 1 << 20
	d, err := openDisk(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer d.folder.Close()
	f, err := d.Open("f", host.Direct)
	if err != nil {
		t.Fatal(err)
	}
	var stat unix.Stat_t
	err = errors.Join(os.Truncate(d.path("f"), hole), f.Allocate(hole), f.Allocate(hole+more), f.Close(), unix.Stat(d.path("f"), &stat))
	if held := stat.Blocks * 512; err != nil || stat.Size != hole+more || held < more || held >= hole {
		t.Errorf("the file has %d bytes, and holds %d on the disk: %v", stat.Size, held, err)
	}
}
