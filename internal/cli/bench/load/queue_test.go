package load

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTheOldestCallIsAlwaysSentFirst(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var q queue
	var waiting []int64
	for now := int64(1); now < 10_000; now++ {
		due := now
		if random.IntN(3) == 0 { // one that is sent again
			due = 1 + random.Int64N(now)
		}
		q.push(call{due: due})
		for waiting = append(waiting, due); len(waiting) > 0 && random.IntN(2) == 0; waiting = waiting[1:] {
			slices.Sort(waiting)
			if seen, got := q.oldest().due, q.pop().due; seen != waiting[0] || got != waiting[0] || q.len() != len(waiting)-1 {
				t.Fatalf("saw %d and got %d of %v, leaving %d", seen, got, waiting, q.len())
			}
		}
	}
}
