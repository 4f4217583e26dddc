package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
)

func TestNoWriteWaitsForACopyThatOnlyFollows(t *testing.T) {
	k, a, b, c := startFarBehind(t)
	slow, shunned := *k.current.Node(c.self.Node), *k.current.Node(b.self.Node)
	slow.Slow, shunned.Shunned = admin.SlowDisk, true
	k.change(partmap.Command{Nodes: []*partmap.Node{&slow}})
	k.runWithoutLongWorkOf(c, a, b, c)
	for range 8 { // writes come as fast as it applies them
		var txn partition.Txn
		want(t, "a write", a.Begin(&txn, 0, admit.Change, a.request(new(bell))).Outcome, partition.Go)
		txn.Tx.SetString([]byte("long"), make([]byte, 17_000), 0)
		want(t, "its commit", txn.Commit(false, new(partition.Gate)), nil)
		for range 4 {
			k.exchange(a, b)
			b.tick()
			a.work()
			b.work()
		}
		k.exchange(a, b, c)
		if c.tick(); len(c.longWork) > 0 {
			one := c.longWork[0]
			c.longWork = c.longWork[1:]
			one()
		}
		k.exchange(a, b, c)
		k.exchange(a, b, c)
	}
	k.settle(a, b, c)
	want(t, "proposals, though it is level", len(a.duties.Proposals), 0)
	k.change(partmap.Command{Nodes: []*partmap.Node{&shunned}})
	k.settle(a, b, c)
	want(t, "proposals, once a member is in trouble", len(a.duties.Proposals), 1)
}
