package feed

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strconv"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// encodedBytes is what a change gains as a reply.
const encodedBytes = 80

// batch is the reply to one READ, being written. The records that it reads have passed their checksums.
type batch struct {
	out                 *resp.Writer
	claim               *allowance.Claim
	start, limit        int
	events              int
	read                int            // bytes of records, whether or not a filter let them through
	skewMs              int64          // of the branch being read
	recentMs            int64          // the time of the oldest record that is not far behind
	old                 bool           // it has met an older one
	snapshots           bool           // it has part of one
	thread              *scheduler.Job // nil on a worker
	booked              int            // how much of read the scheduler has been told of
	shared              bool           // its bytes are for any feed, so a later op is in it neither as it is nor by substitute
	scratch, value      []byte         // for a piece, and for a packed value
	disk                history.Visit
	seq, deadline, time counter
}

func (b *batch) size() int { return len(b.out.Buf) - b.start }

// full also ends a batch whose filters drop nearly everything, which could otherwise read the whole history.
func (b *batch) full() bool {
	const readPerSent = 8
	return b.size() >= b.limit || b.read >= readPerSent*b.limit || b.read > 0 && b.overdue()
}

// overdue reports whether a batch should leave with what it has. Its size alone does not bound its time,
// since a disk may be slow, and one recalled string may take many reads.
func (b *batch) overdue() bool { return b.thread != nil && b.thread.Age() >= batchTime }

// event writes all of an event but its detail.
func (b *batch) event(f *feed, kind string, branch record.BranchID, seq record.Seq) {
	b.events++
	b.head(f, kind, branch)
	b.out.Int(int64(seq))
}

func (b *batch) head(f *feed, kind string, branch record.BranchID) {
	var raw [8]byte
	binary.BigEndian.PutUint64(raw[:], uint64(branch))
	b.out.Array(5)
	b.out.Int(int64(f.partition))
	b.out.BulkString(kind)
	b.out.BeginBulk(hex.EncodedLen(len(raw))) // Bulk would put the text on the heap
	b.out.Buf = append(hex.AppendEncode(b.out.Buf, raw[:]), '\r', '\n')
}

func (f *feed) wants(c *record.Change) bool {
	return len(f.prefixes) == 0 || c.Op == record.Clear || f.covers(c.Key)
}

func (f *feed) covers(key []byte) bool {
	return len(f.prefixes) == 0 || slices.ContainsFunc(f.prefixes, func(p []byte) bool { return bytes.HasPrefix(key, p) })
}

// takes reports whether a change can be given as it is. A Rename is of no use to a consumer that never had the old key,
// unless it has said that it will read the new one.
func (f *feed) takes(c *record.Change) bool {
	return f.accepts.Takes(c) && (c.Op != record.Rename || f.renamesIn || f.covers(c.Value))
}

// count returns how many changes a body holds, and how many the feed wants of those after the first skip.
func (f *feed) count(body []byte, skip int) (all, wanted int) {
	var c record.Change
	for ; len(body) > 0; all++ {
		if body, _ = c.Cut(body); all >= skip && f.wants(&c) {
			wanted++
		}
	}
	return all, wanted
}

// plainChanges writes an event for the whole records of e that fit, and moves the feed past them. It stops before one with
// an op that the feed does not accept and that has no substitute. If it reports false, e now starts with that record and nothing was written.
func (b *batch) plainChanges(f *feed, e *partition.Extent) (accepted bool) {
	// A stream may start in the middle of a piece or of a record, so each record is measured first.
	rest, seq, total, wantedBytes := e.Run, f.seq, 0, 0
	f.next = e.First // a stream that waited for older history learns its place only now
	for room := b.limit - b.size(); len(rest) > 0 && (room > 0 || seq == f.seq); f.next++ {
		r, after := rest.Cut()
		if r.Seq() > seq {
			n := int(r.Seq() - seq)
			if len(f.prefixes) > 0 {
				all, _ := f.count(r.Body(), 0)
				_, n = f.count(r.Body(), all-n)
			}
			size := len(r) + n*encodedBytes
			if n > 0 && size > room && !b.admit(wantedBytes, size) {
				f.needs = size
				break
			}
			wantedBytes += min(n, 1) * size
			room, seq, total = room-size, r.Seq(), total+n
		}
		rest = after
	}
	if b.read += len(e.Run) - len(rest); seq == f.seq {
		return true
	}
	start, from := len(b.out.Buf), f.seq
	b.makeRoom(wantedBytes)
	b.startChanges(f, e.Branch, seq)
	b.out.Array(total)
	whole := f.aligned && len(f.prefixes) == 0 // the feed wants all of the next record, so its changes need no counting
	index, offset := e.First, 0
	for r := range e.Run[:len(e.Run)-len(rest)].All() {
		if r.Seq() > f.seq {
			if !b.record(f, r, whole) { // such an op is so rare that starting again is cheaper than looking first
				b.out.Buf, b.events = b.out.Buf[:start], b.events-1
				if f.seq == from {
					f.next, e.First, e.Run = index, index, e.Run[offset:]
					return false
				}
				f.seq = from
				return b.plainChanges(f, &partition.Extent{First: e.First, Last: index - 1, Branch: e.Branch, Run: e.Run[:offset]})
			}
			whole = len(f.prefixes) == 0
		}
		index, offset = index+1, offset+len(r)
	}
	f.branch, f.aligned = e.Branch, true
	return true
}

