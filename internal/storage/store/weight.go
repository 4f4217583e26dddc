package store

import (
	"iter"

	"example.com/baton/internal/storage/record"
)

// A store's Growth does not say whether a write has added anything: until its undo is released, even a delete takes
// memory. So what lasts is found by weighing the write's keys before and after.

// weight is about what a value takes.
type weight struct {
	items, bytes int
	overhead     int // of its key, and of each item
	drift        int // if bytes comes from a sample, its large.encodedBytes, and else 0
}

func weightOf(v Value) weight {
	const itemBytes = 16 // the least that each takes besides its own
	if !v.Exists() {
		return weight{}
	}
	w := weight{items: 1, bytes: v.AboutBytes(), overhead: len(v.entry.key())}
	if v.Type() != record.String {
		w.items = v.Len()
	}
	each := itemBytes
	if v.isLarge() {
		each, w.drift = max(each, largeBytes(v.Type(), 1, 2)), min(v.entry.large().encodedBytes, 0)
	}
	w.overhead += w.items * each
	return w
}

// since compares no two samples, which could differ by anything.
func (w weight) since(was weight) int {
	gain := w.overhead - was.overhead
	switch {
	case w.drift != 0 && w.items < was.items: // they may have gone uncounted, or been larger than the average
		lost := (was.items - w.items) * (was.bytes / was.items)
		if was.drift != 0 {
			lost = max(lost, was.drift-w.drift)
		}
		return gain - lost
	case w.drift != 0 && was.drift != 0:
		return gain + w.drift - was.drift
	}
	return gain + w.bytes - was.bytes
}

// Weigh comes before a write. The result tells about how much memory the keys have gained since, or if negative lost.
func (tx *Tx) Weigh(keys iter.Seq[[]byte]) (gain func() int64) {
	type weights struct{ value, deadlines weight }
	weigh := func(key []byte) (w weights) {
		w.value = weightOf(tx.store.find(key).value())
		if d := tx.store.deadlines; d != nil {
			w.deadlines = weightOf(d.find(key).value())
		}
		return w
	}
	before := map[string]weights{}
	for key := range keys {
		before[string(key)] = weigh(key)
	}
	return func() (total int64) {
		for key, was := range before {
			is := weigh([]byte(key))
			total += int64(is.value.since(was.value) + is.deadlines.since(was.deadlines))
		}
		return total
	}
}

// WeighOwn is Weigh for those of the keys that are not guests.
func (tx *Tx) WeighOwn(keys iter.Seq[[]byte]) (gain func() int64) {
	return tx.Weigh(func(yield func([]byte) bool) {
		for key := range keys {
			if !tx.IsGuest(key) && !yield(key) {
				return
			}
		}
	})
}
