package feed

// Consumers that keep up read the same records within milliseconds of each other. So where a partition has
// several, the first to come encodes a record, and the others copy its bytes.

import (
	"slices"
	"sync/atomic"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const (
	// sharedFrom is how many feeds it takes for copying to pay.
	sharedFrom = 3
	// encodingBytes is the most of one partition's records that stay encoded.
	encodingBytes = 16 << 10
)

// encoding is a partition's newest records, as changes in a batch of RESP2.
type encoding struct {
	users atomic.Int32 // feeds without a filter

	mu      rank.Mutex[rank.Leaf]
	branch  record.BranchID
	first   record.Index
	records []encoded
	out     resp.Writer
}

type encoded struct {
	seq record.Seq // after it
	end int        // in out
}

type encodings struct {
	mu rank.Mutex[rank.Leaf]
	of map[record.PartitionID]*encoding
}

func (all *encodings) use(p record.PartitionID) *encoding {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.of[p] == nil {
		all.of[p] = new(encoding)
	}
	all.of[p].users.Add(1)
	return all.of[p]
}

func (all *encodings) release(p record.PartitionID) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.of[p].users.Add(-1) == 0 {
		delete(all.of, p)
	}
}

// copyChanges is batch.changes for a short extent that others will want too. It reports false if it has done nothing.
func (b *batch) copyChanges(f *feed, e *partition.Extent) bool {
	x := f.encoding
	if x == nil || b.out.Resp3() || !f.aligned || x.users.Load() < sharedFrom || len(e.Run) > min(encodingBytes/2, b.limit-b.size()) {
		return false
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if !x.cover(b, f.seq, e) {
		return false
	}
	last, from := x.records[e.Last-x.first], 0
	if e.First > x.first {
		from = x.records[e.First-1-x.first].end
	}
	if last.seq > f.seq {
		b.startChanges(f, e.Branch, last.seq)
		b.out.Array(int(last.seq - f.seq))
		b.out.Raw(x.out.Buf[from:last.end])
		f.branch = e.Branch
	}
	f.seq, f.next, b.read = last.seq, e.Last+1, b.read+len(e.Run)
	return true
}

// cover encodes what is missing of an extent that follows change seq. It fails if newer records
// have taken its place, or if it has an op that not every consumer knows.
func (x *encoding) cover(b *batch, seq record.Seq, e *partition.Extent) bool {
	next := x.first + record.Index(len(x.records))
	switch {
	case e.Branch != x.branch || e.First > next:
		x.branch, x.first, next, x.records, x.out.Buf = e.Branch, e.First, e.First, x.records[:0], x.out.Buf[:0]
	case e.First < x.first:
		return false
	case e.Last < next:
		return true
	case e.First < next:
		seq = x.records[len(x.records)-1].seq
	}
	x.makeRoom(e.First)
	encoder, anybody := batch{out: &x.out, skewMs: b.skewMs, shared: true}, feed{seq: seq}
	for r := range e.Run.Slice(int(next-e.First), int(e.Last+1-e.First)).All() {
		if start := len(x.out.Buf); r.Seq() > anybody.seq && !encoder.record(&anybody, r, true) {
			x.out.Buf = x.out.Buf[:start]
			return false
		}
		x.records = append(x.records, encoded{anybody.seq, len(x.out.Buf)})
	}
	return true
}

// makeRoom drops the older half of a full encoding, but no record from keep on.
func (x *encoding) makeRoom(keep record.Index) {
	n := min(len(x.records)/2, int(keep-x.first))
	if len(x.out.Buf) < encodingBytes || n == 0 {
		return
	}
	dropped := x.records[n-1].end
	x.first, x.records, x.out.Buf = x.first+record.Index(n), slices.Delete(x.records, 0, n), slices.Delete(x.out.Buf, 0, dropped)
	for i := range x.records {
		x.records[i].end -= dropped
	}
}
