package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"

	"example.com/baton/internal/storage/record"
)

const scoreBytes = 8

// Item is a member of a collection. A list's element is a Name with no Value.
type Item struct{ Name, Value []byte }

// Score decodes the value of a sorted set's member.
func (it Item) Score() float64 { return math.Float64frombits(binary.LittleEndian.Uint64(it.Value)) }

// compare orders the members of a sorted set.
func (it Item) compare(other Item) int {
	if c := cmp.Compare(it.Score(), other.Score()); c != 0 {
		return c
	}
	return bytes.Compare(it.Name, other.Name)
}

func (it Item) appendTo(b []byte, t record.Type) []byte {
	if t == record.List {
		return record.AppendElement(b, it.Name)
	}
	return record.AppendMember(b, record.Member{Name: it.Name, Value: it.Value})
}

func (it Item) encodedBytes(t record.Type) int {
	n := uvarintBytes(len(it.Name)) + len(it.Name)
	if t != record.List {
		n += uvarintBytes(len(it.Value)+1) + len(it.Value)
	}
	return n
}

func uvarintBytes(n int) int { return (bits.Len(uint(n|1)) + 6) / 7 }

// cutItem splits off the first item of a run that has passed checkItems.
func cutItem(run []byte, t record.Type) (it Item, rest []byte) {
	n, at := lengthAt(run, 0)
	end := at + n
	if it.Name = run[at:end:end]; t != record.List {
		n, at = lengthAt(run, end)
		end = at + n - 1
		it.Value = run[at:end:end]
	}
	return it, run[end:]
}

// lengthAt decodes a uvarint that is known to be good, and returns the offset after it.
func lengthAt(run []byte, at int) (n, next int) {
	for shift := 0; ; shift += 7 {
		b := run[at]
		if n, at = n|int(b&0x7f)<<(shift&63), at+1; b < 0x80 {
			return n, at
		}
	}
}

// skipItems returns what follows the first n items of a run.
func skipItems(run []byte, t record.Type, n int) []byte {
	for range n {
		_, run = cutItem(run, t)
	}
	return run
}

// checkItems counts a run of items from outside the process. Only a patch may hold removals.
func checkItems(run []byte, t record.Type, isPatch bool) (count int, err error) {
	for ; len(run) > 0; count++ {
		var m record.Member
		if t == record.List {
			m.Name, run, err = record.CutElement(run)
		} else {
			m, run, err = record.CutMember(run)
		}
		if err != nil {
			return 0, err
		}
		if len(m.Name) > MaxValueBytes || m.Removed && !isPatch || !m.Removed && !isValidValue(t, m.Value) {
			return 0, record.ErrMalformed
		}
	}
	return count, nil
}

func isValidValue(t record.Type, value []byte) bool {
	switch t {
	case record.Set:
		return len(value) == 0
	case record.SortedSet:
		return len(value) == scoreBytes && !math.IsNaN(Item{Value: value}.Score())
	default:
		return len(value) <= MaxValueBytes
	}
}
