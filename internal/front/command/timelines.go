package command

import (
	"bytes"
	"math"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

// The commands on timelines, which Redis calls streams. This file has their table and what they share.

func timelineCommands() group {
	const (
		trimming = "MAXLEN | MINID [= | ~] threshold [LIMIT count]"
		reading  = " [COUNT count] [BLOCK milliseconds]"
		sources  = " STREAMS key [key ...] id [id ...]"
	)
	return group{"stream", "Redis streams", []*Spec{
		removes("XACK key group id [id ...]", -4, xack, "Acknowledges a group's pending entries.").sized(byIDs),
		grows("XADD key [NOMKSTREAM] ["+trimming+"] * | id field value [field value ...]", -5, xadd, "Adds an entry, and returns its id."),
		trims("XAUTOCLAIM key group consumer min-idle-time start [COUNT count] [JUSTID]", -6, xautoClaim, "Takes over the next few pending entries that are idle.").sized(byAutoClaim),
		trims("XCLAIM key group consumer min-idle-time id [id ...] [IDLE milliseconds] [TIME unix-milliseconds] [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]", -6, xclaim, "Takes over pending entries.").sized(byClaims),
		removes("XDEL key id [id ...]", -3, xdel, "Removes entries.").sized(byIDs),
		container("XGROUP", "Manages groups of consumers.",
			grows("CREATE key group id | $ [MKSTREAM] [ENTRIESREAD count]", -5, xgroupCreate, "Creates a group.").keysAt(2, 2, 1),
			grows("CREATECONSUMER key group consumer", 5, xgroupCreateConsumer, "Adds a consumer.").keysAt(2, 2, 1),
			removes("DELCONSUMER key group consumer", 5, xgroupDelConsumer, "Removes a consumer, and forgets its pending entries.").keysAt(2, 2, 1).sized(byOwned),
			removes("DESTROY key group", 4, xgroupDestroy, "Removes a group.").keysAt(2, 2, 1),
			trims("SETID key group id | $ [ENTRIESREAD count]", -5, xgroupSetID, "Moves a group to another place.").keysAt(2, 2, 1),
		),
		container("XINFO", "Describes a stream.",
			reads("CONSUMERS key group", 4, xinfoConsumers, "Describes a group's consumers.").keysAt(2, 2, 1).sized(byReaders),
			reads("GROUPS key", 3, xinfoGroups, "Describes the groups.").keysAt(2, 2, 1).sized(byReaders),
			reads("STREAM key [FULL [COUNT count]]", -3, xinfoStream, "Describes the stream, or gives all that it has.").keysAt(2, 2, 1).sized(byDescription),
		),
		reads("XLEN key", 2, xlen, "Counts the entries."),
		reads("XPENDING key group [[IDLE min-idle-time] start end count [consumer]]", -3, xpending, "Counts or lists a group's pending entries.").sized(byPending),
		reads("XRANGE key start end [COUNT count]", -4, forwards.list, "Returns a range of entries.").sized(forwards.size),
		reads("XREAD"+reading+sources, -4, xread, "Returns the entries after some ids, and may wait for them.").keysFound(readKeys).sized(byUnread).mayBlock(readWaits, readPop),
		removes("XREADGROUP GROUP group consumer"+reading+" [NOACK]"+sources, -7, xread, "Gives a consumer new entries, and may wait for them, or its pending ones again.").keysFound(readKeys).sized(byUnread).mayBlock(readWaits, readPop),
		reads("XREVRANGE key end start [COUNT count]", -4, backwards.list, "Returns a range of entries, last first.").sized(backwards.size),
		trims("XSETID key id [ENTRIESADDED count] [MAXDELETEDID id]", -3, xsetID, "Sets the last id."),
		removes("XTRIM key "+trimming, -4, xtrim, "Removes the oldest entries."),
	}}
}

const (
	errInvalidID = "ERR Invalid stream ID specified as stream command argument"
	errLongName  = "ERR the name of a group or consumer is at most 1 KiB"
)

// timeline returns key's, which is empty if it is missing, or false after writing an error.
func (c *Call) timeline(key []byte) (timeline.View, bool) {
	v, ok := c.lookup(key, record.Timeline)
	return timeline.View{Value: v}, ok
}

// anyTimeline is for sizes, which take a key of another type for a missing one.
func (c *Call) anyTimeline(key []byte) timeline.View {
	v, _ := c.Tx.GetAs(key, record.Timeline)
	return timeline.View{Value: v}
}

// check writes an error, if there is one.
func (c *Call) check(errText string) bool { return errText == "" || c.fail(errText) }

func (c *Call) entryID(arg []byte) (timeline.ID, bool) {
	id, ok := timeline.ParseID(arg, 0)
	return id, ok || c.fail(errInvalidID)
}

// entryIDs appends to ids.
func (c *Call) entryIDs(ids []timeline.ID, args [][]byte) ([]timeline.ID, bool) {
	for _, arg := range args {
		id, ok := c.entryID(arg)
		if !ok {
			return nil, false
		}
		ids = append(ids, id)
	}
	return ids, true
}

// parseEdge reads an id, or "-" or "+" for the lowest or highest.
func parseEdge(arg []byte, seq uint64) (timeline.ID, bool) {
	switch string(arg) {
	case "-":
		return timeline.ID{}, true
	case "+":
		return timeline.MaxID, true
	}
	return timeline.ParseID(arg, seq)
}

// parseBound reads the first or last id of a range. With "(" it is the one beside that.
func parseBound(arg []byte, last bool) (id timeline.ID, errText string) {
	seq, beside, which := uint64(0), timeline.ID.Next, "start"
	if last {
		seq, beside, which = math.MaxUint64, timeline.ID.Previous, "end"
	}
	parse := parseEdge
	arg, exclusive := bytes.CutPrefix(arg, []byte("("))
	if exclusive {
		parse = timeline.ParseID
	}
	id, ok := parse(arg, seq)
	if !ok {
		return id, errInvalidID
	}
	if exclusive {
		if id, ok = beside(id); !ok {
			return id, "ERR invalid " + which + " ID for the interval"
		}
	}
	return id, ""
}

func parseBounds(start, end []byte) (first, last timeline.ID, errText string) {
	if first, errText = parseBound(start, false); errText == "" {
		last, errText = parseBound(end, true)
	}
	return first, last, errText
}

func writeID(w *resp.Writer, id timeline.ID) {
	var room [41]byte
	text := id.Append(room[:0])
	w.BeginBulk(len(text)) // Bulk would put the text on the heap
	w.Buf = append(append(w.Buf, text...), '\r', '\n')
}

func writeEntry(w *resp.Writer, id timeline.ID, fields timeline.Fields) {
	w.Array(2)
	writeID(w, id)
	w.Array(fields.Len())
	for s := range fields.All() {
		w.Bulk(s)
	}
}

func writeEntries(w *resp.Writer, v timeline.View, s timeline.Span, reverse bool) {
	w.Array(s.Len())
	for it := range ranked(v.Value, s.From, s.To, reverse) {
		writeEntry(w, timeline.EntryID(it.Name), it.Value)
	}
}

// rowCost is the size of setting or removing a pending entry, which is two rows and a search for each.
const rowCost = 6

// byIDs is for commands that remove something for each argument.
func byIDs(c *Call) int { return len(c.Args) * rowCost }

// oneMore is for counts that a client can set to anything.
func oneMore(n int64) int64 { return min(n, math.MaxInt64-1) + 1 }
