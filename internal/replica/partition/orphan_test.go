package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

func TestACopyThatIsOlderThanTheOneKeptIsNoOrphan(t *testing.T) {
	k, a, b, c, _ := start(t, 3)
	k.loseBetweenChanges(a, b, c)
	active := record.FailoverLog{
		{ID: record.NewBranchID(50, 1), Index: 100, Seq: 60, Lossy: true, PrunedLoss: a.FailoverLog().LastLoss()},
		{ID: record.NewBranchID(60, 1), Index: 200, Seq: 70, Lossy: true, LossMs: 1},
	}
	want(k, "it is an orphan", a.OrphanedBy(active, true), false)
	active[0].PrunedLoss = record.NewBranchID(40, 1)
	want(k, "it is an orphan, after a loss in between", a.OrphanedBy(active, true), true)
}

func TestACopyIsSetAsideIfItsPartitionHasBeenLoadedAnew(t *testing.T) {
	for _, loaded := range []bool{false, true} {
		k, a, b, c, _ := start(t, 3)
		for range 3 {
			k.save(a, b, c)
		}
		k.epoch(partmap.Shrink, set(a, b))
		k.run(2, c)
		next := record.Branch{ID: record.NewBranchID(2, 1), Index: 5, Seq: 3}
		if loaded { // which no map tells of
			next.Index, next.Seq, next.Lossy = 2, 0, true
		}
		c.duties.Vettings[0].Compare(append(c.FailoverLog(), next))
		c.tick()
		want(t, "it is an orphan", len(c.duties.Orphans) == 1, loaded)
		want(t, "it is to be removed", len(c.duties.Remove) == 1, !loaded)
	}
}
