package command

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"

	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

const (
	// maxDumpBytes is the most that Redis's RESTORE takes. Baton's takes 16 MiB, like any argument.
	maxDumpBytes = 512 << 20

	errChecksum   = "ERR DUMP payload version or checksum are wrong"
	errDataFormat = "ERR Bad data format"
)

func dump(c *Call) {
	v, items := c.Tx.Peek(c.Args[1])
	switch {
	case !v.Exists():
		c.Out.Null()
		return
	case v.EncodedBytes() > maxDumpBytes:
		c.fail("ERR the payload would be larger than 512 MiB")
		return
	}
	t, deadlines, members := v.Type(), c.Tx.FieldDeadlines(c.Args[1]), c.poolOf(v, items)
	if t == record.String {
		items = 1
	}
	timed := deadlines.Len() > 0
	payload := rdb.Build(make([]byte, 0, rdb.MostBytes(items, v.EncodedBytes(), timed)), t, items, timed)
	if t == record.String {
		payload.Add(rdb.Item{Name: v.Bytes()})
	}
	for member := range members.All() {
		it := rdb.Item{Name: member.Name, Value: member.Value}
		switch {
		case t == record.SortedSet:
			it.Score = member.Score()
		case t == record.Timeline:
			it.Value = timeline.Moved(it.Name, it.Value, func(ms int64) int64 { return c.dateOf(c.Args[1], ms) })
		case timed && deadlines.Of(it.Name) != 0:
			c.Lifetimes.show(c.Args[1], deadlines.Of(it.Name))
			it.Deadline = c.timeOfDay(deadlines.Of(it.Name))
		}
		payload.Add(it)
	}
	c.Out.Bulk(payload.Finish())
}

// dumped is the value in a payload.
type dumped struct {
	typ   record.Type
	value []byte // as in a Put
	timed []byte // the fields that have deadlines, as in a TouchFields
	gone  bool   // every field's deadline has passed
}

// readPayload returns the error to answer, if any.
func (c *Call) readPayload(payload []byte) (d dumped, errText string) {
	if d, ok := readOwnPayload(payload); ok {
		return d, ""
	}
	v, err := rdb.Open(payload)
	if errors.Is(err, rdb.ErrChecksum) {
		return d, errChecksum
	}
	lapsed, tooLarge := false, false
	if d.typ = v.Type(); d.typ > record.String {
		d.value = make([]byte, 0, len(payload))
	}
	err = v.Each(func(it rdb.Item) bool {
		if it.Deadline != 0 {
			it.Deadline = c.fromTimeOfDay(it.Deadline)
		} else if d.typ == record.Timeline {
			it.Value = timeline.Moved(it.Name, it.Value, c.fromTimeOfDay)
		}
		switch {
		case it.Deadline != 0 && it.Deadline <= c.Tx.Now():
			lapsed = true
		case d.typ == record.String:
			d.value = it.Name
		default:
			d.add(it)
		}
		tooLarge = len(d.value)+len(d.timed) >= record.MaxBytes
		return !tooLarge
	})
	if what, lacks := errors.AsType[rdb.Unsupported](err); lacks {
		return d, "ERR Baton cannot hold " + string(what)
	}
	switch d.gone = lapsed && len(d.value) == 0; {
	case err != nil:
		return d, errDataFormat
	case tooLarge:
		return d, ErrTextTooLarge
	}
	return d, ""
}