func (b *batch) record(f *feed, r record.Record, whole bool) (accepted bool) {
	first, wanted := f.seq+1, int(r.Seq()-f.seq)
	if !whole {
		all, _ := f.count(r.Body(), 0)
		first = r.Seq() - record.Seq(all) + 1
		_, wanted = f.count(r.Body(), int(f.seq+1-first))
	}
	var c record.Change
	for body, seq := r.Body(), first; wanted > 0; seq++ {
		if body, _ = c.Cut(body); seq > f.seq && f.wants(&c) {
			if wanted--; !f.takes(&c) {
				if b.shared || substitute(&c) == nil {
					return false
				}
				c = substitute(&c)(c)
			}
			if c.Op == record.Rename && !f.covers(c.Value) {
				c.Value = c.Value[:0] // a limited user must not learn that name
			}
			b.change(f, &c, seq, r.TimeMs(), wanted == 0)
		}
	}
	f.seq = r.Seq()
	return true
}

func (b *batch) snapshot(f *feed, branch record.BranchID, base *history.Base, block []byte) {
	b.read += len(block)
	if !f.accepts.Has(record.TouchFields) {
		block = withoutFieldDeadlines(block)
	}
	_, wanted := f.count(block, 0)
	b.makeRoom(min(wanted, 1) * len(block))
	b.skewMs = base.Branches.SkewAt(base.Index)
	b.event(f, "snapshot", branch, base.Seq)
	b.out.Array(wanted)
	var c record.Change
	for len(block) > 0 {
		if block, _ = c.Cut(block); f.wants(&c) {
			b.change(f, &c, 0, base.TimeMs, true)
		}
	}
}

func (b *batch) change(f *feed, c *record.Change, seq record.Seq, timeMs int64, last bool) {
	if f.packed {
		b.pack(c, seq, timeMs, last)
		return
	}
	out := b.out
	if out.Buf = b.seq.append(append(out.Buf, "*8\r\n"...), int64(seq)); c.Op <= lastShortOp {
		out.Buf = opWords[c.GivenOp()].append(out.Buf)
	} else {
		out.BulkString(c.Op.String())
	}
	out.Bulk(c.Key)
	out.Buf = typeWords[c.Type].append(out.Buf)
	switch {
	case c.Type == record.None:
		out.Null()
	case c.Type == record.String, c.Op == record.Rename:
		if c.Op == record.Overwrite {
			b.overwriting(c)
		} else {
			out.Bulk(c.Value)
		}
	case c.Type == record.Timeline:
		b.steps(c)
	case c.Type == record.List, c.Op == record.Cut:
		b.elements(c)
	default:
		b.members(c)
	}
	if out.Buf = b.time.append(b.deadline.append(out.Buf, b.timeOfDay(c.Deadline)), b.timeOfDay(timeMs)); last {
		out.Buf = append(out.Buf, ":1\r\n"...)
	} else {
		out.Buf = append(out.Buf, ":0\r\n"...)
	}
}

// timeOfDay converts a time of the steady clock. Zero, which means none, stays so.
func (b *batch) timeOfDay(ms int64) int64 {
	if ms == 0 || b.skewMs == 0 {
		return ms
	}
	return max(1, min(ms, math.MaxInt64+min(b.skewMs, 0))-b.skewMs)
}

func (b *batch) overwriting(c *record.Change) {
	o, _ := record.ParseOverwriting(c.Value)
	b.out.Array(2)
	b.out.Int(int64(o.Offset))
	b.out.Bulk(o.Part)
}

func (b *batch) elements(c *record.Change) {
	at, n, rest := b.startArray(), 0, c.Value
	if c.Op == record.Patch || c.Op == record.Cut {
		var start, count uint64
		start, count, rest, _ = record.CutSplice(rest)
		b.out.Int(int64(start))
		b.out.Int(int64(count))
		n = 2
	}
	for ; len(rest) > 0; n++ {
		var element []byte
		element, rest, _ = record.CutElement(rest)
		b.out.Bulk(element)
	}
	b.endArray(at, n)
}

func (b *batch) members(c *record.Change) {
	at, n := b.startArray(), 0
	for rest := c.Value; len(rest) > 0; n += 2 {
		var m record.Member
		m, rest, _ = record.CutMember(rest)
		switch b.out.Bulk(m.Name); {
		case m.Removed:
			b.out.Null()
		case c.Op == record.TouchFields, c.Type == record.SortedSet:
			var digits [32]byte
			b.out.Bulk(b.appendNumber(digits[:0], c, m))
		default:
			b.out.Bulk(m.Value)
		}
	}
	b.endArray(at, n)
}

// appendNumber appends a field's deadline or a member's score, as text.
func (b *batch) appendNumber(text []byte, c *record.Change, m record.Member) []byte {
	if c.Op == record.TouchFields {
		return strconv.AppendInt(text, b.timeOfDay(m.FieldDeadline()), 10)
	}
	return resp.AppendFloat(text, math.Float64frombits(binary.LittleEndian.Uint64(m.Value)))
}

// startArray leaves room for the header of a short array, which most are, and returns its place.
func (b *batch) startArray() (at int) {
	b.out.Buf = append(b.out.Buf, "*0\r\n"...)
	return len(b.out.Buf) - 4
}

func (b *batch) endArray(at, n int) {
	if n < 10 {
		b.out.Buf[at+1] += byte(n)
		return
	}
	var digits [20]byte
	b.out.Buf = slices.Replace(b.out.Buf, at+1, at+2, strconv.AppendInt(digits[:0], int64(n), 10)...)
}
