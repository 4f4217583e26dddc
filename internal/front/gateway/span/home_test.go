package span_test

import (
	"math/rand/v2"
	"testing"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/gateway/span"
)

func send(h *span.Heat, slots ...int) (home int) {
	home = h.Choose(slots, true)
	h.Name(slots)
	return home
}

func TestABurstOnColdSlotsSoonHasItsLastHome(t *testing.T) {
	var h span.Heat
	for i := range 200 {
		if home := send(&h, 900, 100); home != 100 && i >= 10 {
			t.Fatalf("write %d still had its home in slot %d", i, home)
		}
	}
}

func TestRandomKeysDoNotCrowdTheFirstPartitions(t *testing.T) {
	const writes = 20_000
	for _, inUse := range []int{partmap.Slots, 4096, 1024} {
		var h span.Heat
		r, low := rand.New(rand.NewPCG(1, 2)), 0
		for range writes {
			if send(&h, r.IntN(inUse), r.IntN(inUse), r.IntN(inUse)) < inUse/2 {
				low++
			}
		}
		if t.Log(inUse, low); low > writes*6/10 {
			t.Errorf("with %d slots in use, the lower half had the homes of %d writes of %d", inUse, low, writes)
		}
	}
}
