package tracking

import (
	"slices"

	"example.com/baton/internal/front/resp"
)

// Past so many bytes, a null takes the place of the invalidations that wait for one connection. Those of reads may have more,
// since the table bounds them too. Each counts noteBytes besides its key.
const maxReadNoteBytes, maxBroadcastNoteBytes, noteBytes = 8 << 20, 256 << 10, 40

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
}

type note struct {
	key    string
	unless write // which may turn out to be the reader's own
}

func (r *Reader) lastBatch() *batch {
	if mark := r.conn.Mark(); len(r.batches) == 0 || r.batches[len(r.batches)-1].mark != mark {
		r.batches = append(r.batches, batch{mark: mark})
	}
	return &r.batches[len(r.batches)-1]
}

func (r *Reader) note(key string, unless write) {
	switch b, n := r.lastBatch(), (note{key, unless}); {
	case b.null || len(b.keys) > 0 && b.keys[len(b.keys)-1] == n:
	case r.bytes > maxReadNoteBytes || r.bytes > maxBroadcastNoteBytes && (r.broadcast || r.table == nil):
		r.noteNull() // but the reader stays in its entries, which the caller may be going through
	default:
		b.keys, r.bytes = append(b.keys, n), r.bytes+noteBytes+len(key)
	}
}

func (r *Reader) noteNull() {
	b := r.lastBatch()
	r.empty(b)
	b.null = true
}

func (n *notes) empty(b *batch) {
	for _, k := range b.keys {
		n.bytes -= noteBytes + len(k.key)
	}
	b.keys = nil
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

// Take returns one for all whose turn has come, if there are any. It accepts a nil reader.
func (r *Reader) Take() (keys Invalidation, due bool) {
	if r == nil {
		return nil, false
	}
	null, n := false, 0
	for ; n < len(r.batches) && r.batches[n].mark == nil; n++ {
		b := &r.batches[n]
		for _, k := range b.keys {
			if !r.wrote(k.unless) {
				keys = append(keys, k.key)
			}
		}
		null = null || b.null
		r.empty(b)
	}
	if r.batches = slices.Delete(r.batches, 0, n); null {
		return nil, true
	}
	return keys, keys != nil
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

// Push writes it. In RESP2 it is a message, for a connection that has subscriptions.
func (keys Invalidation) Push(w *resp.Writer) {
	if w.Resp3() {
		w.Push(2)
		w.BulkString("invalidate")
	} else {
		w.Push(3)
		w.BulkString("message")
		w.BulkString("__redis__:invalidate")
	}
	if keys == nil {
		w.Null()
	} else {
		w.Strings(keys...)
	}
}
