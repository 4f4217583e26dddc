package feed

// A stream that is opened with PACKED gives each change as one string, and not as a dozen replies. Both ends then
// copy the key and the value, and format and parse next to nothing. docs/streams.md has the layout.
//
// It is close to how a change is stored, but is made from the parsed change like the plain form. So it passes through the
// same filter and substitutes, carries nothing else that a record holds, and stays as it is when the files' format changes.

import (
	"encoding/binary"
	"slices"

	"example.com/baton/internal/storage/record"
)

// packedHeaderBytes is the size of a packed change without its key and value.
const packedHeaderBytes = 31

func (b *batch) pack(c *record.Change, seq record.Seq, timeMs int64, last bool) {
	value := c.Value
	if c.Op > record.Clear || c.Type == record.SortedSet || c.Type == record.Timeline {
		value = b.packedValue(c)
	}
	size := packedHeaderBytes + len(c.Key) + len(value)
	b.out.BeginBulk(size)
	start := len(b.out.Buf)
	b.out.Buf = slices.Grow(b.out.Buf, size+2)[:start+size+2]
	to := b.out.Buf[start:]
	header := (*[packedHeaderBytes]byte)(to)
	binary.LittleEndian.PutUint64(header[0:], uint64(seq))
	binary.LittleEndian.PutUint64(header[8:], uint64(b.timeOfDay(c.Deadline)))
	binary.LittleEndian.PutUint64(header[16:], uint64(b.timeOfDay(timeMs)))
	binary.LittleEndian.PutUint32(header[24:], uint32(len(c.Key)))
	header[28], header[29], header[30] = byte(c.GivenOp()-record.Put), byte(c.Type), 0
	if last {
		header[30] = 1
	}
	copy(to[packedHeaderBytes:], c.Key)
	copy(to[packedHeaderBytes+len(c.Key):], value)
	to[size], to[size+1] = '\r', '\n'
}

// packedValue is the stored value, unless that has numbers which consumers get as text, or bytes which they never get.
func (b *batch) packedValue(c *record.Change) []byte {
	switch {
	case c.Op == record.Rename:
		return c.Value
	case c.Type == record.Timeline:
		b.value = b.appendPackedSteps(b.value[:0], c)
	case c.Op == record.Overwrite:
		o, _ := record.ParseOverwriting(c.Value)
		b.value = append(binary.AppendUvarint(b.value[:0], uint64(o.Offset)), o.Part...)
	case c.Op == record.TouchFields, c.Type == record.SortedSet && c.Op != record.Cut:
		var digits [32]byte
		b.value = b.value[:0]
		for m := range record.Members(c.Value) {
			if !m.Removed {
				m.Value = b.appendNumber(digits[:0], c, m)
			}
			b.value = record.AppendMember(b.value, m)
		}
	default:
		return c.Value
	}
	return b.value
}
