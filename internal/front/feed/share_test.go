package feed

import (
	"testing"

	"example.com/baton/internal/platform/scheduler"
)

func TestAConsumerIsSeededFromItsSnapshotsUntilItHasCaughtUp(t *testing.T) {
	var s share
	for i, step := range []struct {
		batch
		want scheduler.Class
	}{
		{batch{old: true}, scheduler.Backfill},
		{batch{snapshots: true}, scheduler.Seed},
		{batch{old: true}, scheduler.Seed},
		{batch{}, scheduler.Stream},
		{batch{old: true}, scheduler.Backfill},
	} {
		if s.gave(&step.batch); s.class() != step.want {
			t.Errorf("after batch %d the class is %v, want %v", i, s.class(), step.want)
		}
	}
}
