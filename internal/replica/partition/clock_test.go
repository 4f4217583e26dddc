package partition_test

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
)

// tell answers a script that only reads the time, and returns that in microseconds.
func (k *cluster) tell(nodes ...*node) int64 {
	k.Helper()
	var txn partition.Txn
	var gate partition.Gate
	want(k, "verdict", nodes[0].Begin(&txn, 0, admit.Read, nodes[0].request(new(bell))).Outcome, partition.Go)
	us := txn.Tx.NowUs(999)
	want(k, "commit", txn.Commit(false, &gate), nil)
	gate.Stamp(k.now)
	for range 3 {
		k.runInNoTime(nodes...)
	}
	want(k, "the reply", gate.Poll(new(bell), k.now).Outcome, partition.Go)
	return us
}

func (k *cluster) runInNoTime(nodes ...*node) {
	steps := k.round(nodes...)
	for _, step := range steps[:len(steps)-1] {
		step()
	}
}

// writeLate has a write reach the replicas late, so that a successor takes its own clock to be that far ahead.
func (k *cluster) writeLate(by time.Duration, nodes ...*node) {
	nodes[0].write()
	k.wait(by)
	k.run(3, nodes...)
}

func TestTimeThatAReadWasToldNeverGoesBack(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.writeLate(200*time.Millisecond, a, b, c)
	before := k.tell(a, b, c)
	k.epoch(partmap.HandOver, set(b, a, c))
	for range 6 {
		k.runInNoTime(a, b, c)
	}
	if after := k.tell(b, a, c); after <= before {
		t.Errorf("it went from %d to %d", before, after)
	}
}

func TestARestartOfAllMembersEndsNoHoldEarly(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	behind := func(n *node) int64 {
		var txn partition.Txn
		want(k, "verdict", n.Begin(&txn, 0, admit.Read, n.request(new(bell))).Outcome, partition.Go)
		defer txn.Abort(false)
		return n.nowMs() - txn.Tx.Now()
	}
	k.writeLate(200*time.Millisecond, a, b, c)
	k.epoch(partmap.Failover, set(b, c))
	k.settle(b, c)
	before := behind(b)
	want(t, "the partition lags", before > 150, true)
	b.restart()
	c.restart()
	k.epoch(partmap.Recovery, set(b, c))
	k.settle(b, c)
	if after := behind(b); after < before-5 || after > 250 {
		t.Errorf("the partition was %d ms behind its node, and then %d", before, after)
	}
}

func TestTimeDoesNotSpendTheJournalsReserve(t *testing.T) {
	k, a, b, _, _ := start(t, 2)
	k.run(1, a, b)
	a.Tick(&partition.Tick{
		Now: k.now, NowMs: a.nowMs(), Map: a.view, Doubted: func(partmap.NodeID) bool { return false },
		Full: func(partmap.NodeID) admit.Shortage { return admit.DeletesOnly },
	}, new(partition.Duties))
	before := a.Marks().Last
	var txn partition.Txn
	want(t, "verdict", a.Begin(&txn, 0, admit.Read, a.request(new(bell))).Outcome, partition.Go)
	txn.Tx.NowUs(0)
	want(t, "it is refused", txn.Commit(false, new(partition.Gate)) != nil, true)
	want(t, "the log's end", a.Marks().Last, before)
}

func TestARestartOfAllMembersLengthensNoLife(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.run(1, a, b, c)
	b.restart()
	c.restart()
	k.epoch(partmap.Recovery, set(b, c))
	k.settle(b, c)
	var txn partition.Txn
	want(k, "verdict", b.Begin(&txn, 0, admit.Read, b.request(new(bell))).Outcome, partition.Go)
	defer txn.Abort(false)
	if behind := b.nowMs() - txn.Tx.Now(); behind > 0 {
		t.Errorf("the partition is %d ms behind its node", behind)
	}
}

func TestACopyThatWasOnlyFilledKeepsItsPredecessorsLag(t *testing.T) {
	k, a, b, c, d := start(t, 3)
	k.writeLate(200*time.Millisecond, a, b, c)
	k.epoch(partmap.Failover, set(b, c), d)
	k.settle(b, c)
	b.write()
	k.settle(b, c)
	b.trim()
	k.settle(b, c, d)
	k.epoch(partmap.Failover, set(d, c))
	k.settle(d, c)
	var txn partition.Txn
	want(k, "verdict", d.Begin(&txn, 0, admit.Read, d.request(new(bell))).Outcome, partition.Go)
	defer txn.Abort(false)
	if behind := d.nowMs() - txn.Tx.Now(); behind < 150 {
		t.Errorf("the partition is only %d ms behind its node", behind)
	}
}

// jumpWithNoHeartbeat makes b the active, and returns how far that moves the partition's time from a's.
func (k *cluster) jumpWithNoHeartbeat(a, b, c *node) (ms int64) {
	k.epoch(partmap.Failover, set(b, c))
	b.learn()
	b.OpenEpoch(&partition.Tick{
		Now: k.now, NowMs: b.nowMs(), Map: b.view, Full: noShortage,
		Clock: func(partmap.Member) (partition.Reading, bool) { return partition.Reading{}, false },
	})
	return b.LoggedMs() - a.nowMs()
}

func TestAnActiveThatHasHadNoHeartbeatYetGoesByTheLastRecord(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	b.aheadMs = 2000
	k.writeLate(0, a, b, c)
	if jump := k.jumpWithNoHeartbeat(a, b, c); jump > 1 || jump < -50 {
		t.Errorf("the partition's time has jumped by %d ms", jump)
	}
}

func TestALateRecordLengthensNoLifeOnAnActiveWithNoHeartbeat(t *testing.T) {
	for _, aheadMs := range []int64{0, 5000, -5000} {
		k, a, b, c := inSecondEpoch(t)
		b.aheadMs = aheadMs
		k.epoch(partmap.Settle, set(a, b, c))
		k.settle(a, b, c)
		k.writeLate(2*time.Second, a, b, c)
		if jump := k.jumpWithNoHeartbeat(a, b, c); jump > 1 || jump < -250 {
			t.Errorf("with a clock that is %d ms ahead, the partition's time has jumped by %d ms", aheadMs, jump)
		}
	}
}

// The predecessor's clock stood still for a second after its last heartbeat, and before this copy began to follow it.
func TestAnOldHeartbeatDoesNotOutweighWhatTheActiveHasSaidSince(t *testing.T) {
	k, a, b, c := inSecondEpoch(t)
	old := partition.Reading{Offset: time.Duration(a.nowMs())*time.Millisecond - time.Duration(k.now), Taken: k.now}
	k.wait(time.Second)
	a.aheadMs = -1000
	k.epoch(partmap.Fill, set(a, b, c))
	k.settle(a, b, c)
	k.writeLate(0, a, b, c)
	k.epoch(partmap.HandOver, set(b, a, c))
	b.learn()
	b.OpenEpoch(&partition.Tick{
		Now: k.now, NowMs: b.nowMs(), Map: b.view, Full: noShortage, Clock: func(partmap.Member) (partition.Reading, bool) { return old, true },
	})
	if jump := b.LoggedMs() - a.nowMs(); jump > 5 || jump < -250 {
		t.Errorf("the partition's time has jumped by %d ms", jump)
	}
}
