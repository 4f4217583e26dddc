package redisio

import (
	"errors"
	"maps"
	"slices"

	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

func words(text ...string) (args [][]byte) {
	for _, word := range text {
		args = append(args, []byte(word))
	}
	return args
}

// TooWide reports whether an entry with so many fields and values is more than Lua can give one command.
func TooWide(strings int) bool { return strings > 7900 }

// Step adds the command with the effect of one of a timeline's steps. It cannot set a consumer's times, nor move a group that exists.
func (w *Writer) Step(key []byte, step [][]byte) {
	add := func(name string, args ...[][]byte) { w.To.Add(name, slices.Concat(args...)...) }
	on, args := [][]byte{key}, step[1:]
	switch string(step[0]) {
	case timeline.StepEntry:
		add("XADD", on, args)
	case timeline.StepDelete:
		add("XDEL", on, args)
	case timeline.StepTrim:
		last, _ := timeline.ParseID(args[0], 0)
		if first, ok := last.Next(); ok {
			add("XTRIM", on, words("MINID", string(first.Append(nil))))
		} else {
			add("XTRIM", on, words("MAXLEN", "0"))
		}
	case timeline.StepHead:
		add("XSETID", on, args[:1], words("ENTRIESADDED"), args[1:2], words("MAXDELETEDID"), args[2:])
	case timeline.StepGroup:
		add("XGROUP", words("CREATE"), on, args[:2], words("ENTRIESREAD"), args[2:], words("MKSTREAM"))
	case timeline.StepDestroy:
		add("XGROUP", words("DESTROY"), on, args)
	case timeline.StepConsumer:
		add("XGROUP", words("CREATECONSUMER"), on, args[:2])
	case timeline.StepDismiss:
		add("XGROUP", words("DELCONSUMER"), on, args)
	case timeline.StepPending:
		add("XCLAIM", on, args[:1], args[2:3], words("0"), args[1:2], words("TIME"), args[3:4], words("RETRYCOUNT"), args[4:], words("FORCE", "JUSTID"))
	case timeline.StepAck:
		add("XACK", on, args)
	}
}

// putTimeline is Put. It holds the whole value, since what comes last in it decides what is to be written first.
func (w *Writer) putTimeline(key []byte, v Value, deadline int64) error {
	var items []rdb.Item
	bytes, portable, wide := 0, true, false
	err := v.Each(func(it rdb.Item) bool {
		items, bytes = append(items, it), bytes+len(it.Name)+len(it.Value)
		if r := it.Row(); r.Kind == timeline.Entry {
			wide = wide || w.Scripted && TooWide(r.Fields.Len())
			for s := range r.Fields.All() {
				portable = portable && rdb.Portable(s)
			}
		}
		return true
	})
	if err == nil && w.Scripted {
		limitCounts(items[countEntries(items):])
	}
	switch {
	case err != nil:
		w.abandon(key, nil, err)
	case wide && !portable && w.PortableOnly:
		return errors.New("only Valkey 9.1 and later can take this stream, " +
			"which has both an entry of thousands of fields and a string of 16,378 or 2,097,146 bytes: delete either entry")
	case wide, bytes <= partBytes && portable:
		w.restore(key, record.Timeline, items, false, deadline)
	default:
		rows := w.begin(key, record.Timeline)
		rows.buildTimeline(rows.name, items)
		rows.finish(deadline)
	}
	return err
}

// limitCounts lets no group have read more entries than were added, as Redis's XGROUP does. Since 8.10 it refuses such a payload.
func limitCounts(rows []rdb.Item) {
	head := slices.IndexFunc(rows, func(it rdb.Item) bool { return it.Row().Kind == timeline.Head })
	if head < 0 {
		return
	}
	added := rows[head].Row().Count
	for i, it := range rows {
		if r := it.Row(); r.Kind == timeline.Group && r.Count > added {
			r.Count = added
			rows[i] = rdb.RowItem(&r)
		}
	}
}

// buildTimeline writes row by row. No command makes an entry pending that has been deleted, so a stand-in is added for a while.
func (w *Writer) buildTimeline(key []byte, items []rdb.Item) {
	entries := items[:countEntries(items)]
	head, readers, standIns := timeline.Row{}, []timeline.Row(nil), map[timeline.ID]bool{}
	for _, it := range items[len(entries):] {
		switch r := it.Row(); r.Kind {
		case timeline.Head:
			head = r
		case timeline.Pending:
			if _, exists := slices.BinarySearchFunc(entries, r.ID, compareEntry); !exists {
				standIns[r.ID] = true
			}
			fallthrough
		case timeline.Group, timeline.Consumer:
			readers = append(readers, r)
		}
	}
	deleted := slices.SortedFunc(maps.Keys(standIns), timeline.ID.Compare)
	w.addEntries(key, entries, deleted)
	for _, r := range readers {
		w.Step(key, r.Step(false))
	}
	for _, id := range deleted {
		verb := timeline.StepDelete
		if len(entries) == 0 || compareEntry(entries[0], id) > 0 { // which must not raise the highest deleted id
			verb = timeline.StepTrim
		}
		w.Step(key, [][]byte{[]byte(verb), id.Append(nil)})
	}
	if head.Kind == timeline.Head { // the first piece of a snapshot may have none
		w.Step(key, head.Step(false))
	}
	for _, r := range readers { // Redis 8.8 has cut each group's count down to the entries that were added before the head
		if r.Kind == timeline.Group {
			w.To.Add("XGROUP", []byte("SETID"), key, r.Group, r.ID.Append(nil), []byte("ENTRIESREAD"), Number(r.Count))
		}
	}
}

func countEntries(items []rdb.Item) (n int) {
	for n < len(items) && timeline.Kind(items[n].Name[0]) == timeline.Entry {
		n++
	}
	return n
}

func compareEntry(it rdb.Item, id timeline.ID) int { return timeline.EntryID(it.Name).Compare(id) }

func (w *Writer) addEntries(key []byte, entries []rdb.Item, standIns []timeline.ID) {
	for len(entries)+len(standIns) > 0 {
		var entry timeline.Row
		if len(standIns) == 0 || len(entries) > 0 && compareEntry(entries[0], standIns[0]) < 0 {
			entry, entries = entries[0].Row(), entries[1:]
		} else {
			entry, standIns = timeline.Row{ID: standIns[0], Fields: timeline.AppendFields(nil, words("", ""))}, standIns[1:]
		}
		w.Step(key, entry.Step(false))
	}
}

// comparableRow leaves out what no command can give every server: times, and counts but for those of deliveries.
func comparableRow(it rdb.Item) (_ rdb.Item, counts bool) {
	r := it.Row()
	if r.Kind == timeline.Entry {
		return it, true
	}
	if r.MaxDeleted, r.SeenMs, r.ActiveMs = (timeline.ID{}), 0, 0; r.Kind != timeline.Pending {
		r.Count = 0
	}
	return rdb.RowItem(&r), r.Kind != timeline.Owned
}
