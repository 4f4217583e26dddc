package feed

import (
	"bytes"
	"errors"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// A consumer that does not accept Overwrite gets a Put of the whole string, which has to be recalled from the log. That reads
// every record between the consumer and the present. If it were done for each change of a hot bitmap, a consumer that once fell
// behind would fall further for ever. So a feed keeps the strings that it has recalled, and plays its changes on them, until it has caught up.

const (
	// recalledBytes bounds the strings that one connection keeps. Between batches they need room in a pool
	// of their own: a consumer may pause for ever, so no batch may wait for that memory.
	recalledBytes = 2 << 20
	// wholePutsBytes is the most for which each Overwrite of a transaction becomes a Put. Beyond it, only a string's last does.
	wholePutsBytes = 4 << 20
)

// rewrite is a plan to give one record in the ops that a feed accepts.
type rewrite struct {
	changes    []record.Change
	superseded map[int]bool    // the Overwrites that are given as a Touch, which changes nothing
	strings    map[string]bool // the keys of the Overwrites
	bytes      int             // of the result, or more than a record can have
	op         record.Op       // that makes it necessary, or 0
}

// needsRecall reports whether a feed can be given a change neither as it is nor by substitute.
func (f *feed) needsRecall(c *record.Change) bool {
	return !f.takes(c) && substitute(c) == nil && f.wants(c)
}

func (w *rewrite) plan(f *feed, r record.Record) {
	*w = rewrite{changes: w.changes[:0], bytes: len(r)}
	if r.Kind() != record.KindChanges || r.Seq() <= f.seq {
		return
	}
	for body := r.Body(); len(body) > 0; {
		var c record.Change
		body, _ = c.Cut(body)
		if w.changes = append(w.changes, c); !f.needsRecall(&c) {
			continue
		}
		if w.op = c.Op; c.Op != record.Overwrite {
			w.bytes = record.MaxBytes + 1
			return
		}
		if w.strings == nil {
			w.strings = map[string]bool{}
		}
		w.strings[string(c.Key)], w.bytes = true, w.bytes+lengthAfter(&c)
	}
	if w.op == 0 || w.bytes <= wholePutsBytes {
		return
	}
	w.superseded = map[int]bool{}
	latest := map[string]int{}
	for i := range w.changes {
		if c := &w.changes[i]; f.needsRecall(c) {
			if earlier, ok := latest[string(c.Key)]; ok {
				w.superseded[earlier], w.bytes = true, w.bytes-lengthAfter(&w.changes[earlier])
			}
			latest[string(c.Key)] = i
		} else if c.Op == record.Rename { // which takes the value that the sink has by then
			delete(latest, string(c.Value))
		}
	}
}

// oldKey returns a copy of the old name, if the plan has stopped at a Rename.
func (w *rewrite) oldKey() []byte {
	if w.op != record.Rename {
		return nil
	}
	return bytes.Clone(w.changes[len(w.changes)-1].Value)
}

func lengthAfter(overwrite *record.Change) int {
	o, _ := record.ParseOverwriting(overwrite.Value)
	return o.Length()
}

// recall adds records from the start of an extent to the batch, in the ops that the feed accepts. It may block.
func (r *reader) recall(f *feed, b *batch, e *partition.Extent) {
	var w rewrite
	var err error
	made := partition.Extent{First: e.First, Last: e.First - 1, Branch: e.Branch}
	room := b.limit - b.size()
	rest, late := e.Run, func() bool { return b.thread.Age() >= searchTime }
	for len(rest) > 0 {
		var old record.Record
		old, rest = rest.Cut()
		w.plan(f, old)
		if room -= w.bytes + len(w.changes)*encodedBytes; len(made.Run) > 0 && (room < 0 || b.overdue()) {
			break
		}
		switch {
		case w.bytes > record.MaxBytes:
			err = partition.ErrForgotten
		case room < 0 && b.starves(f, 2*w.bytes):
			return
		default:
			made.Run, err = r.appendRewritten(made.Run, f, old, rest, &w, partition.Recall{Index: made.Last + 1, Disk: r.disk, Step: b.thread.Step, Stop: late, Patience: keysPatience})
		}
		if err != nil {
			break
		}
		if made.Last++; r.recalledBytes > recalledBytes {
			r.forget(f)
		}
	}
	if f.ended = f.Check(); err != nil && f.ended == "" {
		_, _, f.ended = f.Read(f.next, 0) // the record itself may have been trimmed meanwhile
	}
	switch {
	case f.ended != "":
	case len(made.Run) > 0: // an error comes again, with the record that has it first
		b.changes(f, &made)
	case errors.Is(err, partition.ErrForgotten):
		if first, _ := e.Run.Cut(); !r.stopsAtForeignKey(f, first.Body()) {
			f.ended, r.impasses[f.partition] = partition.Unsupported, impasse{seq: f.seq, op: w.op, oldKey: w.oldKey()}
		}
	case errors.Is(err, partition.ErrStopped):
		b.read++ // so that the batch counts as overdue
		r.searchApart(f, &w, rest)
	case errors.Is(err, partition.ErrFetching):
		f.awaitsHistory = true
	default:
		f.ended = partition.ReadFailed
	}
	if err != nil || f.next != made.Last+1 || !r.recalled.Try(r.recalledBytes) {
		r.forget(f)
	}
}

// appendRewritten carries out a plan, and brings the feed's strings up to date with the record.
func (r *reader) appendRewritten(run record.Run, f *feed, old record.Record, rest record.Run, w *rewrite, q partition.Recall) (_ record.Run, err error) {
	start := len(run)
	if w.op != 0 {
		if err = r.recallStrings(f, w, rest, &q); err != nil {
			return run, err
		}
		run = append(run, make([]byte, record.HeaderBytes)...)
	}
	for i, c := range w.changes {
		value, known := f.strings[string(c.Key)]
		switch recalls := f.needsRecall(&c); {
		case recalls && known:
			o, _ := record.ParseOverwriting(c.Value)
			value = r.keep(f, c.Key, o.Do(value))
		case recalls && !w.superseded[i]:
			return run[:start], partition.ErrForgotten
		case c.Op == record.Put && c.Type == record.String && w.strings[string(c.Key)]:
			r.keep(f, c.Key, append([]byte{}, c.Value...))
		case c.Op == record.Clear:
			r.forget(f)
		case known && c.Op != record.Touch:
			r.keep(f, c.Key, nil)
		}
		if w.superseded[i] {
			c.Op, c.Type, c.Value = record.Touch, record.None, nil
		} else if f.needsRecall(&c) {
			c.Op, c.Value = record.Put, value
		}
		if w.op != 0 {
			run = c.Append(run)
		}
	}
	if w.op == 0 {
		return append(run, old...), nil
	}
	if old.HasTie() {
		run = old.Tie().Append(run)
	}
	if made := record.Finish(run[start:], record.KindChanges, old.Seq(), old.TimeMs()); old.HasTie() {
		made.MarkTie()
	}
	return run, nil
}

// recallStrings learns what a record's strings were before it, unless the feed has them or the record itself shows them in time.
func (r *reader) recallStrings(f *feed, w *rewrite, rest record.Run, q *partition.Recall) error {
	if r.listKeys(f, w, rest, q); q.Needed == 0 {
		return nil
	}
	values, err := r.find(f, q)
	for key, value := range values {
		r.keep(f, []byte(key), value)
	}
	return err
}

// listKeys gives q those strings' keys.
func (r *reader) listKeys(f *feed, w *rewrite, rest record.Run, q *partition.Recall) {
	met := map[string]bool{}
	for i, c := range w.changes {
		if key := string(c.Key); w.strings[key] && !met[key] && c.Op != record.Touch && !w.superseded[i] {
			if _, known := f.strings[key]; !known && c.Op == record.Overwrite {
				q.Keys = append(q.Keys, key)
			}
			met[key] = true
		}
	}
	if q.Needed = len(q.Keys); q.Needed > 0 {
		q.Keys = appendUpcoming(q.Keys, f, w, rest, recalledBytes-r.recalledBytes-w.bytes)
	}
}

// appendUpcoming adds the strings that the next records will need, up to so many bytes. With a search for each record, a
// consumer of many bitmaps would be slower than their writers.
func appendUpcoming(keys []string, f *feed, w *rewrite, rest record.Run, room int) []string {
	met := map[string]bool{}
	for _, c := range w.changes {
		met[string(c.Key)] = true
	}
	for next := range rest.All() {
		for body := next.Body(); next.Kind() == record.KindChanges && len(body) > 0; {
			var c record.Change
			if body, _ = c.Cut(body); c.Op == record.Touch || met[string(c.Key)] {
				continue
			}
			met[string(c.Key)] = true
			if _, known := f.strings[string(c.Key)]; !known && c.Op == record.Overwrite && f.needsRecall(&c) {
				if room -= len(c.Key) + lengthAfter(&c); room < 0 {
					return keys
				}
				keys = append(keys, string(c.Key))
			}
		}
	}
	return keys
}

// keep notes what a string is now, or with nil that it is not known.
func (r *reader) keep(f *feed, key, value []byte) []byte {
	if old, ok := f.strings[string(key)]; ok {
		r.recalledBytes -= len(key) + len(old)
	} else if f.strings == nil {
		f.strings = map[string][]byte{}
	}
	if value == nil {
		delete(f.strings, string(key))
	} else {
		f.strings[string(key)], r.recalledBytes = value, r.recalledBytes+len(key)+len(value)
	}
	return value
}

// forget drops a feed's strings.
func (r *reader) forget(f *feed) {
	if f.strings == nil {
		return
	}
	for key, value := range f.strings {
		r.recalledBytes -= len(key) + len(value)
	}
	f.strings = nil
	r.recalled.Settle(min(r.recalledBytes, r.recalled.Bytes()))
}
