package arena

import (
	"fmt"
	"unsafe"

	"example.com/baton/internal/platform/poison"
)

const (
	maxSpares     = 8
	maxSpareBytes = 512
)

// Heap is one owner's access to an arena. It is not safe for concurrent use.
//
// It keeps its last few small freed blocks as spares, so an owner that replaces
// values with others of the same size takes no lock at all.
type Heap struct {
	arena *Arena
	shard *shard
	used  int64

	spareBytes int32 // the largest that it keeps
	spareCount int32
	spareSizes [maxSpares]uint16
	spares     [maxSpares]Addr
}

// NewHeap returns a heap that holds nothing.
func (a *Arena) NewHeap() Heap {
	return Heap{arena: a, shard: &a.shards[a.heaps.Add(1)%shardCount], spareBytes: maxSpareBytes}
}

// Used is the size of the heap's live blocks. When it is 0, the heap has no spares either.
func (h *Heap) Used() int64 { return h.used }

// Spare returns the block that Alloc will try first, or 0.
func (h *Heap) Spare() Addr {
	if h.spareCount == 0 {
		return 0
	}
	return h.spares[h.spareCount-1]
}

// Alloc returns a block of at least n bytes, with any contents.
func (h *Heap) Alloc(n int) (block Addr) {
	if n <= 0 || n > MaxBytes {
		panic(fmt.Sprintf("arena: cannot allocate %d bytes", n))
	}
	size := Round(n)
	h.used += int64(size)
	for last, i := h.spareCount-1, h.spareCount-1; i >= 0; i-- {
		if int(h.spareSizes[i]) == size {
			block = h.spares[i]
			h.spares[i], h.spareSizes[i], h.spareCount = h.spares[last], h.spareSizes[last], last
			return block
		}
	}
	h.shard.mu.Lock()
	if size > maxClassBytes {
		s := h.arena.pages.alloc(size)
		block, s.blockBytes = s.start(), uint32(size)
	} else {
		class, _ := classOf(size)
		block = h.shard.take(h.arena, class, size)
	}
	h.shard.charge(h.arena, size)
	h.shard.mu.Unlock()
	return block
}

// Free frees a block that h.Alloc(n) returned.
func (h *Heap) Free(block Addr, n int) {
	size := Round(n)
	poison.Fill(unsafe.Slice((*byte)(block.Pointer()), n))
	h.used -= int64(size)
	if size > int(h.spareBytes) {
		h.giveBack(block)
	} else {
		if h.spareCount == maxSpares {
			h.dropSpares()
		}
		h.spares[h.spareCount], h.spareSizes[h.spareCount] = block, uint16(size)
		h.spareCount++
	}
	if h.used == 0 {
		h.dropSpares()
	}
}

func (h *Heap) dropSpares() {
	h.giveBack(h.spares[:h.spareCount]...)
	h.spareCount = 0
}

func (h *Heap) giveBack(blocks ...Addr) {
	var emptied spanList
	h.shard.mu.Lock()
	for _, block := range blocks {
		s := spanOf(block)
		if s.blockBytes > maxClassBytes || h.shard.put(s, block) {
			emptied.push(s)
		}
		h.shard.charge(h.arena, -int(s.blockBytes))
	}
	h.shard.mu.Unlock()
	for s := emptied.first; s != nil; s = emptied.first {
		emptied.remove(s)
		h.arena.pages.free(s)
	}
}
