package e2e_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster"
)

func withMemoryLimits(t *testing.T, mibs ...int) *testcluster.Cluster {
	return testcluster.New(t, testcluster.Options{Nodes: len(mibs), NoInit: true, Prepare: func(n *testcluster.Node) {
		n.Flags = []string{"--memory-limit", fmt.Sprint(mibs[n.Index], "MiB")}
	}})
}

func TestARestoreGivesASmallNodeASmallShare(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 64})
	d.set("cart", 8000, 8000, 10_000)
	unequal := withMemoryLimits(t, 256, 256, 256, 32)
	o := operate(t, unequal)
	o.cli("restore", d.backUp())
	if s := o.status(); !s.Healthy {
		t.Errorf("the nodes are %+v", s.Nodes)
	}
}

func TestARestoreKeepsLargeDatabasesApart(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 4})
	// Two of any three that are laid out by count on two nodes share one.
	for _, large := range [][2]int{{1, 2}, {1, 3}, {2, 3}} {
		for database := 1; database <= 3; database++ {
			app := gatewayApp(t, d.Cluster, database)
			d.must(app.FlushDB(d.ctx).Err())
			d.must(app.Set(d.ctx, "small", 1, 0).Err())
			for i := 0; i < 40 && (database == large[0] || database == large[1]); i++ {
				d.must(app.Set(d.ctx, fmt.Sprint(i), strings.Repeat("x", 1e6), 0).Err())
			}
		}
		two := withMemoryLimits(t, 64, 64)
		o := operate(t, two)
		o.cli("restore", d.backUp(), "--copies", "1")
		s := o.status()
		if a, b := s.Databases[large[0]-1].Partition, s.Databases[large[1]-1].Partition; a.Active == b.Active || !s.Healthy {
			t.Errorf("databases %v are on %s and %s: %v", large, a.Active, b.Active, s.Problems)
		}
	}
}

func TestAMomentIsNotTakenFromAnotherClustersFolder(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 2, Partitions: 4})
	dir := d.backUp()
	rehearsal := testcluster.New(t, testcluster.Options{Nodes: 1, NoInit: true})
	operate(t, rehearsal).cli("restore", dir)
	app := gatewayApp(t, rehearsal, 0)
	moment := succeeds(app.Time(d.ctx).Result())(t).Add(50 * time.Millisecond)
	soon(t, "the moment", func() bool { return app.Time(d.ctx).Val().After(moment.Add(quietAround)) })
	from := func(addr, into string) []string {
		return []string{"restore", dir, "--from", addr, "--at", fmt.Sprint(moment.UnixMilli()), "--into", dir + into, "--dry-run"}
	}
	d.cli(from(rehearsal.Addrs()[0], "-slip")...)
	d.refuses("was made from the history of cluster", from(d.Addrs()[0], "-slip")...)
	d.cli(from(d.Addrs()[0], "-right")...)
	d.cli(from(d.Addrs()[1], "-right")...)
	for i := range 2 {
		d.Node(i).Kill()
	}
	d.cli(from(d.Addrs()[0], "-right")...)
}

func TestAMomentAfterAFlushNeedsNoRoomForWhatWasFlushed(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	d.set("cart", 8000, 8000, 10_000)
	dir := d.backUp()
	app := gatewayApp(t, d.Cluster, 0)
	d.must(app.FlushDB(d.ctx).Err())
	moment := succeeds(app.Time(d.ctx).Result())(t).Add(50 * time.Millisecond)
	soon(t, "the moment", func() bool { return app.Time(d.ctx).Val().After(moment.Add(quietAround)) })
	o := operate(t, withMemoryLimits(t, 32))
	o.cli("restore", dir, "--from", d.Addrs()[0], "--at", fmt.Sprint(moment.UnixMilli()), "--into", dir+"-flushed")
	if s := o.status(); !s.Healthy {
		t.Errorf("the problems are %v", s.Problems)
	}
}
