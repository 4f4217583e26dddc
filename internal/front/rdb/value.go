package rdb

import (
	"cmp"
	"fmt"
	"math"
	"strconv"

	"example.com/baton/internal/storage/record"
)

// Item is a string, one member of a collection, or a row of a timeline.
type Item struct {
	Name     []byte  // the string, element, member or field
	Value    []byte  // a field's
	Score    float64 // in a sorted set
	Deadline int64   // a field's, in Unix milliseconds, or 0 for none
}

// A layout is one of the ways in which a value is stored.
type layout struct {
	typ   record.Type // None if Baton lacks it
	read  func(*decoder)
	lacks Unsupported
}

// The numbers of the layouts that Baton writes.
const (
	plainString, plainList, plainSet, plainHash, plainSortedSet = 0, 1, 2, 4, 5
	plainTimeline, timedHash                                    = 21, 22
)

// layouts has those on which Redis and Valkey agree, by number. Each has given later numbers its own meanings.
var layouts = [...]layout{
	plainString:    {typ: record.String, read: func(d *decoder) { d.emit(Item{Name: d.string()}) }},
	plainList:      {typ: record.List, read: (*decoder).names},
	plainSet:       {typ: record.Set, read: (*decoder).names},
	3:              {typ: record.SortedSet, read: (*decoder).textScores},
	plainHash:      {typ: record.Hash, read: (*decoder).fields},
	plainSortedSet: {typ: record.SortedSet, read: (*decoder).binaryScores},
	7:              {lacks: "a module's type", read: (*decoder).skipModule},
	9:              {typ: record.Hash, read: packed(zipmap, 2)},
	10:             {typ: record.List, read: packed(ziplist, 1)},
	11:             {typ: record.Set, read: packed(intset, 1)},
	12:             {typ: record.SortedSet, read: packed(ziplist, 2)},
	13:             {typ: record.Hash, read: packed(ziplist, 2)},
	14:             {typ: record.List, read: (*decoder).ziplists},
	15:             timelineLayout(1),
	16:             {typ: record.Hash, read: packed(listpack, 2)},
	17:             {typ: record.SortedSet, read: packed(listpack, 2)},
	18:             {typ: record.List, read: (*decoder).listpacks},
	19:             timelineLayout(2),
	20:             {typ: record.Set, read: packed(listpack, 1)},
	plainTimeline:  timelineLayout(3),
}

var (
	valkeyLayouts = map[byte]layout{timedHash: {typ: record.Hash, read: (*decoder).valkeyTimedFields}}
	redisLayouts  = map[byte]layout{
		22: {typ: record.Hash, read: func(d *decoder) { d.redisTimedFields(1) }}, // these two are from 7.4's release candidates
		23: {typ: record.Hash, read: packed(listpack, 3)},
		24: {typ: record.Hash, read: func(d *decoder) { d.redisTimedFields(d.signed(8)) }},
		25: {typ: record.Hash, read: func(d *decoder) { d.skip(8); packed(listpack, 3)(d) }},
		26: timelineLayout(4),
		27: timelineLayout(5),
		28: {lacks: "an array", read: (*decoder).skipArray},
	}
)

// firstValkeyVersion starts the versions of the format that are Valkey's alone.
const firstValkeyVersion = 80

type decoder struct {
	input
	version int
	alone   bool // the input is one value, as in a payload
	layout  layout
	yield   func(Item) bool
	misfit  Unsupported // why this value cannot be held, though its type can
}

// giveUp passes over the rest of a sound value.
func (d *decoder) giveUp(why Unsupported) {
	if !d.skipping {
		d.skipping, d.misfit = true, why
	}
}

// choose looks a layout up. A later version of the format is no obstacle, as long as it uses the known ones.
func (d *decoder) choose(number byte) {
	switch {
	case int(number) < len(layouts):
		d.layout = layouts[number]
	case d.version >= firstValkeyVersion:
		d.layout = valkeyLayouts[number]
	default:
		d.layout = redisLayouts[number]
	}
	if d.layout.read == nil {
		d.fail(fmt.Errorf("%w at byte %d, or newer than this program: version %d has an entry of the unknown kind %d", ErrDamaged, d.offset(), d.version, number))
	}
}

