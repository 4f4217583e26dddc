package conn_test

import (
	"slices"
	"testing"

	"example.com/baton/internal/front/conn"
)

func TestEveryNthConnectionIsSpreadOverTheWorkers(t *testing.T) {
	for workers := 1; workers <= 8; workers++ {
		for period := 1; period <= 12; period++ {
			for first := range period {
				const each = 32
				counts := make([]int, workers)
				for i := range each * workers {
					counts[conn.WorkerFor(uint64(first+i*period), workers)]++
				}
				if most := slices.Max(counts); most > each*5/4 || period == 1 && most > each {
					t.Errorf("one connection in %d, from %d: the workers have %v", period, first, counts)
				}
			}
		}
	}
}
