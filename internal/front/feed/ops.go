package feed

import (
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Every consumer knows the first six ops. When it opens a stream it names the later ones that it knows, and it is never
// sent any other. In place of such a change it gets one with the same effect, made by a substitute or, for an Overwrite,
// in recalled.go. If there is none, its stream ends before that transaction, and opening it there again brings a snapshot from after it.
//
// To add an op, define it in package record, encode it in batch.change and batch.packedValue, and give it a substitute here if it can have one.

// substitutes each turn a change into one of the first six ops, from nothing but the change.
var substitutes = [record.LastOp + 1]func(record.Change) record.Change{
	record.Evict: func(c record.Change) record.Change { return record.Change{Op: record.Delete, Key: c.Key} },
	record.TouchFields: func(c record.Change) record.Change { // a change of nothing, so that the sequence has no hole
		return record.Change{Op: record.Patch, Type: record.Hash, Key: c.Key}
	},
	record.ExpireFields: func(c record.Change) record.Change {
		removals := make([]byte, 0, len(c.Value))
		for m := range record.Members(c.Value) {
			removals = record.AppendMember(removals, record.Member{Name: m.Name, Removed: true})
		}
		return record.Change{Op: record.Patch, Type: record.Hash, Key: c.Key, Value: removals}
	},
}

// substitute returns that of a change, or nil.
func substitute(c *record.Change) func(record.Change) record.Change {
	if c.Type == record.Timeline && c.Op == record.Expire { // as for any value that is too large to carry
		return func(c record.Change) record.Change { return record.Change{Op: c.Op, Key: c.Key, Deadline: c.Deadline} }
	}
	return substitutes[c.Op]
}

// withoutFieldDeadlines returns the start of a snapshot's block, up to the TouchFields that follow the last key.
func withoutFieldDeadlines(block []byte) []byte {
	var c record.Change
	for rest := block; len(rest) > 0; {
		after, _ := c.Cut(rest)
		if c.Op == record.TouchFields {
			return block[:len(block)-len(rest)]
		}
		rest = after
	}
	return block
}

// impasse is where a stream ended as unsupported, and the op that ended it; or else the key that did (timelines.go).
type impasse struct {
	seq        record.Seq
	op         record.Op
	oldKey     []byte // of a Rename
	foreignKey []byte
}

// passImpasse has a stream that would only end at once in the same way start with a snapshot from past that point.
func (r *reader) passImpasse(p record.PartitionID, q *partition.StreamRequest, f *feed) {
	if at, ok := r.impasses[p]; ok && q.Origin == partition.FromPosition && q.Seq == at.seq && !f.takes(&record.Change{Op: at.op, Value: at.oldKey}) {
		q.Past = at.seq + 1
	}
}
