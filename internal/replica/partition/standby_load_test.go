package partition_test

import (
	"testing"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

func TestALoadingStandbyBuildsOneSnapshotAtATime(t *testing.T) {
	west := newStandby(t, admin.Loading)
	base := history.Base{Point: record.Point{Index: 1}, Branches: record.FailoverLog{{ID: record.NewBranchID(1, 1), Index: 1}}}
	for range 2 {
		first, _, err := west.mirror().NewLoad(base, west.now)
		want(t, "the first", err, nil)
		_, _, err = west.mirror().NewLoad(base, west.now)
		want(t, "a second", err, history.ErrLoadUnderWay)
		at, _ := west.standing(0, 0)
		want(t, "a shipper is told", at.Loading, true)
		first.Discard()
	}
}
