package store

import (
	"slices"

	"example.com/baton/internal/storage/record"
)

// Expiry keeps no queue. Instead the table, each region, each segment and each group of 64
// slots has a lower bound on its deadlines. A write that sets an earlier deadline
// lowers four numbers, and one that extends a deadline touches none. When the
// table's bound passes, a sweep descends to the groups whose bounds have passed,
// takes their due keys, and makes those bounds exact again.
type sweep struct {
	soonest int64  // the table's bound
	place   uint64 // how far the sweep has come
	next    int64  // a bound for the places before that
	// regions has the bounds of equal runs of places, once the table has had more segments than that.
	regions *[1 << regionDepth]int64
}

const (
	regionDepth  = 7
	regionPlaces = placeCount >> regionDepth
)

// sweepBudget bounds one call's search, in slots read. Passing over a segment counts for segmentCost.
const (
	sweepBudget = 32 << 10
	segmentCost = 8
)

func (w *sweep) note(deadline int64) {
	w.soonest, w.next = min(w.soonest, deadline), min(w.next, deadline)
}

func (w *sweep) noteInRegion(place uint32, deadline int64) {
	if w.regions != nil {
		bound := &w.regions[place/regionPlaces]
		*bound = min(*bound, deadline)
	}
}

// passOver moves past a run of places in which nothing is due, if the next is one, and reports whether it was.
func (w *sweep) passOver(t *table, now int64) bool {
	if w.regions == nil && t.depth > regionDepth {
		w.regions = new([1 << regionDepth]int64)
	}
	var bound int64
	if region := w.place / regionPlaces; w.regions != nil && w.place%regionPlaces == 0 && w.regions[region] > now {
		bound, w.place = w.regions[region], w.place+regionPlaces
	} else if g := t.segmentAt(w.place); g.soonest > now {
		w.boundRegions(g.end(w.place), g.soonest)
		bound, w.place = g.soonest, g.end(w.place)
	} else {
		return false
	}
	w.next = min(w.next, bound)
	if w.place == placeCount {
		w.soonest, w.place, w.next = w.next, 0, never
	}
	return true
}

// boundRegions takes the bound of the places up to end. A region's starts afresh as the sweep enters it, and is whole
// again when the sweep leaves.
func (w *sweep) boundRegions(end uint64, bound int64) {
	for place := w.place; w.regions != nil && place < end; place += regionPlaces - place%regionPlaces {
		if place%regionPlaces == 0 {
			w.regions[place/regionPlaces] = never
		}
		w.noteInRegion(uint32(place), bound)
	}
}

// NextDeadline returns a time before which ExpireDue has nothing to do, or 0 if no key or field has a deadline.
func (s *Store) NextDeadline() int64 {
	next := s.keys.nextDeadline()
	if s.deadlines != nil {
		if field := s.deadlines.keys.nextDeadline(); next == 0 || isDue(field, next) {
			return field
		}
	}
	return next
}

func (t *table) nextDeadline() int64 {
	if t.expiring == 0 {
		return 0
	}
	return t.sweep.soonest
}

// ExpireDue expires up to maxKeys keys that are due, and as many fields, and reports whether there may be more.
// It stops early once it has logged about a megabyte of either.
func (tx *Tx) ExpireDue(maxKeys int) (more bool) {
	more = tx.sweep(tx.store.keys, maxKeys, func(key []byte) int {
		if !tx.putsOff(tx.store, key) {
			tx.findKey(key)
		}
		return 1
	})
	d := tx.store.deadlines
	if d == nil {
		return more
	}
	defer func(patience int, leftDue bool) { tx.patience, tx.leftDue = patience, leftDue }(tx.patience, tx.leftDue)
	tx.patience = maxKeys
	return tx.sweep(d.keys, maxKeys, func(key []byte) int {
		if tx.putsOff(d, key) {
			return 1
		}
		before := tx.patience
		tx.find(key)
		if p := d.find(key); p.value().Exists() { // the bounds were set as if it would go
			p.segment.note(p.index, p.value().deadline)
		}
		return max(1, before-tx.patience)
	}) || more
}

