package testcluster

import (
	"errors"
	"io/fs"
	"os"

	"github.com/prometheus/procfs"
)

// Resident returns the memory that the node's process holds now, and the most that it has held. It needs Linux.
func (n *Node) Resident() (now, most int64, err error) {
	process, err := procfs.NewProc(n.Pid())
	if err != nil {
		return 0, 0, err
	}
	status, err := process.NewStatus()
	return int64(status.VmRSS), int64(status.VmHWM), err
}

// DiskBytes returns the size of the files in the node's folder.
func (n *Node) DiskBytes() (total int64, err error) {
	entries, err := os.ReadDir(n.Dir)
	for _, entry := range entries {
		if info, infoErr := entry.Info(); infoErr == nil {
			total += info.Size()
		} else if !errors.Is(infoErr, fs.ErrNotExist) { // a running node removes files
			return 0, infoErr
		}
	}
	return total, err
}