func (d *dumped) add(it rdb.Item) {
	const lengthsAndScore = 2*binary.MaxVarintLen32 + 8
	var score [8]byte
	switch d.value = host.GrowLong(d.value, len(it.Name)+len(it.Value)+lengthsAndScore); d.typ {
	case record.List:
		d.value = record.AppendElement(d.value, it.Name)
	case record.SortedSet:
		binary.LittleEndian.PutUint64(score[:], math.Float64bits(plainZero(it.Score)))
		d.value = record.AppendMember(d.value, record.Member{Name: it.Name, Value: score[:]})
	default:
		d.value = record.AppendMember(d.value, record.Member{Name: it.Name, Value: it.Value})
	}
	if it.Deadline != 0 {
		d.timed = record.AppendFieldDeadline(d.timed, it.Name, min(it.Deadline, record.MaxFieldDeadline))
	}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// readOwnPayload reads what DUMP gave in the first release. No payload of Redis's starts with its mark.
//
//	| 0xb1 | type: 1 | value, as in a Put | CRC-32C of what precedes, little-endian: 4 |
func readOwnPayload(payload []byte) (d dumped, ok bool) {
	end := len(payload) - crc32.Size
	if end < 2 || payload[0] != 0xb1 || record.Type(payload[1]) > record.List || crc32.Checksum(payload[:end], castagnoli) != binary.LittleEndian.Uint32(payload[end:]) {
		return d, false
	}
	return dumped{typ: record.Type(payload[1]), value: payload[2:end]}, true
}

// byPayload is for RESTORE, whose members may be as short as two bytes, and compressed.
func byPayload(c *Call) int {
	const bytesPerItem = 8
	payload := c.Args[3]
	if n := len(payload); n*rdb.MaxExpansion > heavySize*bytesPerItem && n <= heavySize*bytesPerItem {
		return max(n, min(rdb.ExpandedBytes(payload), record.MaxBytes)) / bytesPerItem
	}
	return len(payload) / bytesPerItem
}

func restore(c *Call) {
	key := c.Args[1]
	o, ok := c.restoreOptions()
	if !ok {
		return
	}
	if !o.replace && c.Tx.Get(key).Exists() {
		c.fail("BUSYKEY Target key name already exists.")
		return
	}
	deadline, ok := c.integer(c.Args[2])
	if !ok || deadline < 0 && !c.fail("ERR Invalid TTL value, must be >= 0") {
		return
	}
	d, errText := c.readPayload(c.Args[3])
	if errText != "" {
		c.fail(errText)
		return
	}
	if deadline != 0 {
		deadline, ok = c.deadline(deadline, o.unit)
	}
	switch {
	case !ok:
	case d.gone || deadline != 0 && deadline <= c.Tx.Now():
		c.Tx.Delete(key)
		c.Out.OK()
	case c.Tx.Put(key, d.typ, d.value, deadline) != nil:
		c.fail(errDataFormat)
	default:
		c.timeFields(key, d.timed)
		c.Tx.SetUse(key, o.idleSeconds, o.frequency)
		c.Out.OK()
	}
}

func (c *Call) timeFields(key, fields []byte) {
	if len(fields) > 0 {
		hash, err := c.Tx.Edit(key, record.Hash)
		must(err)
		for field := range record.Members(fields) {
			hash.SetDeadline(field.Name, field.FieldDeadline())
		}
		hash.Done()
	}
}

// restoring is RESTORE's options.
type restoring struct {
	replace                bool
	unit                   *timeUnit
	idleSeconds, frequency int64 // or -1
}

func (c *Call) restoreOptions() (o restoring, ok bool) {
	o = restoring{unit: milliseconds, idleSeconds: -1, frequency: -1}
	for args := c.Args[4:]; len(args) > 0; args = args[1:] {
		switch {
		case Is(args[0], "replace"):
			o.replace = true
		case Is(args[0], "absttl"):
			o.unit = unixMilliseconds
		case len(args) > 1 && Is(args[0], "idletime") && o.frequency < 0:
			args = args[1:]
			if o.idleSeconds, ok = c.integer(args[0]); !ok || o.idleSeconds < 0 {
				return o, ok && c.fail("ERR Invalid IDLETIME value, must be >= 0")
			}
		case len(args) > 1 && Is(args[0], "freq") && o.idleSeconds < 0:
			args = args[1:]
			if o.frequency, ok = c.integer(args[0]); !ok || o.frequency < 0 || o.frequency > 255 {
				return o, ok && c.fail("ERR Invalid FREQ value, must be >= 0 and <= 255")
			}
		default:
			return o, c.fail(ErrTextSyntax)
		}
	}
	return o, true
}
