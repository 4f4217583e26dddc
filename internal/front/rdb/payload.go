package rdb

import (
	"encoding/binary"
	"errors"
	"math"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// A payload is what DUMP gives and RESTORE takes. Its integers have their lowest byte first.
//
//	| the layout's number: 1 | value | version: 2 | checksum of what precedes: 8 |
const (
	sumBytes     = 8
	trailerBytes = 2 + sumBytes
	// plainVersion is the first with every plain layout. Redis 4 and later take it, and so does every Valkey.
	plainVersion = 8
	// timelineVersion is that of Redis 7.2, the first with all that a timeline holds.
	timelineVersion = 11
)

// ErrChecksum says that a payload's checksum is wrong.
var ErrChecksum = errors.New("the payload's checksum is wrong")

// Open returns the value in a payload.
func Open(payload []byte) (Value, error) {
	end := len(payload) - sumBytes
	if len(payload) < trailerBytes || checksum(0, payload[:end]) != binary.LittleEndian.Uint64(payload[end:]) {
		return Value{}, ErrChecksum
	}
	v := open(payload)
	return v, v.d.err
}

func open(payload []byte) Value {
	end := len(payload) - trailerBytes
	d := &decoder{input: input{buf: payload[:end]}, version: int(binary.LittleEndian.Uint16(payload[end:])), alone: true}
	d.choose(d.byte())
	return Value{d}
}

// ExpandedBytes says how large a payload's strings are once they are expanded. It expands none, and checks nothing.
func ExpandedBytes(payload []byte) int {
	if len(payload) < trailerBytes {
		return 0
	}
	v := open(payload)
	_ = v.Each(nil)
	return int(v.d.unpacked)
}

// Builder writes a payload, in the plain layouts, which every server reads.
type Builder struct {
	buf   []byte
	start int
	typ   record.Type
	timed bool
	rows  *timelineBuilder // nil for other types
}

var plainLayouts = [...]byte{record.String: plainString, record.Hash: plainHash, record.Set: plainSet, record.SortedSet: plainSortedSet, record.List: plainList, record.Timeline: plainTimeline}

// Build starts a payload of so many items at the end of b. A timed one is a hash that keeps its fields' deadlines.
// Redis and Valkey each have a layout for that and refuse the other's. This is Valkey's.
func Build(b []byte, t record.Type, items int, timed bool) Builder {
	p := Builder{append(b, plainLayouts[t]), len(b), t, timed, nil}
	if timed {
		p.buf[p.start] = timedHash
	}
	if t == record.Timeline {
		p.rows = new(timelineBuilder)
		p.buf = p.rows.begin(p.buf)
	} else if t != record.String {
		p.buf = appendLength(p.buf, items)
	}
	return p
}

// MostBytes bounds the payload of so many items, which take so many bytes in a record.
func MostBytes(items, bytes int, timed bool) int {
	if timed {
		bytes += items * timeBytes
	}
	// A length can take a byte more than in a record for every 64 that it counts.
	return 1 + 5 + bytes + bytes/64 + trailerBytes
}

// Add appends an item.
func (p *Builder) Add(it Item) {
	if p.rows != nil {
		p.buf = p.rows.add(p.buf, it)
		return
	}
	p.buf = host.AppendLong(appendLength(p.buf, len(it.Name)), it.Name)
	switch p.typ {
	case record.Hash:
		p.buf = host.AppendLong(appendLength(p.buf, len(it.Value)), it.Value)
	case record.SortedSet:
		p.buf = binary.LittleEndian.AppendUint64(p.buf, math.Float64bits(it.Score))
	}
	if p.timed {
		if it.Deadline == 0 {
			it.Deadline = noFieldDeadline
		}
		p.buf = binary.LittleEndian.AppendUint64(p.buf, uint64(it.Deadline))
	}
}

// Finish returns Build's buffer with the payload at its end.
func (p *Builder) Finish() []byte {
	version := uint16(plainVersion)
	if p.timed {
		version = firstValkeyVersion
	} else if p.rows != nil {
		p.buf, version = p.rows.finish(p.buf), timelineVersion
	}
	b := binary.LittleEndian.AppendUint16(p.buf, version)
	return binary.LittleEndian.AppendUint64(b, checksum(0, b[p.start:]))
}
