//go:build linux && interop

package e2e_test

import (
	"context"
	"os"
	"syscall"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/baton/internal/testing/testcluster"
)

// The record that frees the history comes after more of it than the node's disk can hold.
func TestANodeCatchesUpThroughMoreHeldHistoryThanItsDiskHolds(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 2, Flags: []string{"--journal-size", "128MiB", "--hold-history"}})
	small := d.Node(2)
	d.must(small.Wipe())
	noError(t, os.MkdirAll(small.Dir, 0o700))
	noError(t, syscall.Mount("tmpfs", small.Dir, "tmpfs", 0, "size=330m,mode=0700"))
	t.Cleanup(func() { _ = syscall.Unmount(small.Dir, syscall.MNT_DETACH) })
	d.must(small.Restart(d.ctx))
	d.set("k", 100, 100, 16)
	d.must(d.WaitSettled(d.ctx))
	d.cli("follow", "--name", "away", "--until", "now")

	d.must(small.Terminate())
	// This fetches the map. A pipeline that went by the old one would fail at the node that has stopped.
	d.must(d.client.ForEachMaster(d.ctx, func(context.Context, *redis.Client) error { return nil }))
	d.set("k", 100, 20_000, 20_000)
	d.cli("forget", "away")
	d.must(small.Restart(d.ctx))
	d.must(d.WaitHealthy(d.ctx))
	d.awaitRoom()
}
