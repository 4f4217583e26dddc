package tracking

import (
	"maps"
	"slices"
	"strings"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// keptWrites is how many of its last writes a reader with NOLOOP can tell from others'.
const keptWrites = 256

// Conn is what a Reader needs of its connection.
type Conn interface {
	// Mark returns its last reply that is not in the output yet, or nil. It must call Pass once that is.
	Mark() any
	// Now returns its worker's time, and RunBy has it call Take no later than some time.
	Now() host.Instant
	RunBy(host.Instant)
	// MayBeWriting reports whether it has a write that is unanswered.
	MayBeWriting() bool
	// MayHear reports whether its user may know of a key event.
	MayHear(*record.Message) bool
}

// Reader is one connection's part in a table.
type Reader struct {
	table *Table
	conn  Conn
	// places has its place among the readers of each of its entries, which are either all keys or the prefixes.
	places    map[*entry]int
	peak      int // of those
	prefixes  []*entry
	broadcast bool
	noLoop    bool
	writes    []write
	notes
}

// write names one among all of a cluster's.
type write struct {
	partition int
	pubsub.Writer
}

// NewReader returns one that tracks nothing yet. With no table it can only Relay.
func NewReader(conn Conn, t *Table) *Reader {
	return &Reader{table: t, conn: conn, places: map[*entry]int{}}
}

// End makes it track nothing. What is waiting can still be taken.
func (r *Reader) End() {
	r.leaveAll()
	r.prefixes = nil
}

// Idle reports that it tracks nothing, and is owed nothing.
func (r *Reader) Idle() bool { return len(r.places)+len(r.batches) == 0 }

// Bytes is the memory that it holds beside the Room's. It accepts a nil reader.
func (r *Reader) Bytes() int {
	if r == nil {
		return 0
	}
	return r.bytes + len(r.prefixes)*readBytes
}

// SetMode says whether it tracks prefixes and not reads, and whether it is to hear nothing of its own writes.
func (r *Reader) SetMode(broadcast, noLoop bool) { r.broadcast, r.noLoop = broadcast, noLoop }

func (r *Reader) join(e *entry) {
	if _, joined := r.places[e]; !joined {
		r.places[e], e.readers = len(e.readers), append(e.readers, r)
		if e.countRead(1); len(e.readers) == 1 {
			e.countAsRead(1)
		}
	}
}

func (r *Reader) leave(e *entry) {
	place, last := r.places[e], len(e.readers)-1
	e.readers[place] = e.readers[last]
	e.readers[place].places[e] = place
	delete(r.places, e)
	r.places = pubsub.Shrunk(r.places, &r.peak)
	e.countRead(-1)
	if e.readers = slices.Delete(e.readers, last, last+1); last == 0 {
		e.readers = nil
		e.countAsRead(-1)
		e.moveTo(&e.table.idle)
	} else if last < cap(e.readers)/4 {
		e.readers = slices.Clone(e.readers)
	}
}

// entries keeps the order of a Go map out of what the table does.
func (r *Reader) entries() []*entry {
	return slices.SortedFunc(maps.Keys(r.places), func(a, b *entry) int { return a.topic.Compare(b.topic) })
}

func (r *Reader) leaveAll() {
	for _, e := range r.entries() {
		r.leave(e)
	}
}

// CancelAll has the client forget all that it tracks.
func (r *Reader) CancelAll() {
	if r.broadcast {
		r.Flush()
		return
	}
	for _, e := range r.entries() {
		r.leave(e)
		r.note(e.name, write{})
	}
}

// Flush has the client empty its cache.
func (r *Reader) Flush() {
	if !r.broadcast {
		r.leaveAll()
	}
	r.writes = nil // whose names a restored cluster may use again
	r.noteNull()
}

// AddPrefixes reports false, and adds none, if one cannot be watched.
func (r *Reader) AddPrefixes(prefixes [][]byte) bool {
	var all []*entry
	for _, prefix := range prefixes {
		e := r.table.watch(prefixTopic(prefix), prefix)
		if e == nil {
			return false
		}
		all = append(all, e)
	}
	for _, e := range all {
		if _, joined := r.places[e]; !joined {
			r.join(e)
			r.prefixes = append(r.prefixes, e)
			e.moveTo(nil)
		}
	}
	return true
}

// PreparePrefix watches one. It returns until when it is worth waiting for that to cover all keys, which is 0 if it does.
func (t *Table) PreparePrefix(prefix []byte) (until host.Instant) {
	return t.watch(prefixTopic(prefix), prefix).worthWaiting(pubsub.Everywhere)
}

// Prepare is that for a key which is about to be read.
func (r *Reader) Prepare(database int, key []byte) (until host.Instant) {
	return r.entryFor(database, key).worthWaiting(slotOf(database, key))
}

// worthWaiting accepts nil.
func (e *entry) worthWaiting(slot int) (until host.Instant) {
	if e == nil {
		return 0
	}
	if covers, askedAt := e.watch.Covers(slot); !covers {
		return askedAt.Add(WaitTime)
	}
	return 0
}

func slotOf(database int, key []byte) int { return partmap.FirstSlot(database) + resp.Slot(key) }

// entryFor returns the one that would tell of a key's changes, or nil.
func (r *Reader) entryFor(database int, key []byte) *entry {
	if r.broadcast {
		return r.prefixOf(key)
	}
	return r.table.watch(keyTopic(database, key), key)
}

func (r *Reader) prefixOf(key []byte) *entry {
	for _, e := range r.prefixes {
		if strings.HasPrefix(string(key), e.name) {
			return e
		}
	}
	return nil
}

// Read is given a key whose read has just started.
func (r *Reader) Read(database int, key []byte) {
	e, covers := r.entryFor(database, key), false
	if e != nil {
		covers, _ = e.watch.Covers(slotOf(database, key))
	}
	switch t := r.table; {
	case !covers:
		r.Cancel(key)
	case !r.broadcast:
		r.join(e)
		e.moveTo(&t.read)
		t.makeRoom()
	}
}

// Cancel is Read for a reply that no event may come to cancel.
func (r *Reader) Cancel(key []byte) {
	if !r.broadcast || r.prefixOf(key) != nil {
		r.note(string(key), write{})
	}
}

// Write is given a key whose write has just started. Its event may come after the reply, and the client must not read
// the old value from its cache in between.
func (r *Reader) Write(database int, key []byte) {
	switch {
	case r.noLoop:
	case r.broadcast:
		r.Cancel(key)
	case len(r.places) > 0:
		e := r.table.entries[keyTopic(database, key)]
		if _, tracks := r.places[e]; tracks {
			r.leave(e)
			r.note(e.name, write{})
		}
	}
}

// NoteAnswer is given each of its writes as a node answers it.
func (r *Reader) NoteAnswer(partition int, by pubsub.Writer) {
	if r.noLoop {
		r.writes = append(r.writes[max(0, len(r.writes)+1-keptWrites):], write{partition, by})
	}
}

func (r *Reader) wrote(w write) bool {
	return r.noLoop && w.Number != 0 && slices.Contains(r.writes, w)
}
