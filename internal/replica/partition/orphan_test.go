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

// returnAfterAPrune has a copy that knows of two saved changes vetted against a log whose oldest branch is later than its own.
func returnAfterAPrune(t *testing.T, began record.Seq) (setAside bool) {
	k, a, b, c, _ := start(t, 3)
	for range 3 {
		k.save(a, b, c)
	}
	k.epoch(partmap.Shrink, set(a, b))
	k.run(2, c)
	active := record.FailoverLog{{ID: record.NewBranchID(50, 1), Index: 100, Seq: began}}
	c.duties.Vettings[0].Compare(active)
	c.tick()
	setAside = len(c.duties.Orphans) == 1
	want(t, "it is to be removed", len(c.duties.Remove) == 1, !setAside)
	want(t, "a comparison of its folder finds an orphan", c.OrphanedBy(active, false), setAside)
	return setAside
}

// Two old disks restarted the partition, which no map tells of.
func TestSavedChangesAreSetAsideIfAPrunedLogBeginsBeforeThem(t *testing.T) {
	want(t, "it is an orphan", returnAfterAPrune(t, 1), true)
	want(t, "it is an orphan, if the log begins just after them", returnAfterAPrune(t, 2), false)
}
