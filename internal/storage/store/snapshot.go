package store

import "example.com/baton/internal/storage/record"

const (
	// maxPieceBytes bounds each change of a large collection, give or take one item.
	maxPieceBytes = 64 << 10
	// snapshotBudget bounds the keys and items that one call of Next handles.
	snapshotBudget = 2048
)

// Snapshot reads out the exact state at its start while the store goes on changing.
//
// It walks the table in order of place. The first write to a key that it has not
// yet reached saves a reference to the old entry in a second table, or a marker
// if there was none. The walk takes such a key from there instead. An entry that
// is referenced is never changed, so a large collection that is written meanwhile
// copies only the nodes on the way to the change. Clear needs nothing: it starts a
// new table, and the snapshot keeps the old one.
type Snapshot struct {
	store  *Store
	keys   *table
	before *table     // the keys ahead of place that have changed, as they were
	only   changedSet // the keys to give, or nil for all
	place  uint64     // the keys before this are out or in the queue
	freed  uint64     // and those before this have left a table that was cleared (pinned.go)
	batch  int        // how many of them the walk takes at once

	// These are about what before holds, what the queue did when it was filled, and all that the store had (pinned.go).
	pinnedBytes, queuedBytes, bytesAtStart int64
	early                                  early

	queue []Value // counted references, taken from the end
	rank  int     // how many items of the queue's last value are out
	shed  int     // how many of those it no longer has (pinned.go)

	deadlines *Snapshot // of the store of fields' deadlines, if there was one
}

// Snapshot starts a snapshot. Call it between Txs, and close one before starting the next.
func (s *Store) Snapshot() *Snapshot {
	if s.snapshot != nil {
		panic("store: a snapshot is already open")
	}
	s.keys.refs++
	s.snapshot = &Snapshot{store: s, keys: s.keys, before: newTable(&s.memory), batch: batch(s.Len(), s.entryBytes), bytesAtStart: s.Bytes()}
	if s.deadlines != nil {
		s.snapshot.deadlines = s.deadlines.Snapshot()
	}
	return s.snapshot
}

// preserve comes before each change to the key at p.
func (sn *Snapshot) preserve(p position, key []byte) {
	if sn.keys != sn.store.keys || uint64(p.hash.place()) < sn.place || !sn.wants(p.hash) || sn.gaveEarly(p.hash) {
		return
	}
	saved := sn.before.find(p.hash, key)
	if saved.value().Exists() {
		return
	}
	v := p.value()
	if v.Exists() {
		v.entry.retain()
	} else {
		v.entry = sn.store.newEntry(record.None, key, nil)
	}
	sn.notePinned(v, 1)
	sn.before.swap(saved, v)
}

// Next appends whole changes to buf until it has added maxBytes, which the last
// may overshoot, or has done a fraction of a millisecond's work. Each key is a
// Put, which for a large collection is followed by Patches. After the last key, TouchFields give the fields' deadlines.
// Call it between Txs.
func (sn *Snapshot) Next(buf []byte, maxBytes int) (out []byte, done bool) {
	if sn.isDone() && sn.deadlines != nil {
		return sn.nextDeadlines(buf, maxBytes)
	}
	sn.shedCleared()
	start := len(buf)
	for budget := snapshotBudget; budget > 0 && len(buf)-start < max(maxBytes, 1) && !sn.isDone(); {
		if len(sn.queue) == 0 {
			budget -= sn.refill()
			continue
		}
		last := len(sn.queue) - 1
		v, from := sn.queue[last], sn.rank
		if v.isLarge() {
			buf, sn.rank = appendPiece(buf, v, sn.shed, from, from+budget, min(maxPieceBytes, maxBytes-(len(buf)-start)))
			if budget -= sn.rank - from; sn.rank-sn.shed < v.Len() {
				sn.shedGiven(&sn.queue[last])
				continue
			}
		} else {
			buf = appendWhole(buf, record.Put, v.entry.key(), v)
		}
		sn.store.release(v.entry)
		if sn.queue, sn.rank, sn.shed = sn.queue[:last], 0, 0; last == 0 {
			sn.queuedBytes = 0
		}
		budget--
	}
	return buf, sn.isDone() && sn.deadlines == nil
}

