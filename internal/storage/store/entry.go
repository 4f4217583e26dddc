package store

import (
	"unsafe"

	"example.com/baton/internal/platform/prefetch"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store/arena"
)

// entry is a key with its value, or a large collection's item, in one block.
// It is reference-counted, and never changes while it is shared.
//
//	| refs: 4 | shape: 4 | key | value |
//	| refs: 4 | shape: 4 | key length: 4 | value length: 4 | key | value |   if shapeLong
//
// The shape holds, from its low end, the type (3 bits), shapeLarge, shapeLong,
// and the lengths of a short key (10 bits) and value (17 bits). In place of those a long
// entry may have shapeRoomy, which says that its block has room to grow (overwrite.go).
//
// A string's value is its bytes. A small collection's is packed (packed.go), and
// a large one's is the roots of its trees (large.go).
type entry arena.Addr

type entryHeader struct {
	refs, shape          uint32
	keyBytes, valueBytes uint32 // only if shapeLong
}

const (
	shapeType  = 7
	shapeLarge = 1 << 3
	shapeLong  = 1 << 4
	shapeRoomy = 1 << 5

	keyShift, maxShortKey     = 5, 1<<10 - 1
	valueShift, maxShortValue = 15, 1<<17 - 1

	shortHeaderBytes, longHeaderBytes = 8, 16
)

func (e entry) header() *entryHeader { return (*entryHeader)(arena.Addr(e).Pointer()) }

func (e entry) typ() record.Type { return record.Type(e.header().shape & shapeType) }

func (e entry) isLarge() bool { return e.header().shape&shapeLarge != 0 }

// item returns the key and the value.
func (e entry) item() Item {
	h := e.header()
	start, k, v := shortHeaderBytes, h.shape>>keyShift&maxShortKey, h.shape>>valueShift
	if h.shape&shapeLong != 0 {
		start, k, v = longHeaderBytes, h.keyBytes, h.valueBytes
	}
	b := (*[arena.MaxBytes]byte)(unsafe.Add(unsafe.Pointer(h), start))
	return Item{Name: b[:k:k], Value: b[k : k+v : k+v]}
}

func (e entry) size() int {
	h := e.header()
	if h.shape&shapeLong != 0 {
		size := longHeaderBytes + int(h.keyBytes+h.valueBytes)
		if h.shape&shapeRoomy != 0 {
			return roomyBytes(size)
		}
		return size
	}
	return shortHeaderBytes + int(h.shape>>keyShift&maxShortKey+h.shape>>valueShift)
}

func (e entry) key() []byte { return e.item().Name }

func (e entry) value() []byte { return e.item().Value }

const typicalEntryBytes = 320

// prefetch asks for the whole of a typical entry at once, instead of its header and then the rest.
func (e entry) prefetch() { prefetch.ReadAt(uintptr(e), typicalEntryBytes) }

// prefetchKey asks for the header and a typical key.
func (e entry) prefetchKey() { prefetch.ReadAt(uintptr(e), 48) }

func (e entry) retain() entry {
	e.header().refs++
	return e
}

// newEntry returns an entry with one reference.
func (m *memory) newEntry(t record.Type, key, value []byte) entry {
	e := m.newBlankEntry(t, key, len(value))
	copy(e.value(), value)
	return e
}

// newBlankEntry leaves the value for the caller to fill in.
func (m *memory) newBlankEntry(t record.Type, key []byte, valueBytes int) entry {
	if m.hasGarbage() { // freeing outruns allocation, however seldom Reclaim is called
		m.reclaim(2 * int64(blockCostBytes+len(key)+valueBytes))
	}
	var e entry
	if len(key) <= maxShortKey && valueBytes <= maxShortValue {
		e = m.allocEntry(shortHeaderBytes + len(key) + valueBytes)
		h := e.header()
		h.refs, h.shape = 1, uint32(t)|uint32(len(key))<<keyShift|uint32(valueBytes)<<valueShift
	} else {
		e = m.allocEntry(longHeaderBytes + len(key) + valueBytes)
		*e.header() = entryHeader{1, uint32(t) | shapeLong, uint32(len(key)), uint32(valueBytes)}
	}
	copy(e.key(), key)
	return e
}
