package partition_test

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/upkeep"
)

func (n *node) wantPresentOf(active *node) {
	k := n.cluster
	k.Helper()
	if ms, _ := n.Present(k.now); ms < active.nowMs()-5 || ms > active.nowMs()+5 {
		k.Errorf("the copy takes records for %d ms older than they are", ms-active.nowMs())
	}
}

func TestASlowHeartbeatDoesNotChangeTheAgesOfRecords(t *testing.T) {
	k, a, b, _ := inSecondEpoch(t)
	b.keeper.Env.HistoryAge = upkeep.Age(time.Hour)
	sentMs := a.nowMs()
	k.wait(time.Second)
	slow := partition.Reading{Offset: time.Duration(sentMs)*time.Millisecond - time.Duration(k.now), Trip: time.Second, Taken: k.now}
	b.Tick(&partition.Tick{
		Now: k.now, NowMs: b.nowMs(), Map: b.view, Full: noShortage, Doubted: func(partmap.NodeID) bool { return false },
		Clock: func(partmap.Member) (partition.Reading, bool) { return slow, true },
	}, &b.duties)
	b.wantPresentOf(a)
}

func TestASlowStartDoesNotChangeTheAgesOfRecords(t *testing.T) {
	k, a, b, c := inSecondEpoch(t)
	k.epoch(partmap.Fill, set(a, b), c)
	a.learn()
	a.tick()
	c.learn()
	a.send(c)
	a.deliver(c)
	c.reply(a)
	a.send(c)
	k.wait(time.Second)
	a.deliver(c)
	c.wantPresentOf(a)
}
