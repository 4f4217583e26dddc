package tracking

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// Past so many bytes, a null takes the place of the invalidations that wait for one connection. Those of reads may have more,
// since a table that ends may owe them all at once. Each counts noteBytes besides its key.
const leastNoteBytes, maxReadNoteBytes, maxBroadcastNoteBytes, noteBytes = 2 << 10, 8 << 20, 256 << 10, 40

// aheadTime is how long an invalidation waits for its turn before it is sent ahead as well. The client may already have the
// key, and a pop in an outage has no reply for as long as that lasts.
const aheadTime = 250 * time.Millisecond

// notes is the invalidations that a connection has yet to be sent, oldest first.
type notes struct {
	batches []batch
	bytes   int
}

// batch is those that stand behind one reply.
type batch struct {
	mark any // nil once its turn has come
	null bool
	keys []note
	// lookedAt is when it was made, or last looked at for sending ahead. So many of its keys have been, or its null.
	lookedAt host.Instant
	sent     int
}

type note struct {
	key    string
	unless write // which may turn out to be the reader's own
}

func (r *Reader) lastBatch() *batch {
	if mark := r.conn.Mark(); len(r.batches) == 0 || r.batches[len(r.batches)-1].mark != mark {
		r.batches = append(r.batches, batch{mark: mark, lookedAt: r.conn.Now()})
	}
	return &r.batches[len(r.batches)-1]
}

func (r *Reader) note(key string, unless write) {
	switch b, n := r.lastBatch(), (note{key, unless}); {
	case b.null || len(b.keys) > 0 && b.keys[len(b.keys)-1] == n:
	case r.bytes > leastNoteBytes && r.bytes > r.mostNoteBytes():
		r.noteNull() // but the reader stays in its entries, which the caller may be going through
	default:
		b.keys, r.bytes = append(b.keys, n), r.bytes+noteBytes+len(key)
	}
}

func (r *Reader) mostNoteBytes() int {
	switch {
	case r.table == nil:
		return maxBroadcastNoteBytes
	case r.broadcast:
		return r.table.room.broadcastBytes()
	}
	return maxReadNoteBytes
}

func (r *Reader) noteNull() {
	b := r.lastBatch()
	r.empty(b)
	b.null, b.sent = true, 0
}

func (n *notes) empty(b *batch) {
	for _, k := range b.keys {
		n.bytes -= noteBytes + len(k.key)
	}
	b.keys = nil
}

// Forget puts a null in the place of all that are waiting. It accepts a nil reader.
func (r *Reader) Forget() {
	for i := 0; r != nil && i < len(r.batches); i++ {
		if b := &r.batches[i]; !b.null {
			r.empty(b)
			b.null, b.sent = true, 0
		}
	}
}

// Pass says that a marked reply is in the output. It accepts a nil reader.
func (r *Reader) Pass(mark any) {
	for i := 0; r != nil && i < len(r.batches); i++ {
		if r.batches[i].mark == mark {
			r.batches[i].mark = nil
			return
		}
	}
}

// Invalidation names some keys, or with none means all.
type Invalidation []string

// Take returns one for all whose turn has come, if there are any, and for those that are to go ahead. A reply that has
// been given since they last did may have brought an old value, so they then go again. It accepts a nil reader.
func (r *Reader) Take(answeredAt host.Instant) (keys Invalidation, due bool) {
	if r == nil {
		return nil, false
	}
	null, passed, now := false, 0, r.conn.Now()
	for i := range r.batches {
		b := &r.batches[i]
		hasTurn := i == passed && b.mark == nil
		if !hasTurn && now < b.lookedAt.Add(aheadTime) {
			continue
		}
		if hasTurn || answeredAt >= b.lookedAt {
			b.sent = 0
		}
		if b.null {
			null, b.sent = null || b.sent == 0, 1
		} else {
			keys, b.sent = r.appendOthers(keys, b.keys[b.sent:]), len(b.keys)
		}
		if b.lookedAt = now; hasTurn {
			r.empty(b)
			passed++
		}
	}
	if r.batches = slices.Delete(r.batches, 0, passed); len(r.batches) > 0 {
		r.conn.RunBy(slices.MinFunc(r.batches, func(a, b batch) int { return cmp.Compare(a.lookedAt, b.lookedAt) }).lookedAt.Add(aheadTime))
	}
	if null {
		return nil, true
	}
	return keys, keys != nil
}

// appendOthers leaves out the reader's own writes.
func (r *Reader) appendOthers(keys Invalidation, notes []note) Invalidation {
	for _, n := range notes {
		if !r.wrote(n.unless) {
			keys = append(keys, n.key)
		}
	}
	return keys
}

// Relay queues one that another connection has redirected here.
func (r *Reader) Relay(keys Invalidation) {
	if keys == nil {
		r.noteNull()
	}
	for _, key := range keys {
		r.note(key, write{})
	}
}

// Push writes it, with a push for each key, as Redis does for reads. redis-py gives up on a push once two of its keys
// belong to one cached reply.
func (keys Invalidation) Push(w *resp.Writer) {
	if keys == nil {
		beginPush(w)
		w.Null()
	}
	for _, key := range keys {
		beginPush(w)
		w.Strings(key)
	}
}

// beginPush begins a message in RESP2, which is for a connection that has subscriptions.
func beginPush(w *resp.Writer) {
	if w.Resp3() {
		w.Push(2)
		w.BulkString("invalidate")
	} else {
		w.Push(3)
		w.BulkString("message")
		w.BulkString("__redis__:invalidate")
	}
}