// Value is what a key holds, not yet read.
type Value struct{ d *decoder }

// Type is None if Baton lacks the type.
func (v Value) Type() record.Type { return v.d.layout.typ }

// Each yields the items until yield returns false, and may be called once. If it returns an error, they are not the
// whole value. After an Unsupported, the rest of a File can still be read.
func (v Value) Each(yield func(Item) bool) error {
	d, l := v.d, v.d.layout
	if d.err != nil {
		return d.err
	}
	d.yield, d.skipping, d.layout.read = yield, yield == nil || l.lacks != "", nil
	l.read(d)
	if d.alone && d.pos < len(d.buf) {
		d.damaged("bytes follow the value")
	}
	oversize, misfit := d.oversize, cmp.Or(l.lacks, d.misfit)
	switch d.skipping, d.oversize, d.misfit = false, false, ""; {
	case d.err != nil:
		return d.err
	case misfit != "":
		return misfit
	case oversize:
		return Unsupported("a string or member of over 16 MiB")
	}
	return nil
}

func (d *decoder) emit(it Item) {
	switch {
	case d.skipping || d.err != nil:
	case math.IsNaN(it.Score):
		d.damaged("a score is not a number")
	case it.Deadline < 0:
		d.damaged("a field's deadline is negative")
	case max(len(it.Name), len(it.Value)) > maxItemBytes:
		d.skipping, d.oversize = true, true
	default:
		d.skipping = !d.yield(it)
	}
}

func (d *decoder) names() {
	for range d.counted {
		d.emit(Item{Name: d.string()})
	}
}

func (d *decoder) fields() {
	for range d.counted {
		d.emit(Item{Name: d.string(), Value: d.string()})
	}
}

func (d *decoder) binaryScores() {
	for range d.counted {
		d.emit(Item{Name: d.string(), Score: math.Float64frombits(d.little(8))})
	}
}

// textScores have a length of one byte, whose top three values stand for what is not finite.
func (d *decoder) textScores() {
	for range d.counted {
		it := Item{Name: d.string()}
		if n := d.byte(); n >= 253 {
			it.Score = [...]float64{math.NaN(), math.Inf(1), math.Inf(-1)}[n-253]
		} else {
			it.Score = parseScore(d.take(int(n)))
		}
		d.emit(it)
	}
}

func parseScore(text []byte) float64 {
	score, err := strconv.ParseFloat(string(text), 64)
	if err != nil {
		return math.NaN()
	}
	return score
}

// noFieldDeadline is how Valkey stores a field that has none.
const noFieldDeadline = -1

func (d *decoder) valkeyTimedFields() {
	for range d.counted {
		it := Item{Name: d.string(), Value: d.string()}
		if deadline := d.signed(8); deadline != noFieldDeadline {
			it.Deadline = max(deadline, 1)
		}
		d.emit(it)
	}
}

// redisTimedFields count each deadline from just before the earliest.
func (d *decoder) redisTimedFields(earliest int64) {
	for range d.counted {
		var deadline int64
		if n := d.length(); n > 0 {
			deadline = earliest + int64(n) - 1
		}
		d.emit(Item{Name: d.string(), Value: d.string(), Deadline: deadline})
	}
}

func (d *decoder) ziplists() {
	for range d.counted {
		packed(ziplist, 1)(d)
	}
}

// listpacks are the parts of a list. A part may also be one large element.
func (d *decoder) listpacks() {
	const single, several = 1, 2
	for range d.counted {
		switch form := d.length(); form {
		case single:
			d.emit(Item{Name: d.string()})
		case several:
			packed(listpack, 1)(d)
		default:
			d.damaged("a part of a list has the unknown form %d", form)
		}
	}
}
