package command

import (
	"math"
	"slices"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/storage/timeline"
)

// XREAD and XREADGROUP.

// read is the arguments of either.
type read struct {
	group, consumer []byte
	inGroup, noAck  bool
	count           int
	blockAt         int // the place of the timeout, or 0
	keys, ids       [][]byte
}

func parseRead(args [][]byte) (r read, errText string) {
	const onlyInGroup = " option is only supported by XREADGROUP. You called XREAD instead."
	r.inGroup, r.count = len(args[0]) > len("xread"), math.MaxInt
	named := false
	for i := 1; i < len(args); i++ {
		switch word, more := args[i], len(args)-1-i; {
		case more > 0 && Is(word, "block"):
			i++
			if _, errText = readTimeout(args[i]); errText != "" {
				return r, errText
			}
			r.blockAt = i
		case more > 0 && Is(word, "count"):
			i++
			n, ok := resp.ParseInt(args[i])
			if !ok {
				return r, ErrTextNotInteger
			}
			if r.count = int(n); n <= 0 {
				r.count = math.MaxInt
			}
		case more > 0 && Is(word, "streams"):
			r.keys, r.ids = args[i+1:][:more/2], args[i+1+more/2:]
			return r, r.complaint(named)
		case more > 1 && Is(word, "group"):
			if !r.inGroup {
				return r, "ERR The GROUP" + onlyInGroup
			}
			r.group, r.consumer, named, i = args[i+1], args[i+2], true, i+2
		case Is(word, "noack"):
			if r.noAck = true; !r.inGroup {
				return r, "ERR The NOACK" + onlyInGroup
			}
		default:
			return r, ErrTextSyntax
		}
	}
	return r, ErrTextSyntax
}

// readTimeout takes one that is too long for a Duration as none.
func readTimeout(arg []byte) (_ time.Duration, errText string) {
	const anyNowMs = 1 << 40 // Redis adds the time to it
	ms, errText := ParseTimeout(arg)
	switch {
	case ms > math.MaxInt64-anyNowMs:
		return 0, "ERR timeout is out of range"
	case ms > int64(math.MaxInt64/2/time.Millisecond):
		return 0, ""
	}
	return time.Duration(ms) * time.Millisecond, errText
}

func (r *read) complaint(named bool) string {
	switch balanced := len(r.keys) == len(r.ids); {
	case !balanced && r.inGroup:
		return "ERR Unbalanced 'xreadgroup' list of streams: for each stream key an ID or '>' must be specified."
	case !balanced:
		return "ERR Unbalanced 'xread' list of streams: for each stream key an ID or '$' must be specified."
	case r.inGroup && !named:
		return "ERR Missing GROUP option for XREADGROUP"
	case len(r.consumer) > timeline.MaxNameBytes:
		return errLongName
	}
	return ""
}

func readKeys(args [][]byte) (keys [][]byte, errText string) {
	r, errText := parseRead(args)
	if errText != "" {
		return nil, errText
	}
	return r.keys, ""
}

// checkID returns the error for where a read starts, if any.
func (r *read) checkID(id []byte) string {
	switch word := string(id); word {
	case timeline.WantNew, timeline.WantLast:
		if r.inGroup {
			return "ERR The " + word + " ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer " +
				"by specifying a proper ID, or use the > ID to get new messages. The " + word + " ID would just return an empty result set."
		}
	case timeline.WantGroup:
		if !r.inGroup {
			return "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option."
		}
	default:
		if _, ok := timeline.ParseID(id, 0); !ok {
			return errInvalidID
		}
	}
	return ""
}

// history returns the id after which a group's read gives pending entries again, unless it asks for new ones.
func history(id []byte) (after timeline.ID, ok bool) {
	if string(id) != timeline.WantGroup {
		after, ok = timeline.ParseID(id, 0)
	}
	return after, ok && after != timeline.MaxID
}

// readWaits reports whether a read would wait if it found nothing.
func readWaits(args [][]byte) bool {
	r, errText := parseRead(args)
	return errText == "" && r.blockAt > 0 && !slices.ContainsFunc(r.ids, func(id []byte) bool {
		_, again := history(id)
		return r.checkID(id) != "" || r.inGroup && again
	})
}

func readPop(c *Call) (Pop, bool) {
	r, _ := parseRead(c.Args)
	p := Pop{Keys: r.keys, Type: record.Timeline, Wants: r.ids}
	if p.Timeout, _ = readTimeout(c.Args[r.blockAt]); r.inGroup {
		p.Wants = slices.Repeat([][]byte{append([]byte(timeline.WantGroup), r.group...)}, len(r.keys))
		p.Arrive = r.arrive
	}
	return p, true
}

