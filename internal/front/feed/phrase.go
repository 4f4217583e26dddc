package feed

import (
	"encoding/binary"
	"strconv"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// A change is a dozen short replies, and formatting each anew took longer than copying its key and value.

// A phrase is a short reply, kept in an array so that appending it is one move and no call.
type phrase struct {
	text [16]byte
	size int
}

func (p *phrase) append(b []byte) []byte { return append(b, p.text[:]...)[:len(b)+p.size] }

// lastShortOp is the last whose name fits in a phrase.
const lastShortOp = record.Cut

var opWords, typeWords = phrases(lastShortOp), phrases(record.LastType)

func phrases[T interface {
	~uint8
	String() string
}](last T) (all [16]phrase) {
	for v := range last + 1 {
		var w resp.Writer
		w.BulkString(v.String())
		all[v].size = copy(all[v].text[:], w.Buf)
	}
	return all
}

// A counter writes integers that mostly differ from the last only in their final four digits.
type counter struct {
	phrase
	high int64 // the other digits, or 0
}

func (c *counter) append(b []byte, n int64) []byte {
	switch high := n / 1e4; {
	case n == 0:
		return append(b, ":0\r\n"...)
	case high == c.high && high > 0:
		b = c.phrase.append(b)
		low := uint32(n - high*1e4)
		binary.LittleEndian.PutUint32(b[len(b)-6:], 0x30303030|low/1000|low/100%10<<8|low/10%10<<16|low%10<<24)
		return b
	default:
		start := len(b)
		if b = append(strconv.AppendInt(append(b, ':'), n, 10), "\r\n"...); len(b)-start <= len(c.text) {
			c.high, c.size = high, copy(c.text[:], b[start:])
		}
		return b
	}
}
