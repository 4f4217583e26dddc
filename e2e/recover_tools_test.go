package e2e_test

import (
	"errors"
	"testing"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/format"
	"example.com/baton/internal/testing/testcluster"
)

// The tools of v0.4.0 and earlier do not say which level they know, and none can read the records of a later level.
func TestOnlyAToolThatLooksForTornTransactionsMayRecover(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 3, Copies: 1, MinCopies: 1, Partitions: 8})
	d.Named(d.status().Partitions[0].Active).Kill()
	d.await("the node is down", func(s *admin.Status) bool { return s.Controller != "" && client.Count(s).Up == 2 })
	tool, force := d.Client(), admin.Request{Op: admin.OpRecover}
	look := func() (losses []admin.Loss) {
		d.must(tool.Persist(d.ctx, admin.Request{Op: admin.OpRecover, DryRun: true, ToolLevel: format.Latest}, &losses, func() {}))
		return losses
	}
	soon(t, "something to recover", func() bool { return len(look()) > 0 })
	for range 2 {
		look()
		for i := range 6 {
			force.ToolLevel = []format.Level{0, format.Latest - 1}[i%2]
			saying(t, tool.Do(d.ctx, force, nil), "too old")
		}
	}
	force.ToolLevel = format.Latest
	err := client.ErrTryAgain
	for errors.Is(err, client.ErrTryAgain) {
		d.must(client.Pause(d.ctx, 200*time.Millisecond))
		look()
		err = tool.Do(d.ctx, force, nil)
	}
	d.must(err)
	d.await("the partition serves", func(s *admin.Status) bool { return s.Partitions[0].Serving })
}
