package serve

import (
	"testing"
)

func TestALargeHeapGrowsByLessThanASmallOne(t *testing.T) {
	for live, want := range map[uint64]uint64{0: 100, 96 << 20: 100, 120 << 20: 75, 150 << 20: 50, 8 << 30: 50} {
		if got := garbagePercent(live); got != want {
			t.Errorf("a heap of %d bytes may grow by %d%%, not %d%%", live, got, want)
		}
	}
}
