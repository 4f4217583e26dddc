package system

import (
	"testing"

	"golang.org/x/sys/unix"
)

// Shared folders of virtual machines give a large Bsize, as the best size to transfer.
func TestSpaceIsCountedInFragmentsAndNotInBlocks(t *testing.T) {
	if unit := spaceUnit(&unix.Statfs_t{Bsize: 1 << 20, Frsize: 4096}); unit != 4096 {
		t.Errorf("the unit is %d bytes", unit)
	}
}
