package store

import (
	"bytes"
	"fmt"
	"iter"
	"slices"
	"sort"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// Value is a view of what a key holds, valid until that key is next written. The
// zero Value is a missing key, and reads as an empty string or collection.
//
// Every collection's items have ranks from 0. A list's follow its order and a
// sorted set's follow score, then name. So a range by score or name is two rank
// lookups and a Range, and a uniformly random member is At(random rank).
type Value struct {
	entry    entry
	deadline int64
	mem      *memory // set only for callers, to hash the names that they look up
}

// Exists reports whether the key exists.
func (v Value) Exists() bool { return v.entry != 0 }

// Type is record.None for a missing key.
func (v Value) Type() record.Type {
	if !v.Exists() {
		return record.None
	}
	return v.entry.typ()
}

func (v Value) canBe(t record.Type) bool { return !v.Exists() || v.entry.typ() == t }

func (v Value) isLarge() bool { return v.Exists() && v.entry.isLarge() }

// Deadline is in Unix milliseconds, or 0 for none.
func (v Value) Deadline() int64 { return v.deadline }

// Bytes returns a string's value.
func (v Value) Bytes() []byte {
	if v.Type() != record.String {
		return nil
	}
	return v.entry.value()
}

// Packed reports whether a collection is small enough to be held in one piece.
func (v Value) Packed() bool { return v.Type() > record.String && !v.entry.isLarge() }

// run returns a packed collection's items, or nil for any other value.
func (v Value) run() []byte {
	if !v.Packed() {
		return nil
	}
	_, run := v.entry.packed()
	return run
}

// Len counts a collection's items or a string's bytes.
func (v Value) Len() int {
	switch {
	case v.isLarge():
		return v.entry.large().count
	case v.Packed():
		count, _ := v.entry.packed()
		return count
	}
	return len(v.Bytes())
}

// EncodedBytes is how much AppendTo appends. It takes constant time, except
// once for a list that lost a long run of elements.
func (v Value) EncodedBytes() int {
	if !v.isLarge() {
		return len(v.Bytes()) + len(v.run())
	}
	c := v.entry.large()
	if c.encodedBytes < 0 {
		c.encodedBytes = 0
		for it := range v.All() {
			c.encodedBytes += it.encodedBytes(v.Type())
		}
	}
	return c.encodedBytes
}

// AboutBytes is EncodedBytes in constant time. So it estimates a list whose size would have to be counted again.
func (v Value) AboutBytes() int {
	if !v.isLarge() || v.entry.large().encodedBytes >= 0 {
		return v.EncodedBytes()
	}
	const samples = 8
	bytes := 0
	for i := range samples {
		bytes += v.At((2*i + 1) * v.Len() / (2 * samples)).encodedBytes(v.Type())
	}
	return v.Len() * bytes / samples
}

// AppendTo appends the whole value, encoded as in a Put.
func (v Value) AppendTo(b []byte) []byte {
	if !v.isLarge() {
		return append(host.AppendLong(b, v.Bytes()), v.run()...)
	}
	return v.appendRange(slices.Grow(b, v.EncodedBytes()), 0, v.Len())
}

func (v Value) appendRange(b []byte, from, to int) []byte {
	t := v.Type()
	for it := range v.Range(from, to) {
		b = it.appendTo(b, t)
	}
	return b
}

// Get looks up a member of a hash, set or sorted set.
func (v Value) Get(name []byte) (value []byte, ok bool) {
	if v.isLarge() {
		return v.mem.member(v.entry, name)
	}
	value, from, to := findPacked(v.run(), name)
	return value, from < to
}

// Score returns the score of a sorted set's member.
func (v Value) Score(name []byte) (score float64, ok bool) { return scoreOf(v.Get(name)) }

func scoreOf(value []byte, ok bool) (float64, bool) {
	if !ok {
		return 0, false
	}
	return Item{Value: value}.Score(), true
}

// At returns the item of a rank below Len.
func (v Value) At(rank int) Item {
	for it := range v.Range(rank, rank+1) {
		return it
	}
	panic(fmt.Sprintf("store: rank %d in a collection of %d", rank, v.Len()))
}

// All yields every item by rising rank.
func (v Value) All() iter.Seq[Item] { return v.Range(0, maxRank) }

// Range yields the items with from <= rank < to, rising. Ranks outside the collection are ignored.
func (v Value) Range(from, to int) iter.Seq[Item] {
	return func(yield func(Item) bool) { v.walk(from, to, 1, yield) }
}

// Backward yields the same items as Range, last first.
func (v Value) Backward(from, to int) iter.Seq[Item] {
	return func(yield func(Item) bool) { v.walk(from, to, -1, yield) }
}

const maxRank = 1 << 32

func (v Value) walk(from, to, direction int, yield func(Item) bool) {
	from, to = max(from, 0), min(to, v.Len())
	switch t := v.Type(); {
	case from >= to || t == record.String:
	case v.isLarge():
		walkLarge(v.entry, from, to, direction, yield)
	case direction > 0:
		for run := skipItems(v.run(), t, from); from < to; from++ {
			var it Item
			if it, run = cutItem(run, t); !yield(it) {
				return
			}
		}
	default:
		var offsets [maxPackedItems]uint16
		run := v.run()
		for i, rest := 0, run; i < to; i++ {
			offsets[i] = uint16(len(run) - len(rest))
			_, rest = cutItem(rest, t)
		}
		for _, offset := range slices.Backward(offsets[from:to]) {
			if it, _ := cutItem(run[offset:], t); !yield(it) {
				return
			}
		}
	}
}

func walkLarge(e entry, from, to, direction int, yield func(Item) bool) {
	var p path
	first := from
	if direction < 0 {
		first = to - 1
	}
	p.seekRank(e.ranked(), first, e.large().count)
	// Items lie anywhere in memory. Reading a batch of headers lets their cache misses overlap.
	var batch [16]Item
	for left := to - from; left > 0; {
		items := batch[:min(left, len(batch))]
		for i := range items {
			items[i] = p.entry().item()
			if left--; left > 0 {
				p.step(direction)
			}
		}
		for _, it := range items {
			if !yield(it) {
				return
			}
		}
	}
}

// Rank returns the rank of a sorted set's member.
func (v Value) Rank(name []byte) (rank int, ok bool) {
	score, ok := v.Score(name)
	if !ok {
		return 0, false
	}
	return v.countBelow(scoreOrder(score), name, false), true
}

// CountBelowScore counts a sorted set's members whose score is below score, or equal if orEqual.
func (v Value) CountBelowScore(score float64, orEqual bool) int {
	order := scoreOrder(score)
	if orEqual {
		order++
	}
	return v.countBelow(order, nil, false)
}

// CountBelowName is CountBelowScore for names. It is exact if the names rise with the ranks, as they
// do when all scores are the same. For any other order Redis defines no answer.
func (v Value) CountBelowName(name []byte, orEqual bool) int {
	isBelow := func(it Item) bool {
		c := bytes.Compare(it.Name, name)
		return c < 0 || c == 0 && orEqual
	}
	switch {
	case !v.Exists():
		return 0
	case !v.isLarge():
		rank, _ := findPackedPlace(v.run(), isBelow)
		return rank
	}
	if order := scoreOrder(v.At(0).Score()); order == scoreOrder(v.At(v.Len()-1).Score()) {
		return v.countBelow(order, name, orEqual)
	}
	return sort.Search(v.Len(), func(rank int) bool { return !isBelow(v.At(rank)) })
}

func (v Value) countBelow(order uint64, name []byte, orEqual bool) int {
	if v.isLarge() {
		var p path
		if p.seek(v.entry.ranked(), order, name) && orEqual {
			return p.rank() + 1
		}
		return p.rank()
	}
	rank, _ := findPackedPlace(v.run(), func(it Item) bool {
		if o := scoreOrder(it.Score()); o != order {
			return o < order
		}
		c := bytes.Compare(it.Name, name)
		return c < 0 || c == 0 && orEqual
	})
	return rank
}

// Scan visits about count members of a hash, set or sorted set from cursor, or
// all of a packed one. A scan starts and ends at cursor 0, and visits each
// member that exists throughout. Cursors are below 2^48.
func (v Value) Scan(cursor uint64, count int, visit func(Item)) (next uint64) {
	if !v.isLarge() {
		for it := range v.All() {
			visit(it)
		}
		return 0
	}
	var p path
	c := v.entry.large()
	p.seek(&c.names, cursor, nil)
	rank := p.rank()
	p.seekRank(&c.names, rank, c.count) // seek may stop past the end of a leaf
	for ; rank < c.count; rank++ {
		order := p.order()
		visit(p.entry().item())
		if rank+1 == c.count {
			break
		}
		p.step(1)
		if count--; count <= 0 && p.order() != order {
			return p.order()
		}
	}
	return 0
}
