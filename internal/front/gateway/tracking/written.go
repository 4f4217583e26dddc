package tracking

import (
	"slices"
	"strings"
	"sync/atomic"

	"example.com/baton/internal/front/gateway/topics"
)

// A client with a pool of connections may write on one, and at once read from a cache that another keeps right. The write's
// event can come later than its answer. So the reply waits until each table that has readers of its keys has heard all that
// the partition had saved by then. Only the events invalidate, so a write that changed nothing costs no cache anything.

// stemBytes is how much of a prefix a filter looks at.
const stemBytes = 8

// filter tells which keys surely have no reader in any table. It counts the entries that have some, by their hashes.
type filter struct {
	keys  [1 << 18]atomic.Int32
	stems [1 << 12]atomic.Int32
}

// The hash is FNV-1a, which gives those of a key's stems on its way.
const emptyHash uint32 = 2166136261

func hashOn(h uint32, b byte) uint32 { return (h ^ uint32(b)) * 16777619 }

func (f *filter) cellOf(e *entry) *atomic.Int32 {
	cells, name, h := f.keys[:], e.name, emptyHash
	if e.isPrefix() {
		cells, name = f.stems[:], name[:min(len(name), stemBytes)]
	}
	for i := range len(name) {
		h = hashOn(h, name[i])
	}
	return &cells[h%uint32(len(cells))]
}

// MayHaveReaders is false if a key has none on this gateway. The room must be InUse.
func (r *Room) MayHaveReaders(key []byte) bool {
	f, h := r.filter, emptyHash
	for i := 0; ; i++ {
		switch {
		case i <= stemBytes && f.stems[h%uint32(len(f.stems))].Load() > 0:
			return true
		case i == len(key):
			return f.keys[h%uint32(len(f.keys))].Load() > 0
		}
		h = hashOn(h, key[i])
	}
}

// InUse reports whether any key or prefix has a reader.
func (r *Room) InUse() bool { return r.read.Load() > 0 }

// countAsRead is given 1 for an entry's first reader, and -1 when the last has left.
func (e *entry) countAsRead(sign int32) {
	t := e.table
	t.room.filter.cellOf(e).Add(sign)
	t.room.read.Add(sign)
	t.entriesRead.Add(sign)
	switch {
	case !e.isPrefix():
	case sign > 0:
		t.prefixes = append(t.prefixes, e)
	default:
		t.prefixes = slices.DeleteFunc(t.prefixes, func(other *entry) bool { return other == e })
	}
}

// Written is some keys of a write that a node has answered.
type Written struct {
	Database int
	Keys     [][]byte
	// By is the writer's own reader, or nil.
	By *Reader
	// Then is called, on any thread, once it is Told.
	Then func()

	awaited atomic.Int32
}

// Told reports that the other readers have their invalidations in line. In an outage that may take seconds.
func (w *Written) Told() bool { return w.awaited.Load() == 0 }

func (w *Written) arrive() {
	if w.awaited.Add(-1) == 0 {
		w.Then()
	}
}

// Tell sees to that.
func (r *Room) Tell(w *Written) {
	w.awaited.Add(1)
	defer w.arrive()
	for _, s := range r.memory.all() {
		if t := s.table; t.entriesRead.Load() > 0 {
			w.awaited.Add(1)
			t.nodes.Do(func() { t.catchUp(w) })
		}
	}
}

func (t *Table) catchUp(w *Written) {
	defer w.arrive()
	for _, key := range w.Keys {
		if watch := t.watchForOthers(w, key); watch != nil {
			w.awaited.Add(1)
			watch.CatchUp(slotOf(w.Database, key), w.arrive)
		}
	}
}

// watchForOthers returns one that tells a reader other than the writer of a key's changes, or nil.
func (t *Table) watchForOthers(w *Written, key []byte) *topics.Watch {
	hasOthers := func(e *entry) bool { return len(e.readers) > 1 || len(e.readers) == 1 && e.readers[0] != w.By }
	if e := t.entries[keyTopic(w.Database, key)]; e != nil && hasOthers(e) {
		return e.watch
	}
	name := string(key)
	for _, e := range t.prefixes {
		if strings.HasPrefix(name, e.name) && hasOthers(e) {
			return e.watch
		}
	}
	return nil
}