func (sn *Snapshot) isDone() bool { return sn.place == placeCount && len(sn.queue) == 0 }

// advance queues the keys of at most one segment of each table, and returns the cost.
func (sn *Snapshot) advance() (cost int) {
	from := sn.place
	sn.place = min(sn.keys.rangeEnd(from, sn.batch), sn.before.rangeEnd(from, sn.batch))
	return segmentCost + sn.take(sn.only, from, sn.place)
}

// take fills the queue with the keys between two places that have changed, or are in a set. It returns how many had changed.
func (sn *Snapshot) take(set changedSet, from, to uint64) int {
	sn.keys.eachOf(set, from, to, func(h keyHash, v Value) {
		if sn.wants(h) && !sn.gaveEarly(h) && (sn.before.count == 0 || !sn.before.find(h, v.entry.key()).value().Exists()) {
			v.entry.prefetch()
			v.entry.retain()
			sn.queue = append(sn.queue, v)
		}
	})
	scatter(sn.queue)
	type hashed struct {
		hash keyHash
		key  []byte
	}
	var changed []hashed
	sn.before.each(from, to, func(h keyHash, v Value) { changed = append(changed, hashed{h, v.entry.key()}) })
	for _, c := range changed {
		v := sn.before.swap(sn.before.find(c.hash, c.key), Value{})
		if sn.notePinned(v, -1); v.Type() == record.None || !sn.wants(c.hash) {
			sn.store.release(v.entry)
		} else {
			sn.queue = append(sn.queue, v)
		}
	}
	for _, v := range sn.queue {
		v.mem = &sn.store.memory
		sn.queuedBytes += int64(v.memoryBytes())
	}
	return len(changed)
}

// scatter shuffles a segment's keys, always in the same way. In the order of their slots they would
// all crowd one end of the segment that loads them, and each would probe past hundreds of the others.
func scatter(keys []Value) {
	for i := range keys {
		j := uint64(uint32(i)*0x9e3779b9) * uint64(i+1) >> 32
		keys[i], keys[j] = keys[j], keys[i]
	}
}

// appendPiece appends one change with a large collection's items from a rank on,
// at least one and about maxBytes of them, and returns the rank after the last. Ranks include the items that v has shed.
func appendPiece(b []byte, v Value, shed, from, maxTo, maxBytes int) (out []byte, to int) {
	to, runBytes := from, 0
	for it := range v.Range(from-shed, maxTo-shed) {
		if to, runBytes = to+1, runBytes+it.encodedBytes(v.Type()); runBytes >= maxBytes {
			break
		}
	}
	c := record.Change{Op: record.Patch, Type: v.Type(), Key: v.entry.key()}
	if from == 0 {
		c.Op, c.Deadline = record.Put, v.deadline
	}
	if c.Op == record.Patch && c.Type == record.List {
		b = appendSpliceHead(b, c.Key, from, 0, runBytes)
	} else {
		b = appendChangeHead(b, &c, runBytes)
	}
	return v.appendRange(b, from-shed, to-shed), to
}

// Close ends the snapshot, finished or not. Closing it again does nothing.
func (sn *Snapshot) Close() {
	s := sn.store
	if s == nil {
		return
	}
	for _, v := range sn.queue {
		s.release(v.entry)
	}
	if sn.deadlines != nil {
		sn.deadlines.Close()
	}
	s.releaseTable(sn.keys)
	s.releaseTable(sn.before)
	*sn, s.snapshot = Snapshot{}, nil
	s.reclaim(reclaimBytes)
	s.abandonIfUnused()
}

// SnapshotBytes is about the size of a snapshot, which has none of the tables and trees. An entry's header is larger
// than the lengths that stand for it there, but has no deadline.
func (s *Store) SnapshotBytes() int64 {
	const deadlineBytes = 6
	bytes := s.entryBytes + deadlineBytes*int64(s.Expiring())
	if s.deadlines != nil {
		bytes += s.deadlines.SnapshotBytes()
	}
	return bytes
}
