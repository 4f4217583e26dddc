package tables

import (
	"cmp"
	"slices"
	"sync/atomic"
	"unique"
	"unsafe"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
)

// IDs is the table of request ids (partition/once.go), as of the end of the log. Each fact in it carries the index of its
// record. So the table can be cut with the log, and a snapshot can store it as of the same record as the keys. A table
// newer than the keys would confirm writes that were lost, and an older one would let writes run twice.
type IDs struct {
	byID    directory
	bytes   int64 // what the table takes
	counted int64 // how much of that the node's total has
	tenants map[userName]tenant
	sweepAt host.Instant
	memory  *atomic.Int64 // the node's total of bytes
	ids     *atomic.Int64 // the node's total of ids
}

// userName is shared by all of a user's ids, so that its text stays in the cache.
type userName = unique.Handle[string]

// requester is one id's entry. A write needs the fields before id.
type requester struct {
	first   uint64 // the number of replies[0]
	replies []Reply
	usedMs  int64
	expired record.Index // 0 until it is
	user    userName
	id      record.RequestID
	opened  record.Index
}

// Reply is the stored outcome of a write.
type Reply struct {
	Index  record.Index
	timeMs int64
	Text   string // empty if the write was skipped
}

func (q *requester) next() uint64 { return q.first + uint64(len(q.replies)) }

// keepText returns a record's reply. The commonest are spared an allocation on every copy.
func keepText(r record.Record, b []byte) string {
	if log.Large(r) && len(b) > len(r)/2 { // too long to copy under the lock, and the log never changes it
		return unsafe.String(&b[0], len(b))
	}
	switch string(b) {
	case "+OK\r\n":
		return "+OK\r\n"
	case ":1\r\n":
		return ":1\r\n"
	case ":0\r\n":
		return ":0\r\n"
	case "$-1\r\n":
		return "$-1\r\n"
	case "_\r\n":
		return "_\r\n"
	}
	return string(b)
}

// charge counts replies as memory, with a sign of 1 or -1.
func (rs *IDs) charge(replies []Reply, sign int64) { rs.grow(sign * bytesOf(replies...)) }

func bytesOf(replies ...Reply) (bytes int64) {
	for i := range replies {
		bytes += int64(unsafe.Sizeof(Reply{})) + int64(len(replies[i].Text))
	}
	return bytes
}

// grow tells the node's total only of large differences, since all workers share its cache line.
func (rs *IDs) grow(bytes int64) {
	const slack = 4 << 10
	if rs.bytes += bytes; max(rs.bytes-rs.counted, rs.counted-rs.bytes) > slack {
		rs.memory.Add(rs.bytes - rs.counted)
		rs.counted = rs.bytes
	}
}

func (rs *IDs) add(q *requester) {
	if rs.tenants == nil {
		rs.tenants = map[userName]tenant{}
	}
	rs.byID.put(q)
	rs.ids.Add(1)
	rs.count(q, 1)
	rs.grow(int64(unsafe.Sizeof(*q)))
	rs.charge(q.replies, 1)
}

func (rs *IDs) remove(q *requester) {
	rs.grow(-int64(unsafe.Sizeof(*q)))
	rs.charge(q.replies, -1)
	rs.byID.delete(q.id)
	rs.ids.Add(-1)
	rs.count(q, -1)
}

// note takes the outcome in record i.
func (rs *IDs) note(i record.Index, r record.Record, saved record.Index) {
	var o record.Outcome
	o.Decode(r)
	switch q := rs.byID.find(o.ID); {
	case o.Step == record.Opened:
		rs.add(&requester{id: o.ID, user: unique.Make(string(o.Text)), opened: i, first: 1, usedMs: r.TimeMs()})
	case q == nil: // a restore drops the table
	case o.Step == record.Expired:
		rs.setExpired(q, i)
	default:
		n, reply := q.below(o.Floor, saved), Reply{i, r.TimeMs(), keepText(r, o.Text)}
		q.first, q.usedMs = q.first+uint64(n), reply.timeMs
		if n == 1 && len(q.replies) == 1 { // as for any partition that is not hot
			rs.grow(int64(len(reply.Text) - len(q.replies[0].Text)))
			q.replies[0] = reply
			return
		}
		rs.grow(bytesOf(reply) - bytesOf(q.replies[:n]...))
		q.replies = append(dropFirst(q.replies, n), reply)
	}
}

// below returns how many replies a floor frees. An unsaved one stays, since it may have to be cut.
func (q *requester) below(floor uint64, saved record.Index) (n int) {
	for n < len(q.replies) && q.first+uint64(n) < floor && q.replies[n].Index <= saved {
		n++
	}
	return n
}

// dropFirst moves a few replies up, which keeps their array in use. A hot partition has thousands, which stay where they are.
func dropFirst(replies []Reply, n int) []Reply {
	const few = 16
	if n == 0 {
		return replies
	}
	if len(replies)-n <= few {
		return slices.Delete(replies, 0, n)
	}
	clear(replies[:n])
	return replies[n:]
}

// through returns how many of the replies are in records up to i.
func (q *requester) through(i record.Index) int {
	n := len(q.replies)
	for n > 0 && q.replies[n-1].Index > i {
		n--
	}
	return n
}

func (rs *IDs) cut(keep record.Index) {
	for _, q := range slices.Collect(rs.byID.all()) {
		if q.opened > keep {
			rs.remove(q)
			continue
		}
		n := q.through(keep)
		rs.charge(q.replies[n:], -1)
		if q.replies = slices.Delete(q.replies, n, len(q.replies)); q.expired > keep {
			rs.setExpired(q, 0)
		}
	}
}

func (rs *IDs) sorted() []*requester {
	return slices.SortedFunc(rs.byID.all(), func(a, b *requester) int { return cmp.Compare(a.id, b.id) })
}

// at returns the table as of a record at or after the saved point.
func (rs *IDs) at(i record.Index) (all []record.Requester) {
	for _, q := range rs.sorted() {
		if q.opened > i || q.expired != 0 && q.expired <= i {
			continue
		}
		stored := record.Requester{ID: q.id, User: q.user.Value(), UsedMs: q.usedMs, First: q.first}
		for _, r := range q.replies[:q.through(i)] {
			stored.Replies, stored.TimesMs = append(stored.Replies, r.Text), append(stored.TimesMs, r.timeMs)
		}
		all = append(all, stored)
	}
	return all
}

// reset replaces the table by a snapshot's.
func (rs *IDs) reset(all []record.Requester) {
	rs.memory.Add(-rs.counted)
	rs.ids.Add(-int64(rs.byID.count))
	*rs = IDs{memory: rs.memory, ids: rs.ids}
	for _, stored := range all {
		q := &requester{id: stored.ID, user: unique.Make(stored.User), usedMs: stored.UsedMs, first: stored.First}
		for i, text := range stored.Replies {
			q.replies = append(q.replies, Reply{timeMs: stored.TimesMs[i], Text: text})
		}
		rs.add(q)
	}
}

// locate tells a snapshot's replies which records they came from, where those have mail. A write that is sent again
// must wait for that too.
func (rs *IDs) locate(parcels []record.Parcel) {
	for _, p := range parcels {
		if q := rs.byID.find(p.ID); q != nil && q.first <= p.Number && p.Number < q.next() {
			q.replies[p.Number-q.first].Index = p.Index
		}
	}
}
