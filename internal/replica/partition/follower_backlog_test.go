package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/testing/known"
)

// outrunFollower has c follow, and apply none of 60 long records.
func outrunFollower(t *testing.T) (k *cluster, a, b, c *node) {
	k, a, b, c = startWithLongRecords(t)
	slow := *k.current.Node(c.self.Node)
	slow.Slow = admin.SlowProcess
	k.change(partmap.Command{Nodes: []*partmap.Node{&slow}})
	k.epoch(partmap.Fill, set(a, b), c)
	k.settle(a, b, c)
	for range 60 {
		want(t, "a write", a.admits(true), partition.Go)
		a.writeLong()
		k.runWithoutLongWorkOf(c, a, b, c)
	}
	return k, a, b, c
}

func TestKnownIssueARecoveredFollowerTakesAllThatItMissedAtOnce(t *testing.T) {
	k, a, b, c := outrunFollower(t)
	well := *k.current.Node(c.self.Node)
	well.Slow = admin.KeepsUp
	k.change(partmap.Command{Nodes: []*partmap.Node{&well}})
	k.runWithoutLongWorkOf(c, a, b, c)
	known.Issue(t, c.Unapplied() > 20, "it holds %d records that it has not applied", c.Unapplied())
}

func TestAFollowerIsSentNoMoreThanItApplies(t *testing.T) {
	k, a, b, c := outrunFollower(t)
	if n := c.Unapplied(); n < 8 || n > 20 {
		t.Errorf("it holds %d records that it has not applied", n)
	}
	k.settle(a, b, c)
	k.settle(a, b, c)
	want(t, "its log, once it has caught up", c.Unapplied(), 0)
	want(t, "its state", c.State()[len(c.State())-12:], b.State()[len(b.State())-12:])
}
