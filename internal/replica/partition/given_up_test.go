package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/waits"
	"example.com/baton/internal/storage/record"
)

func TestAnActiveThatIsCutOffWhileItResumesDismissesItsWaiters(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.epoch(partmap.Settle, set(a, b, c))
	a.learn()
	a.tick()
	woken, txn := new(bell), new(partition.Txn)
	pop := &partition.Waiter{Waiter: waits.Waiter{Keys: [][]byte{[]byte("jobs")}, Type: record.List, Waker: woken}}
	want(t, "beginning", a.Begin(txn, 0, admit.Read, a.request(new(bell))).Outcome, partition.Go)
	txn.Await(pop)
	txn.Abort(false)
	k.wait(partition.ParkTime)
	a.tick()
	want(t, "the waiter", pop.State(), waits.Dismissed)
	want(t, "it is woken", woken.rung > 0, true)
}

// A write that waits for its replicas to book room stops waiting when it is cancelled, which says nothing of their room.
func TestAWriteThatAnAbandonedHandoverCancelledRunsAgainAndGetsNoError(t *testing.T) {
	k, a, b, _, _ := start(t, 3)
	a.write() // which is never saved, so that no successor is proposed
	txn := new(partition.Txn)
	want(t, "beginning", a.Begin(txn, 0, admit.Change, a.request(new(bell))).Outcome, partition.Go)
	txn.Detach()
	k.prefer(b)
	a.learn()
	a.tick()
	k.run(2, a)
	k.wait(partition.ParkTime)
	a.tick()
	want(t, "it fits", txn.Book(), false)
	want(t, "failing it", txn.Fail(true, new(partition.Gate)), partition.ErrEpochChanged)
}
