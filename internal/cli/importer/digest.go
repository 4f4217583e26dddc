package importer

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/baton/internal/cli/redisio"
	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/record"
)

// A digest stands for what a key holds. The zero value is a missing key.
type digest struct {
	typ       record.Type
	items     int
	sum       uint64 // of the items, in which only a list's order counts
	deadline  int64
	deadlines uint64 // the sum of the fields'
	lacks     error
}

// digestOf leaves out what is due by now.
func digestOf(v rdb.Value, deadline, now int64) (digest, error) {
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
	d := digest{typ: v.Type(), deadline: deadline}
	due := func(deadline int64) bool { return deadline != 0 && deadline <= now }
	err := v.Each(func(it rdb.Item) bool {
		if due(it.Deadline) {
			return true
		}
		var number uint64
		if it.Score != 0 { // Baton keeps no -0
			number = math.Float64bits(it.Score)
		}
		if d.items++; d.typ == record.List {
			number = uint64(d.items)
		}
		if d.sum += hash(it.Name, it.Value, number); it.Deadline != 0 {
			d.deadlines += hash(it.Name, nil, uint64(it.Deadline))
		}
		return true
	})
	if isUnsupported(err) {
		d, err = digest{lacks: err}, nil
	}
	if due(deadline) || d.items == 0 && d.lacks == nil {
		d = digest{}
	}
	return d, err
}

func digestOfHeld(held redisio.Held, now int64) (digest, error) {
	if held.Payload == nil {
		return digest{}, nil
	}
	v, err := rdb.Open(held.Payload)
	if err != nil {
		return digest{}, err
	}
	return digestOf(v, held.Deadline, now)
}

// difference returns "" if the source's digest and the cluster's agree.
func difference(source, here digest, slack time.Duration) string {
	when := func(deadline int64) string {
		if deadline == 0 {
			return "none"
		}
		return time.UnixMilli(deadline).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	switch {
	case source.lacks != nil:
		return "Baton cannot hold it: it is " + source.lacks.Error()
	case source.typ != record.None && here.typ == record.None:
		return "it is missing from Baton"
	case source.typ == record.None && here.typ != record.None:
		return "it is only in Baton"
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
