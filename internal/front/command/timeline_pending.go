package command

import (
	"math"
	"slices"
	"strconv"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

// Acknowledging, listing and claiming a group's pending entries.

// fitsRecord refuses a command before it has done work that could not be logged.
func (c *Call) fitsRecord(bytes int) bool { return bytes < record.MaxBytes || c.fail(ErrTextTooLarge) }

func xack(c *Call) {
	v, ok := c.timeline(c.Args[1])
	if !ok {
		return
	}
	if _, ok := v.Group(c.Args[2]); !ok {
		c.count(0)
		return
	}
	ids, ok := c.entryIDs(make([]timeline.ID, 0, 16), c.Args[3:])
	if !ok {
		return
	}
	edit, n := timeline.Open(c.Tx, c.Args[1]), 0
	for _, id := range ids {
		if edit.Settle(c.Args[2], id) {
			n++
		}
	}
	edit.Done()
	c.count(n)
}

// pendingQuery is the arguments of XPENDING's long form.
type pendingQuery struct {
	of          timeline.Row // the group's rows, or a consumer's index
	first, last timeline.ID
	idleMs      int64
	count       int
}

func parsePending(args [][]byte) (q pendingQuery, errText string) {
	if len(args) < 6 || len(args) > 9 {
		return q, ErrTextSyntax
	}
	rest := args[3:]
	if Is(rest[0], "idle") {
		var ok bool
		if q.idleMs, ok = resp.ParseInt(rest[1]); !ok {
			return q, ErrTextNotInteger
		}
		if rest = rest[2:]; len(rest) < 3 {
			return q, ErrTextSyntax
		}
	}
	count, ok := resp.ParseInt(rest[2])
	if !ok {
		return q, ErrTextNotInteger
	}
	q.count, q.of = int(max(count, 0)), timeline.Row{Kind: timeline.Pending, Group: args[2]}
	if len(rest) > 3 {
		q.of.Kind, q.of.Consumer = timeline.Owned, rest[3]
	}
	q.first, q.last, errText = parseBounds(rest[0], rest[1])
	return q, errText
}

// span is the rows that it may look at.
func (q *pendingQuery) span(v timeline.View) timeline.Span {
	if q.count == 0 || max(len(q.of.Group), len(q.of.Consumer)) > timeline.MaxNameBytes {
		return timeline.Span{}
	}
	s := v.Between(q.of, q.first, q.last)
	if q.idleMs > 0 {
		return s
	}
	return s.First(q.count)
}

func byPending(c *Call) int {
	v := c.anyTimeline(c.Args[1])
	if len(c.Args) == 3 {
		return v.OfKind(timeline.Consumer).Len() * rowCost
	}
	q, _ := parsePending(c.Args)
	if n := q.span(v).Len(); q.of.Kind == timeline.Pending {
		return n
	}
	return q.span(v).Len() * rowCost / 2
}

func xpending(c *Call) {
	if len(c.Args) == 3 {
		c.summarisePending()
		return
	}
	q, errText := parsePending(c.Args)
	if !c.check(errText) {
		return
	}
	v, _, ok := c.group()
	if !ok {
		return
	}
	start, n := len(c.Out.Buf), 0
	for pending := range v.Pendings(q.span(v)) {
		if !c.isIdle(pending.SeenMs, q.idleMs) {
			continue
		}
		c.Out.Array(4)
		writeID(c.Out, pending.ID)
		c.Out.Bulk(pending.Consumer)
		c.Out.Int(max(c.Tx.Now()-pending.SeenMs, 0))
		c.Out.Int(pending.Count)
		if n++; n == q.count {
			break
		}
	}
	c.Out.InsertArray(start, n)
}

func (c *Call) summarisePending() {
	v, group, ok := c.group()
	if !ok {
		return
	}
	all := v.InGroup(timeline.Pending, group.Group)
	c.Out.Array(4)
	if c.count(all.Len()); all.Len() == 0 {
		c.Out.Null()
		c.Out.Null()
		c.Out.NullArray()
		return
	}
	writeID(c.Out, v.Row(all.From).ID)
	writeID(c.Out, v.Row(all.To-1).ID)
	start, n := len(c.Out.Buf), 0
	for consumer := range v.Rows(v.InGroup(timeline.Consumer, group.Group)) {
		if owned := v.OwnedBy(&consumer).Len(); owned > 0 {
			n++
			c.Out.Array(2)
			c.Out.Bulk(consumer.Consumer)
			c.Out.BulkString(strconv.Itoa(owned))
		}
	}
	c.Out.InsertArray(start, n)
}

// claim is one run of XCLAIM or XAUTOCLAIM.
type claim struct {
	*Call
	edit            timeline.Edit
	idleMs, timeMs  int64
	deliveries      int64 // to set, if it is not negative
	force, justID   bool
	start, taken    int // where the entries begin in the reply, and their number
	room            deliveryRoom
	group, consumer []byte
}

func (c *Call) newClaim(name string) (k claim, ok bool) {
	k = claim{Call: c, timeMs: c.stamp(c.Args[1]), deliveries: timeline.None, room: c.claimRoom(), group: c.Args[2], consumer: c.Args[3]}
	k.idleMs, ok = c.atLeast(c.Args[4], math.MinInt64, "ERR Invalid min-idle-time argument for "+name)
	return k, ok && c.checkName(k.consumer)
}

func (k *claim) begin(groupMoves bool) {
	k.edit, k.start = timeline.Open(k.Tx, k.Args[1]), len(k.Out.Buf)
	k.greet(k.edit, k.Args[1], k.group, k.consumer, groupMoves)
}

// take claims an entry if it is pending and idle. If it is pending but has been deleted, it is forgotten instead.
func (k *claim) take(id timeline.ID) (forgotten bool) {
	entry, pending := timeline.Row{ID: id}, timeline.Row{Kind: timeline.Pending, Group: k.group, ID: id, Count: 1}
	if !k.edit.Find(&entry) {
		k.room.take(&pending, nil)
		return k.edit.Settle(k.group, id)
	}
	if found := k.edit.Find(&pending); found && !k.isIdle(pending.SeenMs, k.idleMs) || !found && !k.force {
		return false
	}
	if k.deliveries >= 0 {
		pending.Count = k.deliveries
	} else if !k.justID {
		pending.Count = oneMore(pending.Count)
	}
	k.room -= deliveryRoom(len(pending.Consumer))
	pending.Consumer, pending.SeenMs = k.consumer, k.timeMs
	k.edit.Deliver(&pending)
	if k.taken++; k.justID {
		entry.Fields = nil
		writeID(k.Out, id)
	} else {
		writeEntry(k.Out, id, entry.Fields)
	}
	k.room.take(&pending, entry.Fields)
	return false
}

func (k *claim) end() {
	if k.taken > 0 {
		activate(k.edit, k.group, k.consumer, k.stamp(k.Args[1]))
	}
	k.edit.Done()
	k.Out.InsertArray(k.start, k.taken)
}

// options reads what follows XCLAIM's ids.
func (k *claim) options(args [][]byte) (last timeline.ID, ok bool) {
	number := func(option string) (n int64) {
		args = args[1:]
		n, ok = k.atLeast(args[0], math.MinInt64, "ERR Invalid "+option+" option argument for XCLAIM")
		return n
	}
	now := k.Tx.Now()
	for ok = true; ok && len(args) > 0; args = args[1:] {
		switch word, more := args[0], len(args) > 1; {
		case Is(word, "force"):
			k.force = true
		case Is(word, "justid"):
			k.justID = true
		case more && Is(word, "idle"):
			k.timeMs = now - number("IDLE")
			k.Lifetimes.add(k.Args[1], min(k.timeMs, now))
		case more && Is(word, "time"):
			if k.timeMs = number("TIME"); k.timeMs > 0 {
				k.timeMs = k.fromTimeOfDay(k.timeMs)
			}
			if k.timeMs >= now {
				k.Lifetimes.holdsFor(k.Args[1], max(k.timeMs-now, 1))
			}
		case more && Is(word, "retrycount"):
			k.deliveries = number("RETRYCOUNT")
		case more && Is(word, "lastid"):
			args = args[1:]
			last, ok = k.entryID(args[0])
		default:
			ok = k.fail("ERR Unrecognized XCLAIM option '" + clip(word, 128) + "'")
		}
	}
	if k.timeMs < 0 || k.timeMs > now {
		k.timeMs = now
	}
	return last, ok
}

func byClaims(c *Call) int { return byIDs(c) + partSize(c.anyTimeline(c.Args[1]).Value, len(c.Args)) }

func xclaim(c *Call) {
	_, group, ok := c.group()
	if !ok {
		return
	}
	k, ok := c.newClaim("XCLAIM")
	if !ok {
		return
	}
	var ids []timeline.ID
	for _, arg := range c.Args[5:] {
		id, ok := timeline.ParseID(arg, 0)
		if !ok {
			break
		}
		ids = append(ids, id)
	}
	last, ok := k.options(c.Args[5+len(ids):])
	if !ok {
		return
	}
	moves := group.ID.Before(last)
	if k.begin(moves); moves {
		group.ID = last
		k.edit.Set(&group)
	}
	for i := 0; i < len(ids) && k.room > 0; i++ {
		k.take(ids[i])
	}
	k.end()
}

// XAUTOCLAIM looks at so many pending entries for each that it may take.
const defaultAutoClaims, attemptsPerClaim = 100, 10

// maxAttempts is more than a command has the room to take.
const maxAttempts = 1 << 20

func byAutoClaim(c *Call) int {
	v, count := c.anyTimeline(c.Args[1]), countOption(c)
	if count == 0 {
		count = defaultAutoClaims
	}
	n := v.OfKind(timeline.Pending).First(min(count, maxAttempts) * attemptsPerClaim).First(maxAttempts).Len()
	return n*2 + min(n, count)*rowCost + partSize(v.Value, min(n, count))
}

func xautoClaim(c *Call) {
	k, ok := c.newClaim("XAUTOCLAIM")
	if !ok {
		return
	}
	first, errText := parseBound(c.Args[5], false)
	count, ok := int64(defaultAutoClaims), c.check(errText)
	for args := c.Args[6:]; ok && len(args) > 0; args = args[1:] {
		switch {
		case len(args) > 1 && Is(args[0], "count"):
			args = args[1:]
			count, ok = resp.ParseInt(args[0])
			ok = ok && 0 < count && count <= math.MaxInt64/timeline.IDBytes || c.fail("ERR COUNT must be > 0")
		case Is(args[0], "justid"):
			k.justID = true
		default:
			ok = c.fail(ErrTextSyntax)
		}
	}
	if !ok {
		return
	}
	if v, _, ok := c.group(); ok {
		k.sweep(v, first, int(count))
	}
}

// sweep answers XAUTOCLAIM.
func (k *claim) sweep(v timeline.View, first timeline.ID, count int) {
	attempts := min(count*attemptsPerClaim, maxAttempts)
	var ids, forgotten []timeline.ID
	for r := range v.Rows(v.Between(timeline.Row{Kind: timeline.Pending, Group: k.group}, first, timeline.MaxID).First(attempts + 1)) {
		ids = append(ids, r.ID)
	}
	k.Out.Array(3)
	for k.begin(false); len(ids) > 0 && attempts > 0 && k.taken+len(forgotten) < count && k.room > 0; ids, attempts = ids[1:], attempts-1 {
		if k.take(ids[0]) {
			forgotten = append(forgotten, ids[0])
		}
	}
	k.end()
	var cursor resp.Writer
	writeID(&cursor, append(ids, timeline.ID{})[0])
	k.Out.Buf = slices.Insert(k.Out.Buf, k.start, cursor.Buf...)
	k.Out.Array(len(forgotten))
	for _, id := range forgotten {
		writeID(k.Out, id)
	}
}
