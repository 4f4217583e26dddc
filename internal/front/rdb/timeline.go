package rdb

import (
	"strconv"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

// A timeline's items are its rows, with times of day. Redis stores one as:
//
//	| blocks: each the id that its entries count from, and a listpack | length | last id | first id, highest deleted, entries added (2) |
//	| groups: each its name, last id, entries read (2), pending entries, and consumers with the ids of theirs |
//
// There are five editions, each of which added to the last. Baton writes the third, which has consumers' active times.
// The fourth added the ids by which Redis drops a producer's repeats, and the fifth pending entries with no consumer.

// An entry's flags, in a block.
const entryDeleted, entryHasBlocksFields = 1, 2

const timeBytes = 8

// RowItem returns a row as an item.
func RowItem(r *timeline.Row) Item { return Item{Name: r.AppendName(nil), Value: r.Value(nil)} }

// Row undoes RowItem.
func (it Item) Row() timeline.Row { return timeline.Parse(it.Name, it.Value) }

// timelineReader lets through only rows that commands could have made.
type timelineReader struct {
	*decoder
	edition int
	last    timeline.ID // of the entries so far
	entries int64
}

func timelineLayout(edition int) layout {
	return layout{typ: record.Timeline, read: func(d *decoder) { (&timelineReader{decoder: d, edition: edition}).read() }}
}

func (t *timelineReader) id() timeline.ID { return timeline.ID{Ms: t.length(), Seq: t.length()} }

func (t *timelineReader) rawID() timeline.ID { return timeline.ReadID(t.take(timeline.IDBytes)) }

// require checks nothing while strings are passed over.
func (t *timelineReader) require(holds bool, problem string) {
	if !holds && !t.skipping {
		t.damaged("a stream has %s", problem)
	}
}

func (t *timelineReader) emitRow(r *timeline.Row) {
	if !t.skipping {
		t.emit(RowItem(r))
	}
}

func (t *timelineReader) name() []byte {
	name := t.string()
	if len(name) > timeline.MaxNameBytes {
		t.giveUp("a stream whose group or consumer has a name of over 1 KiB")
	}
	return name
}

func (t *timelineReader) read() {
	for range t.counted {
		base, block := t.string(), t.stringUpTo(maxPackedBytes)
		if t.require(len(base) == timeline.IDBytes, "a malformed id"); !t.skipping && t.err == nil {
			t.readBlock(timeline.ReadID(base), block)
		}
	}
	length := int64(t.length())
	head := timeline.Row{Kind: timeline.Head, ID: t.id(), Count: length}
	if t.edition >= 2 {
		t.id() // the first
		head.MaxDeleted, head.Count = t.id(), max(int64(t.length()), length)
	}
	// Before Redis 5.0 was released, deleting an entry could leave the length too high.
	t.require((length == t.entries || t.edition == 1 && length > t.entries) && !head.ID.Before(t.last), "entries that do not match its length or last id")
	t.emitRow(&head)
	groups := map[string]bool{}
	for range t.counted {
		name := t.name()
		t.require(!groups[string(name)], "a group twice")
		groups[string(name)] = true
		t.readGroup(name)
	}
	if t.edition >= 4 {
		t.skipProducers()
	}
}

// readBlock reads: | live entries | deleted ones | fields | each field | 0 |, and for each entry
// | flags | its id, less the base: 2 | the values, or how many fields and each with its value | how many strings that was |
func (t *timelineReader) readBlock(base timeline.ID, block []byte) {
	in := &input{buf: block, digits: t.digits}
	var rest [][]byte
	listpack(in, func(s []byte) { rest = append(rest, s) })
	t.digits = in.digits
	strings := func(n int64) (taken [][]byte) {
		if n < 0 || n > int64(len(rest)) {
			in.damaged("count")
			return nil
		}
		taken, rest = rest[:n], rest[n:]
		return taken
	}
	number := func() (n int64) {
		for _, text := range strings(1) {
			var err error
			if n, err = strconv.ParseInt(string(text), 10, 64); err != nil {
				in.damaged("number")
			}
		}
		return n
	}
	strings(2)
	common := strings(number())
	var pairs [][]byte
	for strings(1); len(rest) > 0 && in.err == nil && t.err == nil && !t.skipping; strings(1) {
		flags, id := number(), timeline.ID{Ms: base.Ms + uint64(number()), Seq: base.Seq + uint64(number())}
		if pairs = pairs[:0]; flags&entryHasBlocksFields == 0 {
			pairs = append(pairs, strings(2*number())...)
		} else {
			for i, value := range strings(int64(len(common))) {
				pairs = append(pairs, common[i], value)
			}
		}
		if flags&entryDeleted == 0 && in.err == nil {
			t.emitEntry(id, pairs)
		}
	}
	t.require(in.err == nil && in.pos == len(in.buf), "a malformed block")
}

func (t *timelineReader) emitEntry(id timeline.ID, pairs [][]byte) {
	t.require(t.last.Before(id) && len(pairs) > 0, "an entry that is empty or out of order")
	t.last, t.entries = id, t.entries+1
	entry := timeline.Row{ID: id, Fields: timeline.AppendFields(nil, pairs)}
	if len(entry.Fields) > timeline.MaxEntryBytes {
		t.giveUp("a stream with an entry of over 16 MiB")
	}
	t.emitRow(&entry)
}

func (t *timelineReader) readGroup(name []byte) {
	group := timeline.Row{Kind: timeline.Group, Group: name, ID: t.id(), Count: timeline.None}
	if t.edition >= 2 {
		group.Count = max(int64(t.length()), timeline.None)
	}
	t.emitRow(&group)
	type delivery struct{ timeMs, count int64 }
	unowned := map[timeline.ID]delivery{}
	for range t.counted {
		if id, d := t.rawID(), (delivery{t.time(), max(int64(t.length()), 0)}); !t.skipping {
			unowned[id] = d
		}
	}
	consumers := map[string]bool{}
	for range t.counted {
		consumer := timeline.Row{Kind: timeline.Consumer, Group: name, Consumer: t.name(), SeenMs: t.time()}
		if consumer.ActiveMs = consumer.SeenMs; t.edition >= 3 {
			consumer.ActiveMs = max(t.signed(timeBytes), timeline.None)
		}
		t.require(!consumers[string(consumer.Consumer)], "a consumer twice")
		consumers[string(consumer.Consumer)] = true
		t.emitRow(&consumer)
		for range t.counted {
			id := t.rawID()
			d, listed := unowned[id]
			t.require(listed, "a consumer with an entry that is not pending")
			delete(unowned, id)
			pending := timeline.Row{Kind: timeline.Pending, Group: name, Consumer: consumer.Consumer, ID: id, SeenMs: d.timeMs, Count: d.count}
			index := pending.Index()
			t.emitRow(&pending)
			t.emitRow(&index)
		}
	}
	if t.edition >= 5 {
		for range t.counted {
			t.rawID()
			t.giveUp("a stream with pending entries that XNACK has released")
		}
	}
	t.require(len(unowned) == 0, "a pending entry with no consumer")
}

func (t *timelineReader) time() int64 { return max(t.signed(timeBytes), 0) }

func (t *timelineReader) skipProducers() {
	t.skipLengths(2)
	for range t.counted {
		t.string()
		for range t.counted {
			t.giveUp("a stream with IDMP's ids for dropping repeats")
			t.string()
			t.skipLengths(2)
		}
	}
	t.skipLengths(2)
}
