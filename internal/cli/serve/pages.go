package serve

import (
	"runtime"
	"unsafe"

	"example.com/baton/internal/platform/huge"
)

const (
	// hugeHeapBytes covers the heap of a busy node.
	hugeHeapBytes = 512 << 20
	// warmAheadBytes allows for gaps in the heap, and for its growth while the next pages are touched.
	warmAheadBytes = 16 << 20
	// pieceBytes is a span of its own, and small enough for most gaps.
	pieceBytes = 64 << 10
	// strayPieces may land elsewhere first: in gaps below, and in the pages that each processor has set aside.
	strayPieces = 256
)

// hugePages is the low end of the Go heap, which has huge pages under it. A write touches the state
// and the log of one partition in a thousand, so with small pages it misses the TLB at every step. Go
// offers no setting for this, but it reuses its lowest addresses first, and advice outlives the object.
//
// The price is in the first touch (see package huge), and any goroutine may be the first, even the control loop. So one
// thread puts the huge pages in place, and whoever outruns it gets small ones. It knows which will be needed: the heap
// does not outgrow its goal until the next collection.
//
// Go promises none of this, so nothing but speed depends on it. Neither the advice nor the touch changes a byte, and
// pages are touched only while the runtime is seen to allocate there. A Go that stops doing so fails this package's tests.
type hugePages struct {
	start  uintptr
	warmed uint64 // the most that has been touched since disown
}

func newHugePages() *hugePages {
	low := make([]byte, hugeHeapBytes)
	start := uintptr(unsafe.Pointer(&low[0]))
	huge.Forbid(start, hugeHeapBytes)
	p := &hugePages{start: start}
	runtime.GC()
	p.warm(0) // for what a node allocates as it starts, and keeps
	return p
}

// warm makes resident what a heap with this goal will use. It starts from the bottom each
// time, since the runtime returns pages by itself, and passing over one that is there costs little.
func (p *hugePages) warm(goal uint64) {
	bytes := min(goal+warmAheadBytes, hugeHeapBytes)
	// One look is enough for as long as the pages stay warm.
	if !huge.Available || p.warmed == 0 && !p.inUse() {
		return
	}
	p.warmed = max(p.warmed, bytes)
	for at := -p.start % huge.PageBytes; at+huge.PageBytes <= uintptr(bytes); at += huge.PageBytes {
		huge.Promote(p.start + at)
	}
}

// inUse reports whether the runtime puts new objects into these pages.
func (p *hugePages) inUse() bool {
	held := make([][]byte, 0, strayPieces)
	defer runtime.KeepAlive(&held)
	for range strayPieces {
		piece, offset := p.allocate()
		if held = append(held, piece); 0 <= offset && offset < hugeHeapBytes {
			return true
		}
	}
	return false
}

// allocate returns a new piece of the heap and its distance from start.
//
//go:noinline
func (p *hugePages) allocate() (piece []byte, offset int64) {
	piece = make([]byte, pieceBytes)
	return piece, int64(uintptr(unsafe.Pointer(&piece[0])) - p.start)
}

// disown lets the runtime return the pages that warm has touched. The runtime returns only pages that it has itself
// used, so this allocates them all.
func (p *hugePages) disown() {
	var pieces [][]byte
	for elsewhere := 0; p.warmed > 0 && elsewhere < strayPieces; {
		piece, offset := p.allocate()
		if pieces = append(pieces, piece); offset < 0 || offset >= int64(p.warmed) {
			elsewhere++
		}
	}
	p.warmed = 0
	runtime.KeepAlive(pieces)
}
