package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/replica/partition"
)

// A snapshot of nothing would leave the new copy empty, and so due for another refill.
func TestAnActiveThatHasSavedNothingSendsANewCopyItsLog(t *testing.T) {
	k, a, b, _, _ := start(t, 1)
	k.change(partmap.Command{Level: format.Level4})
	a.HearLevel(k.current)
	a.SetLongBytes(1)
	k.epoch(partmap.Created, set(a), b)
	k.settle(a, b)
	want(k, "the saved point", a.Marks().Saved, 0)
	want(k, "whether it was refilled", b.refill, false)
	want(k, "the end of its log", b.Marks().Last, a.Marks().Last)
}

// startLateEpoch leaves a with a long log and no snapshot, in an epoch that is slow to open. It has run a write there.
func startLateEpoch(t *testing.T, beforeWrite func(a, b *node)) (k *cluster, a, b, spare *node, write *reply) {
	k, a, b, spare, _ = start(t, 2)
	k.change(partmap.Command{Level: format.Level4})
	a.HearLevel(k.current)
	a.SetLongBytes(200)
	for range 100 {
		k.save(a, b)
	}
	k.epoch(partmap.Fill, set(a, b), spare)
	a.learn()
	a.tick()
	beforeWrite(a, b)
	write = a.write()
	want(k, "a write before the epoch opens", write.verdict.Outcome, partition.Go)
	k.wait(2 * failureTimeout)
	a.tick()
	return k, a, b, spare, write
}

func TestARefillInALateEpochUndoesNoWrite(t *testing.T) {
	k, a, b, _, write := startLateEpoch(t, func(a, b *node) {
		b.learn()
		for range 3 { // b acknowledges the branch record alone
			a.copyTo(b)
			b.reply(a)
		}
	})
	if fresh := a.StartFresh(a.Seal()); fresh != nil {
		fresh.Close()
	}
	a.sync()
	a.heartbeat(b)
	read := a.read()
	want(k, "a read once the branch record is saved", read.verdict.Outcome, partition.Go)
	want(k, "what it read", read.value, write.value)
}

// The active has no file to send, and its keys hold a write that only the spare can get saved.
func TestASpareHealsAnActiveThatHasNoSnapshotToSend(t *testing.T) {
	k, a, _, spare, _ := startLateEpoch(t, (*node).hangUp)
	k.settle(a, spare)
	a.wantProposal(spare)
}
