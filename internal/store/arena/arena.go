// Package arena allocates memory that the garbage collector neither scans nor counts.
//
// The arena maps chunks, cuts them into spans of whole pages, and cuts most
// spans again into equal blocks. Such a span is a slab. An empty slab becomes
// free pages, which any size can use and which go back to the system once there
// are enough of them. Slabs belong to shards, each under its own lock, so that
// owners seldom contend and yet a thousand owners do not each hold a part-used
// slab of every size.
package arena

import (
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// MaxBytes is the largest block.
const MaxBytes = 48 << 20

const (
	shardCount = 8

	// Sizes rise by 8 bytes up to fineBytes, then in eight steps per doubling.
	fineBytes     = 512
	fineClasses   = fineBytes / 8
	maxClassBytes = 128 << 10
	classCount    = fineClasses + 8*8

	minSlabBytes  = 64 << 10
	minSlabBlocks = 8
)

// Addr is the address of a block. It is a multiple of 8 below 2^48, and never 0.
type Addr uintptr

// Pointer converts a. The memory is not Go's, so the rules for uintptr do not apply.
func (a Addr) Pointer() unsafe.Pointer { return *(*unsafe.Pointer)(unsafe.Pointer(&a)) }

// Arena is safe for concurrent use. Its zero value is ready, and has mapped nothing.
type Arena struct {
	used   atomic.Int64
	heaps  atomic.Uint32
	pages  pages
	shards [shardCount]shard
}

type shard struct {
	mu       sync.Mutex
	used     int64
	reported int64                // the part of Arena.used that stands for used
	partial  [classCount]spanList // the slabs that have room
}

// Used is the size of all live blocks, to within 0.4%.
func (a *Arena) Used() int64 { return a.used.Load() }

// Resident is the size of all pages that have not been returned to the system.
func (a *Arena) Resident() int64 { return a.pages.resident() }

// Close unmaps everything. Nothing may use the arena or its blocks afterwards.
func (a *Arena) Close() {
	for i := range a.shards {
		a.shards[i].partial = [classCount]spanList{}
	}
	a.pages.close()
	a.used.Store(0)
}

// Heap is one owner's access to an arena. It is not safe for concurrent use.
type Heap struct {
	arena *Arena
	shard *shard
	used  int64
}

// NewHeap returns a heap that holds nothing.
func (a *Arena) NewHeap() Heap {
	return Heap{arena: a, shard: &a.shards[a.heaps.Add(1)%shardCount]}
}

// Used is the size of the heap's live blocks.
func (h *Heap) Used() int64 { return h.used }

// Alloc returns a block of at least n bytes, with any contents.
func (h *Heap) Alloc(n int) Addr {
	if n <= 0 || n > MaxBytes {
		panic(fmt.Sprintf("arena: cannot allocate %d bytes", n))
	}
	if n > maxClassBytes {
		return h.allocSpan(n)
	}
	class, size := classOf(n)
	h.shard.mu.Lock()
	partial := &h.shard.partial[class]
	slab := partial.first
	if slab == nil {
		slab = h.arena.pages.alloc(max(minSlabBytes, minSlabBlocks*size))
		slab.format(class, size)
		partial.push(slab)
	}
	block := slab.take()
	if slab.live == slab.blocks {
		partial.remove(slab)
	}
	h.charge(size)
	h.shard.mu.Unlock()
	return block
}

func (h *Heap) allocSpan(n int) Addr {
	s := h.arena.pages.alloc(n)
	s.blocks = 0
	h.shard.mu.Lock()
	h.charge(s.bytes())
	h.shard.mu.Unlock()
	return s.start()
}

// Free frees a block that h allocated.
func (h *Heap) Free(block Addr) {
	s := spanOf(block)
	h.shard.mu.Lock()
	empty := true
	if s.blocks == 0 {
		h.charge(-s.bytes())
	} else {
		h.charge(-int(s.blockBytes))
		empty = h.shard.put(s, block)
	}
	h.shard.mu.Unlock()
	if empty {
		h.arena.pages.free(s)
	}
}

// put returns a block to its slab, and reports whether the shard gave the slab up.
func (sh *shard) put(slab *span, block Addr) bool {
	partial := &sh.partial[slab.class]
	if slab.live == slab.blocks {
		partial.push(slab) // in front, so the next Alloc gets a block that is in cache
	}
	slab.give(block)
	// Keeping a small size's last slab spares short-lived blocks the arena-wide lock.
	if slab.live > 0 || slab.class < fineClasses && partial.first == slab && slab.next == nil {
		return false
	}
	partial.remove(slab)
	return true
}

// charge counts n more bytes. It writes the counter that all cores share only
// when the shard has drifted from it.
func (h *Heap) charge(n int) {
	sh := h.shard
	h.used += int64(n)
	sh.used += int64(n)
	if drift := sh.used - sh.reported; max(drift, -drift) > sh.used>>8 {
		sh.reported = sh.used
		h.arena.used.Add(drift)
	}
}

// classOf returns the smallest size class that holds n bytes.
func classOf(n int) (class, size int) {
	if n <= fineBytes {
		return (n - 1) / 8, (n + 7) &^ 7
	}
	shift := bits.Len(uint(n-1)) - 4
	step := (n - 1) >> shift // 8 to 15
	return fineClasses + (shift-6)*8 + step - 8, (step + 1) << shift
}

// Round returns the usable size of the block that Alloc(n) returns.
func Round(n int) int {
	if n > maxClassBytes {
		return pagesFor(n) * pageBytes
	}
	_, size := classOf(n)
	return size
}