// arrive greets the consumer, unless the command is going to fail. Even that may have to wait for its turn.
func (r *read) arrive(tx *store.Tx) {
	for _, key := range r.keys {
		v, _ := tx.GetAs(key, record.Timeline)
		if _, ok := (timeline.View{Value: v}).Group(r.group); !ok {
			return
		}
	}
	for _, key := range r.keys {
		consumer := timeline.Row{Kind: timeline.Consumer, Group: r.group, Consumer: r.consumer}
		if store.FarPastLimit(tx.Room()) && !(timeline.View{Value: tx.Get(key)}).Find(&consumer) {
			continue // its first delivery adds it, and can be refused
		}
		edit := timeline.Open(tx, key)
		greet(edit, r.group, r.consumer, tx.Now(), false)
		edit.Done()
	}
}

// source returns the rows that a read takes from a key: entries, or the index of pending ones.
func (r *read) source(v timeline.View, group *timeline.Row, id []byte) timeline.Span {
	if !r.inGroup {
		return v.Unread(id).First(r.count)
	}
	if after, again := history(id); again {
		return v.After(timeline.Row{Kind: timeline.Owned, Group: r.group, Consumer: r.consumer}, after).First(r.count)
	}
	return v.After(timeline.Row{}, group.ID).First(r.count)
}

func byUnread(c *Call) (size int) {
	r, _ := parseRead(c.Args)
	for i, key := range r.keys {
		v, n := c.anyTimeline(key), r.count
		if n > fewEntries {
			group, _ := v.Group(r.group)
			n = r.source(v, &group, r.ids[i]).Len()
		}
		if size += partSize(v.Value, min(n, v.Len())); r.inGroup {
			size += min(n, v.Len()) * rowCost
		}
	}
	if r.inGroup {
		return min(size, maxDeliveryBytes/timeline.DeliveryBytes(nil, nil)*(rowCost+1))
	}
	return size
}

// Deliveries go on at the memory limit, so that a queue can drain. But a pending entry is larger than a small entry, so
// consumers that never acknowledge could use up the machine's memory. Well past the limit, a group gets only a few.
const pendingInExcess = 16

// allowance is how many more entries the group may be given.
func (r *read) allowance(c *Call, v timeline.View) int {
	if r.noAck || !store.FarPastLimit(c.Tx.Room()) {
		return math.MaxInt
	}
	return max(0, pendingInExcess-v.InGroup(timeline.Pending, r.group).Len())
}

// mayPend is how many entries one command may give a consumer. Far past the limit, more would have all of it refused.
func (c *Call) mayPend(group, consumer []byte) int {
	const memoryPerLogged = 4 // with the consumer's own row, at the most
	if !store.FarPastLimit(c.Tx.Room()) {
		return maxDeliveryBytes
	}
	return max(1, c.Tx.Slack()/(memoryPerLogged*timeline.DeliveryBytes(group, consumer)))
}

// claimRoom is that of XCLAIM or XAUTOCLAIM.
func (c *Call) claimRoom() deliveryRoom {
	group, consumer := c.Args[2], c.Args[3]
	return deliveryRoom(min(maxDeliveryBytes, c.mayPend(group, consumer)*timeline.DeliveryBytes(group, consumer)))
}

func (r *read) check(c *Call) bool {
	for i, key := range r.keys {
		v, ok := c.timeline(key)
		if !ok {
			return false
		}
		if r.inGroup {
			if _, ok := v.Group(r.group); !ok {
				return c.fail(errNoKeyOrGroup(key, r.group) + " in XREADGROUP with GROUP option")
			}
		}
		if !c.check(r.checkID(r.ids[i])) {
			return false
		}
		if _, again := history(r.ids[i]); r.inGroup && !again && r.allowance(c, v) == 0 {
			return c.fail(ErrTextOutOfMemory)
		}
	}
	return !r.rereadsTooMuch(c) || c.fail(errReplyTooLong)
}

// rereadsTooMuch adds up the entries that redeliver must give, however little room is left. A key may be named many times.
func (r *read) rereadsTooMuch(c *Call) bool {
	if !r.inGroup || len(r.keys) == 1 {
		return false
	}
	room := deliveryRoom(maxReplyBytes)
	for i := 0; i < len(r.keys) && room >= 0; i++ {
		if _, again := history(r.ids[i]); again {
			v := c.anyTimeline(r.keys[i])
			for pending := range v.Pendings(r.source(v, nil, r.ids[i]).First(1)) {
				entry := timeline.Row{ID: pending.ID}
				v.Find(&entry)
				room.take(&pending, entry.Fields)
			}
		}
	}
	return room < 0
}

