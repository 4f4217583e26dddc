package partition_test

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

func (n *node) resumedAt(id uint64) (record.Index, partition.Outcome) {
	_, at, g, v := n.ResumedAt(id, n.request(new(bell)))
	if v.Outcome != partition.Go {
		return 0, v.Outcome
	}
	g.Stamp(n.cluster.now)
	return at.Index, g.Poll(new(bell), n.cluster.now).Outcome
}

func TestAPauseHoldsWritesAndNotesWhereTheLogEnds(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	a.write()
	a.Pause(7, k.now.Add(time.Second))
	want(t, "a write", a.admits(true), partition.Wait)
	want(t, "a read", a.admits(false), partition.Go)
	a.Resume(8, 0)
	want(t, "a write, after another's resume", a.admits(true), partition.Wait)
	a.Resume(7, 0)
	_, outcome := a.resumedAt(7)
	want(t, "the place, while it is unsaved", outcome, partition.Wait)
	k.save(a, b, c)
	index, _ := a.resumedAt(7)
	want(t, "the place, which is that of the first write", index, 2)
	index, _ = a.resumedAt(8)
	want(t, "the place of a pause that never began", index, 0)
}

func TestAPauseThatAWriteCutsShortNotesNothing(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	a.Pause(7, k.now.Add(time.Millisecond))
	k.wait(time.Millisecond)
	k.save(a, b, c)
	a.Resume(7, 0)
	index, _ := a.resumedAt(7)
	want(t, "the place", index, 0)
}

func TestADeposedActiveTellsNoPlaceForAMark(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.epoch(partmap.Failover, set(b, c))
	k.settle(b, c)
	k.save(b, c)
	a.Pause(7, k.now.Add(time.Second))
	a.Resume(7, 0)
	if index, outcome := a.resumedAt(7); outcome == partition.Go {
		t.Errorf("it told of index %d", index)
	}
}
