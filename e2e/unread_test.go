//go:build linux

package e2e_test

import (
	"slices"
	"strings"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/testing/testcluster"
)

func TestUnreadHistoryOutlastsTheDefaultBudgetAndAReplacedDisk(t *testing.T) {
	const writes = 6000
	// A share of a machine this crowded has the least default budget, 1 MiB.
	d := newDepot(t, testcluster.Options{Nodes: 3, Partitions: 1, Flags: []string{"--nodes-per-machine", "1000000", "--memory-limit", "256MiB"}})
	d.set("k", 100, 100, 10_000)
	early := d.follow(changes.Config{Name: "indexer", UntilNow: true}).until(nil)
	d.must(early.Commit(d.ctx))
	early.Close()
	d.set("k", 100, writes, 10_000)
	d.await("status warns of the consumer", func(s *admin.Status) bool {
		return slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return strings.Contains(n.Problem, `"indexer" has not read`) })
	})

	active := d.Named(succeeds(d.Status(d.ctx))(t).Partitions[0].Active)
	d.must(active.Wipe())
	d.must(active.Restart(d.ctx))
	d.await("the new copy is a member", func(s *admin.Status) bool {
		return len(s.Partitions) > 0 && len(s.Partitions[0].Replicas) == 2 && s.Partitions[0].Serving
	})
	testcluster.KillAtOnce(d.Nodes()...)
	for _, n := range d.Nodes() {
		d.must(n.Restart(d.ctx))
	}

	m := d.follow(changes.Config{Name: "indexer", UntilNow: true}).until(nil)
	if m.wantAllSaved(); m.changes != writes || len(m.rollbacks)+m.snapshots > 0 {
		t.Errorf("got %d changes of %d, the rollbacks %v and %d snapshots", m.changes, writes, m.rollbacks, m.snapshots)
	}
	d.must(m.Commit(d.ctx))
	d.await("the history is trimmed, and the warning gone", func(s *admin.Status) bool {
		return s.Settled && !slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.HistoryBytes > 8<<20 || n.Problem != "" })
	})
}