func xread(c *Call) {
	r, _ := parseRead(c.Args)
	if !r.check(c) {
		return
	}
	start, served, room := len(c.Out.Buf), 0, deliveryRoom(maxDeliveryBytes)
	mayPend := c.mayPend(r.group, r.consumer)
	for i, key := range r.keys {
		v := c.anyTimeline(key)
		var group timeline.Row
		if r.inGroup {
			group, _ = v.Group(r.group)
		}
		s := r.source(v, &group, r.ids[i])
		_, again := history(r.ids[i])
		if again = again && r.inGroup; r.inGroup && !again && !r.noAck {
			s = s.First(min(r.allowance(c, v), mayPend))
			mayPend -= s.Len()
		}
		if again || s.Len() > 0 && room > 0 {
			if served++; !c.Out.Resp3() {
				c.Out.Array(2)
			}
			c.Out.Bulk(key)
		}
		switch {
		case again:
			r.redeliver(c, key, v, s, &room)
		case r.inGroup:
			r.deliver(c, key, v, s, &group, &room)
		case s.Len() > 0:
			if writeEntries(c.Out, v, s, false); served > 1 && c.overlong(start) { // a key may be named many times
				return
			}
		}
	}
	if served == 0 {
		c.Out.NullArray()
	} else if c.Out.InsertArray(start, served); c.Out.Resp3() {
		c.Out.Buf[start] = '%'
	}
}

// maxDeliveryBytes is where a command stops giving entries to a consumer. Its reply and its changes must fit in one
// record, or a consumer with a long backlog could never read. Each of these commands may give fewer than it was asked for.
const maxDeliveryBytes = 8 << 20

// deliveryRoom is what is left of that.
type deliveryRoom int

func (room *deliveryRoom) take(consumer *timeline.Row, fields timeline.Fields) {
	const framingBytes = 8
	*room -= deliveryRoom(timeline.DeliveryBytes(consumer.Group, consumer.Consumer) + len(fields) + framingBytes*fields.Len())
}

// deliver gives a group's next entries. If it gives none, it writes nothing.
func (r *read) deliver(c *Call, key []byte, v timeline.View, s timeline.Span, group *timeline.Row, room *deliveryRoom) {
	now := c.stamp(key)
	pending := timeline.Row{Kind: timeline.Pending, Group: r.group, Consumer: r.consumer, SeenMs: now, Count: 1}
	ids := make([]timeline.ID, 0, 16)
	if s.Len() > 0 && *room > 0 {
		start, progress := len(c.Out.Buf), v.Progress()
		for it := range v.Range(s.From, s.To) {
			id := timeline.EntryID(it.Name)
			ids = append(ids, id)
			progress.Advance(group, id)
			writeEntry(c.Out, id, it.Value)
			if room.take(&pending, it.Value); *room <= 0 {
				break
			}
		}
		c.Out.InsertArray(start, len(ids))
	}
	edit := timeline.Open(c.Tx, key)
	defer edit.Done()
	if len(ids) == 0 || r.noAck {
		c.greet(edit, key, r.group, r.consumer, len(ids) > 0)
	} else {
		activate(edit, r.group, r.consumer, now)
		for _, pending.ID = range ids {
			edit.Deliver(&pending)
		}
	}
	if len(ids) > 0 {
		edit.Set(group)
	}
}

// redeliver gives a consumer its pending entries again. An empty answer means that it has none, so each key gives at least one.
func (r *read) redeliver(c *Call, key []byte, v timeline.View, s timeline.Span, room *deliveryRoom) {
	var given []timeline.Row
	start, n := len(c.Out.Buf), 0
	for pending := range v.Pendings(s) {
		entry := timeline.Row{ID: pending.ID}
		if n++; v.Find(&entry) {
			writeEntry(c.Out, entry.ID, entry.Fields)
			pending.SeenMs, pending.Count = c.stamp(key), oneMore(pending.Count)
			given = append(given, pending)
		} else {
			c.Out.Array(2)
			writeID(c.Out, entry.ID)
			c.Out.NullArray()
		}
		if room.take(&pending, entry.Fields); *room <= 0 {
			break
		}
	}
	c.Out.InsertArray(start, n)
	edit := timeline.Open(c.Tx, key)
	c.greet(edit, key, r.group, r.consumer, false)
	for i := range given {
		edit.Set(&given[i])
	}
	edit.Done()
}
