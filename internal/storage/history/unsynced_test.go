package history

import (
	"errors"
	"syscall"
	"testing"

	"example.com/baton/internal/platform/host"
)

type fullFolder struct {
	host.Disk
	full bool
}

func (f *fullFolder) Sync() error {
	if f.full {
		return syscall.ENOSPC
	}
	return f.Disk.Sync()
}

func TestASegmentWhoseFolderFailsToSyncIsRemoved(t *testing.T) {
	disk := &fullFolder{Disk: boot(t).Disk()}
	shelf, _, _ := shelve(disk)
	before := must(disk.List())
	disk.full = true
	if _, _, err := shelf.Write(nil); !errors.Is(err, syscall.ENOSPC) || len(must(disk.List())) != len(before) {
		t.Errorf("%v left %v, where there was %v", err, must(disk.List()), before)
	}
}
