package partition_test

import (
	"strconv"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
)

// A snapshot of nothing would leave the new copy empty, and so due for another refill.
func TestAnActiveThatHasSavedNothingSendsANewCopyItsLog(t *testing.T) {
	k, a, b, _, _ := start(t, 1)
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

// Otherwise the spare would replay the whole log, with keys that are long deleted, or fail at a damaged file.
func TestAnActiveThatCannotSaveItsTailGivesSnapshotsWithoutIt(t *testing.T) {
	for _, longBytes := range []int{200, 1} {
		k, a, _, spare, write := startLateEpoch(t, (*node).hangUp)
		a.SetLongBytes(longBytes)
		fresh := a.StartFresh(a.Seal())
		want(k, "whether it gives one from memory", fresh != nil, true)
		want(k, "its last record", fresh.Base().Index, a.Marks().Saved)
		fresh.Close()
		want(k, "one for its file", a.keeper.Snapshot(a.Copy), nil)

		k.settle(a, spare)
		want(k, "whether the spare was refilled", spare.refill, true)
		want(k, "its keys before the write is saved", spare.Value(key), strconv.Itoa(write.value-1))
		want(k, "the active's", a.Value(key), strconv.Itoa(write.value))
		k.epoch(partmap.Failover, set(spare, a))
		k.settle(a, spare)
		want(k, "a read on the spare", spare.read().value, write.value)
	}
}

// A refill from nothing would be repeated for ever, and the active cannot save until the spare has caught up.
func TestAnActiveThatRefusesAFreshSnapshotSendsItsLog(t *testing.T) {
	for name, refuse := range map[string]func(a *node) (end func()){
		"it is taking another": func(a *node) func() {
			s, err := a.StartSnapshot()
			want(a.cluster, "starting that one", err, nil)
			return func() { s.Close(false) }
		},
		"it is short of memory": func(a *node) func() {
			a.full = admit.Memory
			a.tick()
			return func() { a.full = admit.None }
		},
	} {
		t.Run(name, func(t *testing.T) {
			k, a, _, spare, write := startLateEpoch(t, (*node).hangUp)
			end := refuse(a)
			want(k, "whether it gives one from memory", a.StartFresh(a.Seal()) != nil, false)
			k.settle(a, spare)
			want(k, "whether the spare was refilled", spare.refill, false)
			want(k, "the end of its log", spare.Marks().Last, a.Marks().Last)
			end()
			k.epoch(partmap.Failover, set(spare, a))
			k.settle(a, spare)
			want(k, "a read on the spare", spare.read().value, write.value)
		})
	}
}

func TestOnlyAnEpochsActiveGivesAFreshSnapshot(t *testing.T) {
	k, a, _, _, _ := startLateEpoch(t, (*node).hangUp)
	want(k, "whether it gives one for its last epoch", a.StartFresh(a.Seal()-1) != nil, false)
}

func TestACommandThatMeetsALongRewindIsWoken(t *testing.T) {
	k, a, _, _, _ := startLateEpoch(t, (*node).hangUp)
	a.SetLongBytes(1)
	woken := new(bell)
	a.WhileRewound(func() {
		want(k, "a read meanwhile", a.Begin(new(partition.Txn), 0, classOf(false), a.request(woken)).Outcome, partition.Wait)
	})
	want(k, "how often it is woken", woken.rung, 1)
}
