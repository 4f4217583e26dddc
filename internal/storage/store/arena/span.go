package arena

import (
	"sync/atomic"
	"unsafe"
)

const (
	pageBytes  = 16 << 10
	chunkBytes = 64 << 20
	chunkPages = chunkBytes / pageBytes
)

// chunk is the header of one mapping, which is aligned to its size so that a
// block's address leads to its span:
//
//	| chunk | span | span | ... |
type chunk struct {
	returned  bool // some of its pages went back to the system
	warmPages int  // how many, from the first, have been touched or handed to Warm
	// firstPage names the span that holds a page. For a free span only the
	// first and last pages are kept right, which is all that merging needs.
	firstPage [chunkPages]uint16
	spans     [chunkPages]span // by first page
}

type spanState uint8

const (
	clean spanState = iota // free, and not resident
	dirty                  // free, and resident
	inUse
)

// span is a run of pages.
type span struct {
	prev, next  *span
	page, pages uint16
	state       spanState

	// The rest describes a slab, and is guarded by its shard's lock.
	class      uint8
	blocks     uint16
	live       uint16
	blockBytes uint32        // above maxClassBytes if the span is one block, and no slab
	verdict    atomic.Uint32 // on compacting it, which may be read without the lock
	freed      Addr          // a list through the first word of each freed block
}

// pagesFor returns the length of a span that holds n bytes, which is a whole number of the system's pages.
func pagesFor(n int) int {
	unit := max(pageBytes, systemPageBytes) // a power of two
	return (n + unit - 1) &^ (unit - 1) / pageBytes
}

func headerPages() int { return pagesFor(int(unsafe.Sizeof(chunk{}))) }

func chunkOf(a Addr) *chunk { return (*chunk)((a &^ (chunkBytes - 1)).Pointer()) }

func spanOf(a Addr) *span { return chunkOf(a).spanAt(int(a % chunkBytes / pageBytes)) }

func (c *chunk) addr() Addr { return Addr(uintptr(unsafe.Pointer(c))) }

func (c *chunk) spanAt(page int) *span { return &c.spans[c.firstPage[page]] }

// define makes the given pages one span.
func (c *chunk) define(page, pages int, state spanState) *span {
	s := &c.spans[page]
	s.page, s.pages, s.state = uint16(page), uint16(pages), state
	c.firstPage[page], c.firstPage[page+pages-1] = s.page, s.page
	if state == inUse {
		for p := page + 1; p < page+pages-1; p++ {
			c.firstPage[p] = s.page
		}
	}
	return s
}

func (s *span) chunk() *chunk { return chunkOf(Addr(uintptr(unsafe.Pointer(s)))) }

func (s *span) start() Addr { return s.chunk().addr() + Addr(s.page)*pageBytes }

func (s *span) bytes() int { return int(s.pages) * pageBytes }

func (s *span) format(class, blockBytes int, pass uint32) {
	s.class, s.blockBytes, s.blocks = uint8(class), uint32(blockBytes), uint16(s.bytes()/blockBytes)
	s.live, s.freed = 0, 0
	s.verdict.Store(spared(pass))
}

func (s *span) room() int { return int(s.blocks - s.live) }

func (s *span) take() Addr {
	block := s.freed
	if block != 0 {
		s.freed = *(*Addr)(block.Pointer())
	} else { // with none freed, the live blocks are exactly the first ones
		block = s.start() + Addr(s.live)*Addr(s.blockBytes)
	}
	s.live++
	return block
}

func (s *span) give(block Addr) {
	*(*Addr)(block.Pointer()) = s.freed
	s.freed = block
	s.live--
}

type spanList struct{ first *span }

func (l *spanList) push(s *span) {
	s.prev, s.next = nil, l.first
	if l.first != nil {
		l.first.prev = s
	}
	l.first = s
}

func (l *spanList) remove(s *span) {
	if s.prev != nil {
		s.prev.next = s.next
	} else {
		l.first = s.next
	}
	if s.next != nil {
		s.next.prev = s.prev
	}
}
