package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
)

// startWithMisfit saves a record that fits only the keys in a's memory, and some writes after it.
func startWithMisfit(t *testing.T) (k *cluster, a, b, c *node) {
	k, a, b, c, _ = start(t, 3)
	a.PlantKey("planted")
	var txn partition.Txn
	want(k, "the write", a.Begin(&txn, 0, admit.Change, a.request(new(bell))).Outcome, partition.Go)
	want(k, "its change", txn.Tx.SetDeadline([]byte("planted"), 2*nowMs), true)
	want(k, "its commit", txn.Commit(false, new(partition.Gate)), nil)
	for range 3 {
		k.save(a, b, c)
	}
	return k, a, b, c
}

func TestACopyThatCannotApplyARecordStartsAndIsRefilled(t *testing.T) {
	k, a, b, c := startWithMisfit(t)
	value := a.read().value
	want(k, "the active's snapshot", a.keeper.Snapshot(a.Copy), nil)
	c.restart()
	want(k, "whether it is damaged", c.AnswerAsUnused().Damaged, true)
	k.epoch(partmap.Shrink, set(a, b), c)
	k.settle(a, b, c)

	k.epoch(partmap.Failover, set(b, c))
	k.settle(b, c)
	want(k, "a read on the replica that met the record", b.read().verdict.Outcome, partition.Down)
	k.epoch(partmap.Failover, set(c, b))
	k.settle(b, c)
	want(k, "a read on the refilled copy", c.read().value, value)
}

func TestAForcedRecoveryAcceptsALogThatNoCopyCanApply(t *testing.T) {
	k, a, b, c := startWithMisfit(t)
	value := a.read().value
	for _, n := range set(a, b, c, a) {
		n.restart()
		want(k, "whether "+n.name+" is damaged", n.AnswerAsUnused().Damaged, true)
		want(k, "its snapshot", n.keeper.Snapshot(n.Copy), partition.ErrSpoiled)
	}
	k.epoch(partmap.ForcedRecovery, set(a, b, c))
	k.wait(10 * outwait)
	k.settle(a, b, c)
	want(k, "the last write", a.read().value, value)
	k.save(a, b, c)
	b.restart()
	want(k, "whether a replica is still damaged", b.AnswerAsUnused().Damaged, false)
}

// mendLog returns the active after a recovery has left a change out, and the position of a consumer that had read it.
func mendLog(t *testing.T) (k *cluster, a, b, c *node, at partition.StreamRequest) {
	k, a, b, c = startWithMisfit(t)
	at = a.open(partition.StreamRequest{Origin: partition.FromNow}).position()
	for _, n := range set(a, b, c) {
		n.restart()
	}
	k.epoch(partmap.ForcedRecovery, set(a, b, c))
	k.wait(10 * outwait)
	k.settle(a, b, c)
	return k, a, b, c, at
}

func TestAConsumerOfAChangeThatWasLeftOutGetsOneSnapshot(t *testing.T) {
	k, a, _, _, at := mendLog(t)
	want(k, "a snapshot for one that starts", a.open(partition.StreamRequest{}).Snapshot, true)
	had := a.open(at)
	want(k, "a snapshot for one that has read it", had.Snapshot, true)
	want(k, "whether that must be a new one", had.stream.AwaitsSnapshot(), true)
	want(k, "taking it", a.keeper.Snapshot(a.Copy), nil)
	want(k, "whether it will do", had.stream.AwaitsSnapshot(), false)
	s := must(a.OpenSnapshot(a.disk(), had.Epoch))
	defer s.Close()
	want(k, "another", a.open(partition.StreamRequest{Branch: s.Branches.At(s.Index), Seq: s.Seq}).Snapshot, false)
}

func TestACopyThatNeverMetAChangeThatWasLeftOutKnowsOfIt(t *testing.T) {
	k, a, b, c, at := mendLog(t)
	want(k, "a snapshot", a.keeper.Snapshot(a.Copy), nil)
	want(k, "making it last", a.disk().Sync(), nil)
	a.restart()
	k.epoch(partmap.Recovery, set(a, b, c))
	k.wait(10 * outwait)
	k.settle(a, b, c)
	want(k, "a snapshot for a consumer that has read it", a.open(at).Snapshot, true)
}

func TestARecoveryFromASoundCopyAcceptsNoOtherCopysMisfit(t *testing.T) {
	k, a, b, c := startWithMisfit(t)
	at := a.open(partition.StreamRequest{Origin: partition.FromNow}).position()
	b.restart()
	k.epoch(partmap.ForcedRecovery, set(a, b, c))
	k.settle(a, b, c)
	want(k, "a snapshot for a consumer", a.open(at).Snapshot, false)
	want(k, "whether the copy that lacks a change is damaged", b.AnswerAsUnused().Damaged, true)
}

func TestARecoveryFromACopyWithCorruptFilesGivesConsumersASnapshot(t *testing.T) {
	k, a, b, c := startWithMisfit(t)
	at := a.open(partition.StreamRequest{Origin: partition.FromNow}).position()
	a.restart()
	a.Distrust()
	k.epoch(partmap.ForcedRecovery, set(a, b, c))
	k.wait(outwait)
	k.settle(a, b, c)
	want(k, "a snapshot for a consumer", a.open(at).Snapshot, true)
}
