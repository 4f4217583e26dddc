package rig

import (
	"context"
	"errors"
	"time"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
)

// Peak returns the highest rate that the cluster holds with write p99 within 10 ms. A closed loop overstates it,
// since it sends a slow node less than its share, so its figure is only where the search in an open loop starts.
func Peak(ctx context.Context, system string, b *bench.Bench, shape func(rate float64, d time.Duration) load.Shape) (float64, error) {
	const glance, step, keptUp, limitMs = 2 * time.Second, 0.9, 0.99, 10
	r, err := b.Run(ctx, shape(0, glance))
	if err != nil {
		return 0, err
	}
	for offered, misses := r.OpsPerSecond, 0; ctx.Err() == nil && offered > 1000; misses++ {
		if r, err = b.Run(ctx, shape(offered, glance)); err != nil {
			return 0, err
		}
		Logf("%s: offered %.0f operations a second and served %.0f, with write p99 at %.1f ms", system, offered, r.OpsPerSecond, r.Write.P99)
		if r.OpsPerSecond >= keptUp*offered && r.GivenUp == 0 && r.Write.P99 <= limitMs {
			return offered, nil
		}
		if misses%2 == 1 || r.OpsPerSecond < step*offered || r.Write.P99 > 2*limitMs { // one near miss may be the disk's
			offered *= step
		}
	}
	return 0, errors.Join(errors.New("the cluster holds no load at that p99"), ctx.Err())
}
