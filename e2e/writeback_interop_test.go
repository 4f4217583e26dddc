//go:build interop && linux

package e2e_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/platform/system"
)

// cutPowerOf has a file system lose what it has not committed.
func cutPowerOf(t *testing.T, mount string) {
	const shutDown, noFlush = 0x8004587D, 2
	folder := succeeds(os.Open(mount))(t)
	noError(t, errors.Join(unix.IoctlSetPointerInt(int(folder.Fd()), shutDown, noFlush), folder.Close()))
}

func TestAPowerCutBringsNoRemovedFileBackSpoiled(t *testing.T) {
	old, later := bytes.Repeat([]byte("old "), 1<<20), bytes.Repeat([]byte("new "), 1<<20)
	onNode := func(change func(h *system.Host) error) func(string) error {
		return func(dir string) error {
			h, err := system.Open(dir, nil)
			if err != nil {
				return err
			}
			return errors.Join(change(h), h.Close())
		}
	}
	for name, change := range map[string]func(dir string) error{
		"a node removes it":     onNode(func(h *system.Host) error { return h.Disk().Remove("file") }),
		"a node replaces it":    onNode(func(h *system.Host) error { return h.Disk().Rename("later", "file") }),
		"an archive deletes it": func(dir string) error { return objects.Folder(dir).Delete(t.Context(), "file") },
	} {
		t.Run(name, func(t *testing.T) {
			dir, mount, after := t.TempDir(), t.TempDir(), t.TempDir()
			shellIn(t, dir, fmt.Sprintf("truncate -s 64M image && mkfs.ext4 -q image && mount -o loop,discard,data=writeback,commit=600 image %q", mount))
			t.Cleanup(func() { _ = syscall.Unmount(mount, syscall.MNT_DETACH) })
			noError(t, errors.Join(os.WriteFile(mount+"/file", old, 0o600), os.WriteFile(mount+"/later", later, 0o600)))
			shellIn(t, mount, "sync --file-system .")
			noError(t, change(mount))
			cutPowerOf(t, mount)
			shellIn(t, dir, fmt.Sprintf("cp image after && mount -o loop after %q", after))
			t.Cleanup(func() { _ = syscall.Unmount(after, syscall.MNT_DETACH) })
			if got, err := os.ReadFile(after + "/file"); !errors.Is(err, fs.ErrNotExist) && !bytes.Equal(got, old) && !bytes.Equal(got, later) {
				t.Errorf("the file has come back as %.16q: %v", got, err)
			}
		})
	}
}
