package redisio

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/front/sketch"
	"example.com/baton/internal/storage/record"
)

// A Digest stands for what a key holds. The zero value is a missing key.
type Digest struct {
	typ       record.Type
	items     int
	sum       uint64 // of the items, in which only a list's order counts
	deadline  int64
	deadlines uint64 // the sum of the fields'
	lacks     error
}

// lastFieldDeadline is in the year 4199. Redis takes none later, so the way back gives it this one.
const lastFieldDeadline = 1<<46 - 1

// DigestOf leaves out what is due by now.
func DigestOf(v Value, deadline, now int64) (Digest, error) {
	var h xxhash.Digest
	hash := func(name, value []byte, number uint64) uint64 {
		var numbers [16]byte
		binary.LittleEndian.PutUint64(numbers[:], uint64(len(name)))
		binary.LittleEndian.PutUint64(numbers[8:], number)
		h.Reset()
		for _, part := range [...][]byte{numbers[:], name, value} {
			_, _ = h.Write(part)
		}
		return h.Sum64()
	}
	d := Digest{typ: v.Type(), deadline: deadline}
	due := func(deadline int64) bool { return deadline != 0 && deadline <= now }
	err := v.Each(func(it rdb.Item) bool {
		if due(it.Deadline) {
			return true
		}
		if d.typ == record.String {
			it.Name = sketch.Canonical(it.Name) // a HyperLogLog's bytes differ by server, and even PFCOUNT changes Redis's
		}
		if d.typ == record.Timeline {
			var counts bool
			if it, counts = comparableRow(it); !counts {
				return true
			}
		}
		var number uint64
		if it.Score != 0 { // Baton keeps no -0
			number = math.Float64bits(it.Score)
		}
		if d.items++; d.typ == record.List {
			number = uint64(d.items)
		}
		if d.sum += hash(it.Name, it.Value, number); it.Deadline != 0 {
			d.deadlines += hash(it.Name, nil, uint64(min(it.Deadline, lastFieldDeadline)))
		}
		return true
	})
	if errors.As(err, new(rdb.Unsupported)) {
		d, err = Digest{lacks: err}, nil
	}
	if due(deadline) || d.items == 0 && d.lacks == nil {
		d = Digest{}
	}
	return d, err
}

// DigestOfHeld is DigestOf for a key as it was fetched.
func DigestOfHeld(held Held, now int64) (Digest, error) {
	if held.Payload == nil {
		return Digest{}, nil
	}
	v, err := rdb.Open(held.Payload)
	if err != nil {
		return Digest{}, err
	}
	return DigestOf(v, held.Deadline, now)
}

const (
	// OnlyInBaton is what Difference says of a key that the source lacks.
	OnlyInBaton = "it is only in Baton"
	// CannotHold starts what it says of a value that an import leaves out.
	CannotHold = "Baton cannot hold it: it is "
)

// Difference returns "" if the source's digest and the cluster's agree.
func Difference(source, here Digest, slack time.Duration) string {
	when := func(deadline int64) string {
		if deadline == 0 {
			return "none"
		}
		return time.UnixMilli(deadline).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	switch {
	case source.lacks != nil:
		return CannotHold + source.lacks.Error()
	case source.typ != record.None && here.typ == record.None:
		return "it is missing from Baton"
	case source.typ == record.None && here.typ != record.None:
		return OnlyInBaton
	case source.typ != here.typ:
		return fmt.Sprintf("it is a %s there, and a %s in Baton", source.typ, here.typ)
	case source.items != here.items:
		return fmt.Sprintf("it has %d items there, and %d in Baton", source.items, here.items)
	case source.sum != here.sum:
		return "the values differ"
	case max(source.deadline-here.deadline, here.deadline-source.deadline) > slack.Milliseconds():
		return fmt.Sprintf("its deadline is %s there, and %s in Baton", when(source.deadline), when(here.deadline))
	case source.deadlines != here.deadlines:
		return "the deadlines of its fields differ"
	}
	return ""
}
