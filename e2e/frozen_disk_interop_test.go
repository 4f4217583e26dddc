//go:build linux && interop

package e2e_test

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// newFileSystem mounts one whose device is a file in dir.
func newFileSystem(t *testing.T, dir, size string) (mount string) {
	mount = t.TempDir()
	shellIn(t, dir, fmt.Sprintf("truncate -s %s image && mkfs.ext4 -q image && mount -o loop image %q", size, mount))
	t.Cleanup(func() { _ = syscall.Unmount(mount, syscall.MNT_DETACH) })
	return mount
}

func freeze(t *testing.T, mount string) (thaw func()) {
	shellIn(t, mount, "fsfreeze --freeze .")
	return func() { _ = exec.Command("fsfreeze", "--unfreeze", mount).Run() } // it may be thawed already
}

func loneNodeIn(t *testing.T, dir string) (*testcluster.Cluster, *wire.Conn) {
	c := testcluster.New(t, testcluster.Options{Nodes: 1, Partitions: 1, Dir: dir, Flags: []string{"--journal-size", "128MiB", "--workers", "1"}})
	conn := wire.Dial(t, c.Node(0).Addr, 2)
	for range 100 {
		conn.Want("+OK", "SET", "key", "saved")
	}
	return c, conn
}

func TestAFrozenFileSystemHoldsUpNoWorker(t *testing.T) {
	mount := newFileSystem(t, t.TempDir(), "400M")
	_, conn := loneNodeIn(t, mount)
	defer freeze(t, mount)()
	conn.Want("-UNKNOWN The write may or may not have been saved", "SET", "key", "in doubt")
	conn.Want("+PONG", "PING")
}

// Freezing the file system under a device holds the device's writes in flight.
func TestAKilledNodeKeepsItsFolderUntilItsLastWriteHasEnded(t *testing.T) {
	under := newFileSystem(t, t.TempDir(), "600M")
	c, conn := loneNodeIn(t, newFileSystem(t, under, "400M"))
	node := c.Node(0)
	thaw := freeze(t, under)
	defer thaw()
	noError(t, conn.Send([]string{"SET", "key", "in doubt"}))
	soon(t, "the write to reach the device", func() bool {
		return strings.Fields(shellIn(t, node.Dir, "cat /sys/dev/block/$(stat -c %Hd:%Ld .)/inflight"))[1] != "0"
	})

	pid, exited := node.Pid(), node.ExpectExit(t.Context())
	noError(t, syscall.Kill(pid, syscall.SIGKILL))
	soon(t, "the node to die", func() bool {
		return strings.Trim(shellIn(t, ".", fmt.Sprintf("cut -d ' ' -f 3 /proc/%d/task/*/stat 2>/dev/null || true", pid)), "ZD\n") == ""
	})
	if exec.Command("flock", "--nonblock", node.Dir, "true").Run() == nil {
		t.Error("another node could start while the write is on its way")
	}
	thaw()
	_ = exited() // which reports the signal
}
