package session

import (
	"math"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
)

func TestABackfillIsThrottledOnlyBesideWritesAndAlwaysGainsOnThem(t *testing.T) {
	const batches, batchBytes, buildTime = 20_000, 1 << 20, 100 * time.Microsecond
	for _, c := range []struct{ writing, want float64 }{
		{0, batchBytes / buildTime.Seconds()},
		{busyRate / 2, batchBytes / buildTime.Seconds()},
		{2 * busyRate, backfillRate},
		{4 * backfillRate, catchUpRatio * 4 * backfillRate},
	} {
		var th throttle
		var now host.Instant
		for range batches {
			now = max(now, th.due).Add(buildTime)
			th.charge(batchBytes, now, int64(c.writing*now.Sub(0).Seconds()))
		}
		if got := batches * batchBytes / now.Sub(0).Seconds(); math.Abs(got/c.want-1) > 0.02 {
			t.Errorf("beside %.0f bytes a second it read %.0f, want %.0f", c.writing, got, c.want)
		}
	}
}
