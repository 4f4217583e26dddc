//go:build linux && interop

package e2e_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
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
	// A trim that has fallen behind can still make room after a refusal, so the writes go on until one holds.
	const batch = (1 << 20) / 20_000 // writes that trySet sends before it sees a refusal
	var refusal error
	for refusals, taken := 0, 0; refusals < 10; time.Sleep(200 * time.Millisecond) {
		refusal = d.trySet(fmt.Sprint("k", d.writes, "-"), 20_000, 20_000, 20_000)
		if refusal == nil || !strings.HasPrefix(refusal.Error(), "OOM ") || !strings.Contains(refusal.Error(), "disk") {
			break // which wantRefusal reports
		}
		if refusals++; d.writes > taken+batch {
			refusals = 0
		}
		taken = d.writes
	}
	d.wantRefusal(refusal, "disk")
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
