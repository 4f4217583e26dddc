package resp

import (
	"strconv"

	"example.com/baton/internal/platform/host"
)

// The version of Redis whose replies Baton gives. Clients choose features by it.
const (
	RedisVersion       = "7.4.0"
	RedisVersionNumber = 0x07_04_00
)

// Writer appends replies to Buf. Proto 3 selects RESP3, and anything else RESP2.
type Writer struct {
	Buf   []byte
	Proto int
	// Room, if set, is asked before each long string, for nothing if Buf need not grow. If it refuses, the string
	// is left out, so what has been written must be dropped.
	Room Room
}

// Room is a limit on memory.
type Room interface {
	// Reserve reports whether so many bytes may be used, in all.
	Reserve(bytes int) bool
}

// LongBytes is the length of a string that Room is asked about.
const LongBytes = 16 << 10

// spareBytes follow a string, for its framing and for whatever short items come before the next.
const spareBytes = 256

// makeRoom reports whether a string may be written. A plain append would copy a huge reply in one step, which stops the node.
func (w *Writer) makeRoom(n int) bool {
	wanted := 0
	if size := len(w.Buf) + n + spareBytes; size > cap(w.Buf) {
		wanted = max(size, cap(w.Buf)+cap(w.Buf)/4)
	}
	if n >= LongBytes && w.Room != nil && !w.Room.Reserve(wanted) {
		return false
	}
	w.Buf = host.GrowLong(w.Buf, n+spareBytes)
	return true
}

// isShort reports whether a string can simply be appended.
func (w *Writer) isShort(n int) bool {
	return n < LongBytes && (len(w.Buf) < LongBytes || len(w.Buf)+n+spareBytes <= cap(w.Buf))
}

// Resp3 reports whether the client speaks RESP3.
func (w *Writer) Resp3() bool { return w.Proto == 3 }

// Raw appends bytes that are already a reply.
func (w *Writer) Raw(b []byte) { w.Buf = host.AppendLong(w.Buf, b) }

// OK writes +OK.
func (w *Writer) OK() { w.Buf = append(w.Buf, "+OK\r\n"...) }

// Simple writes a status. Line breaks in it become spaces.
func (w *Writer) Simple(s string) { w.line('+', s) }

// Error writes an error, whose text starts with its code: "ERR syntax error".
// Line breaks in it become spaces.
func (w *Writer) Error(s string) { w.line('-', s) }

// BigNumber writes an integer of any size, given as text.
func (w *Writer) BigNumber(s string) {
	if w.Resp3() {
		w.line('(', s)
	} else {
		w.BulkString(s)
	}
}

func (w *Writer) line(kind byte, s string) {
	start := len(w.Buf)
	w.Buf = append(append(w.Buf, kind), s...)
	for i, c := range w.Buf[start:] {
		if c == '\r' || c == '\n' {
			w.Buf[start+i] = ' '
		}
	}
	w.Buf = append(w.Buf, '\r', '\n')
}

