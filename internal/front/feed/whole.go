package feed

import (
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A consumer that keeps up gets one or two changes from each visit to a partition, and nearly always wants them whole and
// as they are. Measuring, counting and heading such an event would cost more than its changes do.

// heading is the start of a feed's events of changes, up to the sequence.
type heading struct {
	text   [56]byte
	bytes  uint8
	branch record.BranchID // that it names
}

// startChanges is batch.event for changes.
func (b *batch) startChanges(f *feed, branch record.BranchID, seq record.Seq) {
	h, start := &f.heading, len(b.out.Buf)
	if h.bytes > 0 && h.branch == branch {
		b.out.Buf = append(b.out.Buf, h.text[:h.bytes]...)
	} else {
		b.head(f, "changes", branch)
		h.bytes, h.branch = uint8(copy(h.text[:], b.out.Buf[start:])), branch
	}
	b.events++
	b.out.Int(int64(seq))
}

// wholeChanges is plainChanges in one pass, for a short extent of which the feed takes everything. If it reports false
// it has done nothing.
func (b *batch) wholeChanges(f *feed, e *partition.Extent) (done bool) {
	if !f.aligned || len(f.prefixes) > 0 || len(e.Run) > InlineBytes/2 {
		return false
	}
	var r record.Record
	for rest := e.Run; len(rest) > 0; {
		r, rest = rest.Cut()
	}
	start, seq, last := len(b.out.Buf), f.seq, r.Seq()
	if last <= seq || len(e.Run)+int(last-seq)*encodedBytes > b.limit-b.size() {
		return false
	}
	b.startChanges(f, e.Branch, last)
	b.out.Array(int(last - seq))
	var c record.Change
	for rest := e.Run; len(rest) > 0; {
		r, rest = rest.Cut()
		for body := r.Body(); seq < r.Seq(); {
			body, _ = c.Cut(body)
			if c.Op > record.Clear || c.Type == record.Timeline { // which not every feed takes as it is
				b.out.Buf, b.events = b.out.Buf[:start], b.events-1
				return false
			}
			seq++
			b.change(f, &c, seq, r.TimeMs(), seq == r.Seq())
		}
	}
	f.branch, f.seq, f.next = e.Branch, last, e.Last+1
	b.read += len(e.Run)
	return true
}
