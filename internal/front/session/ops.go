package session

import (
	"errors"
	"fmt"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Every consumer knows the first six ops. When it opens a stream it names the later ones that it knows, and it is never
// sent any other. In place of such a change it gets one with the same effect, made by a substitute. If there is no
// substitute, its stream ends before that transaction, and opening it there again is refused with the reason.
//
// To add an op, define it in package record, encode it in batch.change, and give it a substitute here if it can have one.

// substitute turns a change into one of the first six ops. It runs on a thread that may block.
type substitute struct {
	bytes func(*record.Change) int // that its value will have
	make  func(*feed, *partition.Recall, *record.Change) error
}

var substitutes = map[record.Op]substitute{
	record.Overwrite: {
		bytes: func(c *record.Change) int {
			o, _ := record.ParseOverwriting(c.Value)
			return o.Length()
		},
		make: func(f *feed, q *partition.Recall, c *record.Change) (err error) {
			c.Op = record.Put
			c.Value, err = f.Recall(q)
			return err
		},
	},
}

// unsupported ends a stream at a change that its consumer does not know, and that has no substitute.
const unsupported partition.Reason = "unsupported"

// impasse is where a stream ended as unsupported, and the op that ended it.
type impasse struct {
	seq record.Seq
	op  record.Op
}

// refusal is the error for opening a stream that would only end at once in the same way, or "".
func (r *reader) refusal(p record.PartitionID, q *partition.StreamRequest, accepts record.Ops) string {
	at, ok := r.impasses[p]
	if !ok || q.Origin != partition.FromPosition || q.Seq != at.seq || accepts.Has(at.op) {
		return ""
	}
	return fmt.Sprintf("UNSUPPORTED the transaction after change %d has the op %[2]v, which this consumer does not accept, and which cannot be "+
		"given as another: accept %[2]v, or start again from a snapshot", at.seq, at.op)
}

// substitute adds the first record of an extent to the batch, in the ops that the feed accepts.
func (r *reader) substitute(f *feed, b *batch, e *partition.Extent, step func(bytes int)) {
	old, _ := e.Run.Cut()
	count, _ := f.count(old.Body(), 0)
	var changes []record.Change
	var first record.Op
	size := len(old)
	for body := old.Body(); len(body) > 0; {
		var c record.Change
		if body, _ = c.Cut(body); !f.accepts.Has(c.Op) && f.wants(&c) {
			if first = c.Op; substitutes[c.Op].make == nil {
				size = record.MaxBytes + 1
				break
			}
			size += substitutes[c.Op].bytes(&c)
		}
		changes = append(changes, c)
	}
	err := partition.ErrForgotten
	if size <= record.MaxBytes {
		if err = nil; b.starves(f, 2*size) {
			return
		}
	}
	buf := record.Start(nil)
	for i := 0; i < len(changes) && err == nil; i++ {
		c := &changes[i]
		if !f.accepts.Has(c.Op) && f.wants(c) {
			q := partition.Recall{Key: c.Key, Index: e.First, Seq: old.Seq() - record.Seq(count-1-i), Disk: r.disk, Step: step}
			err = substitutes[c.Op].make(f, &q, c)
		}
		buf = c.Append(buf)
	}
	switch f.ended = f.Check(); {
	case f.ended != "":
	case errors.Is(err, partition.ErrForgotten):
		f.ended, r.impasses[f.partition] = unsupported, impasse{f.seq, first}
	case err != nil:
		f.ended = partition.ReadFailed
	default:
		run := record.Run(record.Finish(buf, record.KindChanges, old.Seq(), old.TimeMs()))
		b.changes(f, &partition.Extent{First: e.First, Last: e.First, Branch: e.Branch, Run: run})
	}
}
