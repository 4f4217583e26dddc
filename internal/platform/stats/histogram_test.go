package stats

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestHistogramAgreesWithTheSortedDurations(t *testing.T) {
	for seed := range uint64(20) {
		dice := rand.New(rand.NewPCG(seed, 0))
		var h Histogram
		h.ObserveMany(time.Hour, 500)
		since := Counts{}.Add(&h)
		durations := make([]time.Duration, 1000)
		for i := range durations {
			durations[i] = bound(0) + time.Duration(dice.Int64N(1<<(12+dice.IntN(20))))
			h.Observe(durations[i])
		}
		slices.Sort(durations)
		c := Counts{}.Add(&h)
		for _, n := range []int{1, 500, 990, 1000} {
			if got, want := c.Quantile(float64(n)/1000, since), durations[n-1]; got < want/2 || got > 2*want {
				t.Errorf("seed %d: duration %d of 1000 is %v, but is estimated at %v", seed, n, want, got)
			}
		}
		for seconds, got := range c.Cumulative() {
			if want, _ := slices.BinarySearch(durations, time.Duration(seconds*1e9+0.5)); int(got) != want {
				t.Errorf("seed %d: %d are under %g s, not %d", seed, want, seconds, got)
			}
		}
		if c.Total != 1500 || c.Quantile(0.5, c) != 0 {
			t.Errorf("seed %d: the total is %d, and the median of nothing %v", seed, c.Total, c.Quantile(0.5, c))
		}
	}
}
