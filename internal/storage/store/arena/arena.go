// Package arena allocates memory that the garbage collector neither scans nor counts.
//
// The arena maps chunks, cuts them into spans of whole pages, and cuts most
// spans again into equal blocks. Such a span is a slab. An empty slab becomes
// free pages, which any size can use and which Trim returns to the system once
// there are enough of them. Slabs belong to shards, each under its own lock, so that
// owners seldom contend and yet a thousand owners do not each hold a part-used
// slab of every size. Owners move their blocks out of sparse slabs when asked (compact.go).
package arena

import (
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

	// Slabs are multiples of one size, so that reusing their pages leaves no crumbs.
	slabUnitBytes = 64 << 10
	minSlabBlocks = 6
	// maxTailShare bounds the end of a slab that is too short for a block, which Used does not count.
	maxTailShare = 16
)

// Addr is the address of a block. It is a multiple of 8 below 2^48, and never 0.
type Addr uintptr

// Pointer converts a. The memory is not Go's, so the rules for uintptr do not apply.
func (a Addr) Pointer() unsafe.Pointer { return *(*unsafe.Pointer)(unsafe.Pointer(&a)) }

// Arena is safe for concurrent use. Its zero value is ready, and has mapped nothing.
type Arena struct {
	used   atomic.Int64
	slack  atomic.Int64
	pass   atomic.Uint32
	heaps  atomic.Uint32
	pages  pages
	shards [shardCount]shard
}

type shard struct {
	mu sync.Mutex
	// Each count is followed by the part of the arena's that stands for it.
	used, reported       int64
	slack, reportedSlack int64
	condemned            spanList
	classes              [classCount]sizeClass
}

// Used is the size of all live and spare blocks, to within 0.4%.
func (a *Arena) Used() int64 { return a.used.Load() }

// Resident is the size of all pages that have not been returned to the system.
func (a *Arena) Resident() int64 { return a.pages.resident() }

// Trim returns a little surplus free memory to the system. Free never does, so
// that it takes no longer when it happens to empty many slabs.
func (a *Arena) Trim() (more bool) {
	if a.pages.surplus.Load() {
		a.pages.trim()
	}
	return a.pages.surplus.Load()
}

// Cold reports whether the arena has grown since the last Warm.
func (a *Arena) Cold() bool { return a.pages.cold.Load() }

// Warm has the system provide the pages that will be needed next. On a virtual machine a fresh
// huge page can take 10 ms, which is better spent here than under an owner's lock.
func (a *Arena) Warm() { a.pages.warm() }

// Close unmaps everything. Nothing may use the arena or its blocks afterwards.
func (a *Arena) Close() {
	for i := range a.shards {
		a.shards[i].classes, a.shards[i].condemned = [classCount]sizeClass{}, spanList{}
	}
	a.pages.close()
	a.used.Store(0)
	a.slack.Store(0)
}

// take returns a block of a class.
func (sh *shard) take(a *Arena, class, size int) Addr {
	c := &sh.classes[class]
	slab := c.partial.first
	if slab == nil {
		slab = a.pages.alloc(slabBytes(size))
		slab.format(class, size, a.Pass())
		sh.list(slab)
	}
	block := slab.take()
	if sh.countRoom(slab, -1); slab.room() == 0 {
		sh.unlist(slab)
	}
	return block
}

func slabBytes(size int) int {
	n := (minSlabBlocks*size + slabUnitBytes - 1) &^ (slabUnitBytes - 1)
	for n%size > n/maxTailShare {
		n += slabUnitBytes
	}
	return n
}

// put returns a block to its slab, and reports whether the shard gave the slab up.
func (sh *shard) put(slab *span, block Addr) bool {
	if slab.isCondemned() {
		sh.classes[slab.class].leaving--
		if slab.give(block); slab.live == 0 {
			sh.condemned.remove(slab)
		}
		return slab.live == 0
	}
	if slab.room() == 0 {
		sh.list(slab) // in front, so the next Alloc gets a block that is in cache
	}
	slab.give(block)
	if sh.countRoom(slab, 1); slab.live == 0 {
		sh.unlist(slab)
	}
	return slab.live == 0
}

// list lets a slab be allocated from.
func (sh *shard) list(slab *span) {
	c := &sh.classes[slab.class]
	c.partial.push(slab)
	c.slabs++
	sh.countRoom(slab, slab.room())
}

func (sh *shard) unlist(slab *span) {
	c := &sh.classes[slab.class]
	c.partial.remove(slab)
	c.slabs--
	sh.countRoom(slab, -slab.room())
}

// countRoom notes that slabs like this one have more free blocks.
func (sh *shard) countRoom(slab *span, blocks int) {
	c, oneSlab := &sh.classes[slab.class], int(slab.blocks)
	sh.slack += int64(max(c.room+blocks, oneSlab)-max(c.room, oneSlab)) * int64(slab.blockBytes)
	c.room += blocks
}

// charge counts n more bytes. It writes the counters that all cores share only
// when the shard has drifted from them.
func (sh *shard) charge(a *Arena, n int) {
	sh.used += int64(n)
	if drift := sh.used - sh.reported; max(drift, -drift) > sh.used>>8 {
		sh.reported = sh.used
		a.used.Add(drift)
	}
	if drift := sh.slack - sh.reportedSlack; max(drift, -drift) > slabUnitBytes {
		sh.reportedSlack = sh.slack
		a.slack.Add(drift)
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
