package arena

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
)

func TestClassesFitAndWasteLittle(t *testing.T) {
	var sizes [classCount]int
	for n := 1; n <= maxClassBytes; n++ {
		class, size := classOf(n)
		if size < n || size-n > max(7, n/8) || size%8 != 0 || sizes[class] != 0 && sizes[class] != size {
			t.Fatalf("%d bytes get class %d of size %d", n, class, size)
		}
		sizes[class] = size
	}
}

func TestBlocksNeverOverlap(t *testing.T) {
	var a Arena
	defer a.Close()
	var wg sync.WaitGroup
	for seed := range uint64(shardCount + 2) {
		wg.Go(func() { churn(t, &a, rand.New(rand.NewPCG(seed, 0))) })
	}
	wg.Wait()
	if a.Used() != 0 {
		t.Errorf("%d bytes remain", a.Used())
	}
}

// churn allocates blocks of all sizes, and checks that each keeps its contents until it is freed.
func churn(t *testing.T, a *Arena, rng *rand.Rand) {
	type block struct {
		addr Addr
		size int
		mark byte
	}
	h := a.NewHeap()
	var live [200]block
	free := func(b block) {
		if b.addr == 0 {
			return
		}
		if bytes.Count(b.addr.bytes(Round(b.size)), []byte{b.mark}) != Round(b.size) {
			t.Errorf("a block of %d bytes was overwritten", b.size)
		}
		h.Free(b.addr, b.size)
	}
	for range 2000 {
		b := &live[rng.IntN(len(live))]
		free(*b)
		b.size, b.mark = 1+rng.IntN(1<<rng.IntN(21)), byte(1+rng.IntN(255))
		b.addr = h.Alloc(b.size)
		copy(b.addr.bytes(Round(b.size)), bytes.Repeat([]byte{b.mark}, Round(b.size)))
		a.Trim()
	}
	for _, b := range live {
		free(b)
	}
}

func TestFreedMemoryServesOtherSizesAndGoesBack(t *testing.T) {
	const total = 96 << 20
	var a Arena
	defer a.Close()
	h := a.NewHeap()
	for _, size := range []int{512, 8 << 10, 1 << 20, 4 << 10} {
		blocks := make([]Addr, total/size)
		for i := range blocks {
			blocks[i] = h.Alloc(size)
		}
		if a.Used() < total*99/100 || a.Resident() > total*21/20 {
			t.Errorf("blocks of %d: %d bytes used and %d resident", size, a.Used(), a.Resident())
		}
		for _, block := range blocks {
			h.Free(block, size)
		}
	}
	for more := true; more; {
		more = a.Trim()
	}
	if limit := int64(maxDirtyPages+2*headerPages()) * pageBytes; a.Resident() > limit {
		t.Errorf("%d bytes are resident in an empty arena, want at most %d", a.Resident(), limit)
	}
}
