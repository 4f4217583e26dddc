package system

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// ext4 with data=writeback discards or reuses a file's blocks before its removal is durable. A power cut then brings the
// file back, with other bytes. So a file that is removed or replaced is held open until its folder has been synced.

// hold keeps a file's blocks in use until release. One that cannot be opened must still be able to go.
func hold(path string) (exists bool, release func()) {
	f, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK|unix.O_NOFOLLOW, 0)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist), func() {}
	}
	return true, func() { f.Close() }
}

// Remove is os.Remove, and survives a power cut.
func Remove(path string) error { return displace(path, func() error { return os.Remove(path) }) }

// Rename is os.Rename within one folder, and survives a power cut.
func Rename(from, to string) error { return displace(to, func() error { return os.Rename(from, to) }) }

func displace(path string, change func() error) error {
	folder, err := os.Open(filepath.Dir(path)) // first, since another caller may remove it once it is empty
	if err != nil {
		return err
	}
	defer folder.Close()
	_, release := hold(path)
	defer release()
	if err := change(); err != nil {
		return err
	}
	return folder.Sync()
}

// displace leaves a failure to sync to the next Sync, since its callers take an error to mean that nothing has changed.
func (d *disk) displace(path string, change func() error) error {
	exists, release := hold(path)
	defer release()
	if err := change(); err != nil || !exists {
		return plain(err)
	}
	if err := d.folder.Sync(); err != nil {
		d.unsynced.Store(&err)
	}
	return nil
}
