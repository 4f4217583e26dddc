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

func TestAHeapOfHugeBuffersGetsLessRoomThanOneOfConnections(t *testing.T) {
	const live = 200 << 20
	if limit := heapLimit(heap{live: live, scanned: 1 << 20}, 0); limit > live+48<<20 {
		t.Errorf("a heap that is cheap to collect may grow to %d MiB", limit>>20)
	}
	if limit := heapLimit(heap{live: live, scanned: 40 << 20}, 0); limit < live*5/4 {
		t.Errorf("a heap that is dear to collect may grow only to %d MiB", limit>>20)
	}
}

func TestAHeapNearItsTargetIsNotWarmed(t *testing.T) {
	h := heap{objects: 60 << 20, free: 50 << 20}
	for target, want := range map[int64]bool{0: true, 128 << 20: false, 896 << 20: true} {
		if h.hasRoomToWarm(target) != want {
			t.Errorf("with a target of %d MiB, warming is not %v", target>>20, want)
		}
	}
}
