package partition_test

import (
	"testing"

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