func appendHeader(b []byte, kind byte, n int64) []byte {
	switch {
	case uint64(n) < 10:
		return append(b, kind, byte('0'+n), '\r', '\n')
	case uint64(n) < 100:
		return append(b, kind, byte('0'+n/10), byte('0'+n%10), '\r', '\n')
	case uint64(n) < 1000:
		return append(b, kind, byte('0'+n/100), byte('0'+n/10%10), byte('0'+n%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(b, kind), n, 10), '\r', '\n')
}

// Int writes an integer.
func (w *Writer) Int(n int64) { w.Buf = appendHeader(w.Buf, ':', n) }

// Flag writes 1 or 0.
func (w *Writer) Flag(yes bool) {
	if yes {
		w.Int(1)
	} else {
		w.Int(0)
	}
}

// Bool writes a boolean, which in RESP2 is 1 or 0.
func (w *Writer) Bool(yes bool) {
	switch {
	case !w.Resp3():
		w.Flag(yes)
	case yes:
		w.Buf = append(w.Buf, "#t\r\n"...)
	default:
		w.Buf = append(w.Buf, "#f\r\n"...)
	}
}

// Bulk writes a string.
func (w *Writer) Bulk(b []byte) {
	if w.isShort(len(b)) {
		w.Buf = append(append(appendHeader(w.Buf, '$', int64(len(b))), b...), '\r', '\n')
	} else if w.makeRoom(len(b)) {
		w.Buf = append(host.AppendLong(appendHeader(w.Buf, '$', int64(len(b))), b), '\r', '\n')
	}
}

// BeginBulk starts a string of n bytes. The caller appends those, and CRLF.
func (w *Writer) BeginBulk(n int) { w.Buf = appendHeader(w.Buf, '$', int64(n)) }

// BulkString writes a string.
func (w *Writer) BulkString(s string) {
	if w.isShort(len(s)) || w.makeRoom(len(s)) {
		w.Buf = append(append(appendHeader(w.Buf, '$', int64(len(s))), s...), '\r', '\n')
	}
}

// Command writes a request.
func (w *Writer) Command(args [][]byte) {
	w.Array(len(args))
	for _, arg := range args {
		w.Bulk(arg)
	}
}

// Strings writes an array of strings.
func (w *Writer) Strings(list ...string) {
	w.Array(len(list))
	for _, s := range list {
		w.BulkString(s)
	}
}

// Verbatim writes text that a client should show as it is.
func (w *Writer) Verbatim(text string) { w.VerbatimAs("txt", text) }

// VerbatimAs is Verbatim in a format, whose name is cut or padded to three bytes.
func (w *Writer) VerbatimAs(format, text string) {
	if !w.Resp3() {
		w.BulkString(text)
		return
	}
	prefix := [4]byte{' ', ' ', ' ', ':'}
	copy(prefix[:3], format)
	b := append(appendHeader(w.Buf, '=', int64(len(prefix)+len(text))), prefix[:]...)
	w.Buf = append(append(b, text...), '\r', '\n')
}

// Double writes a number, which in RESP2 is a string.
func (w *Writer) Double(f float64) {
	if w.Resp3() {
		w.Buf = append(AppendFloat(append(w.Buf, ','), f), '\r', '\n')
		return
	}
	var text [32]byte
	w.Bulk(AppendFloat(text[:0], f))
}

// Null stands for a missing string.
func (w *Writer) Null() { w.null("$-1\r\n") }

// NullArray stands for a missing array.
func (w *Writer) NullArray() { w.null("*-1\r\n") }

func (w *Writer) null(resp2 string) {
	if w.Resp3() {
		w.Buf = append(w.Buf, "_\r\n"...)
	} else {
		w.Buf = append(w.Buf, resp2...)
	}
}

// Array starts an array of n replies.
func (w *Writer) Array(n int) { w.Buf = appendHeader(w.Buf, '*', int64(n)) }

// Map starts a map of n pairs, which in RESP2 is a flat array.
func (w *Writer) Map(n int) {
	if w.Resp3() {
		w.Buf = appendHeader(w.Buf, '%', int64(n))
	} else {
		w.Array(2 * n)
	}
}

// Set starts a set of n replies, which in RESP2 is an array.
func (w *Writer) Set(n int) {
	if w.Resp3() {
		w.Buf = appendHeader(w.Buf, '~', int64(n))
	} else {
		w.Array(n)
	}
}

// Push starts a message of n parts that answers no request, which in RESP2 is an array.
func (w *Writer) Push(n int) {
	if w.Resp3() {
		w.Buf = appendHeader(w.Buf, '>', int64(n))
	} else {
		w.Array(n)
	}
}

// InsertArray makes an array of the n replies written since Buf had length at.
// It is for when their number is not known beforehand.
func (w *Writer) InsertArray(at, n int) {
	var room [24]byte
	header := appendHeader(room[:0], '*', int64(n))
	w.Buf = append(w.Buf, header...)
	copy(w.Buf[at+len(header):], w.Buf[at:])
	copy(w.Buf[at:], header)
}