// sweep passes the due keys of a table to expire, which says how many it counts for.
func (tx *Tx) sweep(t *table, maxKeys int, expire func(key []byte) int) (more bool) {
	const maxLogBytes = 1 << 20
	w, limit := &t.sweep, len(tx.buf)+maxLogBytes
	for budget := sweepBudget; isDue(t.nextDeadline(), tx.now); {
		if maxKeys <= 0 || budget <= 0 || len(tx.buf) >= limit {
			return true
		}
		if w.passOver(t, tx.now) {
			budget -= segmentCost
			continue
		}
		g := t.segmentAt(w.place)
		budget -= groupSlots
		var due [groupSlots]entry
		for _, e := range g.takeDue(due[:0:min(maxKeys, groupSlots)], tx.now) {
			maxKeys -= expire(e.key())
		}
	}
	return false
}

// takeDue fills due from the group with the soonest bound, and sets the bounds
// as they will be once the caller has removed those keys.
func (g *segment) takeDue(due []entry, now int64) []entry {
	group := slices.Index(g.groups[:], slices.Min(g.groups[:]))
	soonest := int64(never)
	for _, s := range g.slots()[group*groupSlots : min((group+1)*groupSlots, int(g.size))] {
		if isDue(s.deadline, now) && len(due) < cap(due) {
			due = append(due, s.entry())
		} else if s.deadline != 0 {
			soonest = min(soonest, s.deadline)
		}
	}
	g.groups[group] = soonest
	g.soonest = slices.Min(g.groups[:])
	return due
}

// expire removes the due key at p.
func (tx *Tx) expire(p position, key []byte) {
	v := p.value()
	tx.Expired++
	tx.passedMs = max(tx.passedMs, v.deadline)
	doomed := len(tx.buf) > record.MaxBytes // it cannot commit, so spare the copying
	if !doomed && v.Len() <= record.MaxExpireValueBytes && v.EncodedBytes() <= record.MaxExpireValueBytes {
		tx.logValue(record.Expire, key, v)
	} else {
		tx.log(&record.Change{Op: record.Expire, Key: key, Deadline: v.deadline})
	}
	tx.replace(p, key, Value{})
}

// KeepOnlyExpiries rescues a Tx whose changes do not fit in a record because it met many keys that were
// due: an expiry carries the key's value, so even a read can log too much. It undoes the Tx, expires as many
// of those keys as surely fit, and returns true. The caller must then commit, and run its command again.
// A Tx that fits is left alone, and one that is too large by its own writes stays too large.
// It does the same for a Tx that met more due fields than it had patience for.
func (tx *Tx) KeepOnlyExpiries() bool {
	return (len(tx.buf) > record.MaxBytes || tx.leftDue) && tx.keepOnlyExpiries()
}

func (tx *Tx) keepOnlyExpiries() bool {
	tx.finishEdit()
	tx.store.cache.forgetUncounted()
	var keys [][]byte
	changes, leftDue, long, held, met := tx.buf, tx.leftDue, tx.long, tx.Held, tx.met
	for rest := changes[tx.start:]; len(rest) > 0; {
		var c record.Change
		if rest, _ = c.Cut(rest); c.Op == record.Expire || c.Op == record.ExpireFields {
			keys = append(keys, c.Key)
		}
	}
	if fits := len(changes) <= record.MaxBytes/2; fits && len(keys) == tx.count {
		return true
	} else if keys == nil && !leftDue {
		return false
	}
	tx.Abort()
	tx.store.Begin(tx.now, slices.Clone(changes[:tx.start]))
	if tx.Held, tx.met = held, met; long {
		tx.TakeTime()
	}
	for _, key := range keys {
		if tx.find(key); len(tx.buf) > record.MaxBytes/2 {
			break
		}
	}
	if tx.count == 0 && !leftDue { // the Tx itself had made them due, so it is still too large
		tx.buf = changes
		return false
	}
	return true
}
