//go:build linux && interop

package e2e_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster"
)

// TestFullDisk needs the right to mount a tmpfs.
func TestFullDisk(t *testing.T) {
	dir := t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=448m"); err != nil {
		t.Fatalf("mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 16, Dir: dir, Flags: []string{"--journal-size", "128MiB"}})

	// The node fills the disk itself, and deletes make room.
	d.wantRefusal(d.trySet("k", 20_000, 20_000, 20_000), "disk")
	// The first refusal comes only when no trim can help, so it holds.
	for range 10 {
		if n := d.status().Nodes[0]; n.HistoryBytes > max(n.MemoryBytes, 128<<20)/2 {
			t.Fatalf("writes are refused with %d bytes of history, for %d of data", n.HistoryBytes, n.MemoryBytes)
		}
		time.Sleep(200 * time.Millisecond)
		d.wantRefusal(d.trySet("k", 1, 1, 16), "disk")
	}
	d.wantTheRestToWork()
	d.delete(len(d.saved))
	d.awaitRoom()

	// Something else takes the very last byte.
	d.set("k", 300, 300, 20_000)
	filler, err := os.Create(filepath.Join(dir, "filler"))
	d.must(err)
	for block := make([]byte, 4096); err == nil; {
		_, err = filler.Write(block)
	}
	if d.must(filler.Close()); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	d.wantRefusal(d.trySet("k", 1, 100_000, 16), "disk")
	d.wantTheRestToWork()
	d.must(os.Remove(filler.Name()))
	d.awaitRoom()
	d.wantTheRestToWork()
}
