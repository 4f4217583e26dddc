package client

import (
	"bytes"
	"io"
	"math"
	"strconv"
)

const (
	chunkBytes   = 128 << 10
	maxLineBytes = 64 << 10
	maxDepth     = 2000 // twice what a script may return
)

// A Reader parses RESP2 without copying. It reads into chunks that it never reuses, so the strings
// that it returns can point into them, and the collector frees a chunk with its last string.
//
// The first error sticks, and later calls return zeros, so a decoder need only check in its loops.
type Reader struct {
	src  io.Reader
	addr string // names the node in errors
	buf  []byte // buf[pos:] is unparsed, and its spare capacity takes the next read
	pos  int
	err  error
}

// NewReader returns a Reader of the replies that the node at addr sends.
func NewReader(src io.Reader, addr string) *Reader { return &Reader{src: src, addr: addr} }

// Err returns the first error: a *ProtocolError, one from the source, or one given to Fail.
func (r *Reader) Err() error { return r.err }

// Fail stops the Reader with err, unless it has stopped already.
func (r *Reader) Fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

// fill buffers n unparsed bytes. A chunk at most doubles, so a false length allocates little.
func (r *Reader) fill(n int) bool {
	for r.err == nil && len(r.buf)-r.pos < n {
		if len(r.buf) == cap(r.buf) {
			rest := r.buf[r.pos:]
			size := chunkBytes + min(n, 2*len(rest))
			r.buf, r.pos = append(make([]byte, 0, size), rest...), 0
		}
		got, err := r.src.Read(r.buf[len(r.buf):cap(r.buf)])
		r.buf = r.buf[:len(r.buf)+got]
		if got == 0 {
			r.Fail(err)
		}
	}
	return r.err == nil
}

// Peek returns the next value's type marker, such as '*', or 0 after an error.
func (r *Reader) Peek() byte {
	if r.err != nil || r.pos == len(r.buf) && !r.fill(1) {
		return 0
	}
	return r.buf[r.pos]
}

// line returns the text between the next marker and its CRLF.
func (r *Reader) line() []byte {
	for seen := 0; r.fill(seen + 1); {
		rest := r.buf[r.pos:]
		i := bytes.IndexByte(rest[seen:], '\n')
		end := seen + i
		switch {
		case i >= 0 && end >= 2 && rest[end-1] == '\r':
			r.pos += end + 1
			return rest[1 : end-1 : end-1]
		case i >= 0 || len(rest) > maxLineBytes:
			r.Fail(malformed("line %.40q has no CRLF", rest))
		}
		seen = len(rest)
	}
	return nil
}

// number parses a line that holds the given marker and an integer.
func (r *Reader) number(marker byte) int64 {
	if got := r.Peek(); got != marker {
		r.Fail(malformed("got %q where %q was due", got, marker))
		return 0
	}
	// Nearly every number is short, unsigned and wholly buffered.
	var n int64
	rest, i := r.buf[r.pos:], 1
	for ; i < len(rest) && i < 19 && rest[i]-'0' <= 9; i++ {
		n = n*10 + int64(rest[i]-'0')
	}
	if i > 1 && i+1 < len(rest) && rest[i] == '\r' && rest[i+1] == '\n' {
		r.pos += i + 2
		return n
	}
	text := r.line()
	n, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		r.Fail(malformed("%.40q is not a number", text))
		return 0
	}
	return n
}

// Int parses an integer.
func (r *Reader) Int() int64 { return r.number(':') }

// Natural parses an integer that cannot be negative.
func (r *Reader) Natural() int64 {
	n := r.number(':')
	if n < 0 {
		r.Fail(malformed("%d is negative", n))
	}
	return n
}

// length parses the header of an array or a bulk string. It returns -1 for a null of either sort.
func (r *Reader) length(marker byte) int {
	got := r.Peek()
	if got != '$' && got != '*' {
		got = marker
	}
	n := r.number(got)
	if n != -1 && (n < 0 || n > math.MaxInt32-2 || got != marker) {
		r.Fail(malformed("got %c%d where %q was due", got, n, marker))
	}
	if r.err != nil {
		return -1
	}
	return int(n)
}

// Array parses the header of an array, and returns its length, or -1 for a null.
func (r *Reader) Array() int { return r.length('*') }

// Tuple parses the header of an array of exactly n values.
func (r *Reader) Tuple(n int) {
	if got := r.length('*'); got != n {
		r.Fail(malformed("got %d values where %d were due", got, n))
	}
}

// Bytes parses a string. Only a null gives nil.
func (r *Reader) Bytes() []byte {
	if r.Peek() == '+' {
		return r.line()
	}
	n := r.length('$')
	if n < 0 || len(r.buf)-r.pos < n+2 && !r.fill(n+2) {
		return nil
	}
	b := r.buf[r.pos:]
	if b[n] != '\r' || b[n+1] != '\n' {
		r.Fail(malformed("a string runs past its length"))
	}
	r.pos += n + 2
	return b[:n:n]
}

// Refusal parses an error reply, if that is what comes next. It waits for the next reply to start.
func (r *Reader) Refusal() error {
	if r.Peek() != '-' {
		return nil
	}
	return refusal(r.addr, string(r.line()))
}

// Value parses anything but an error into nil, an int64, a string or a []any. An error inside
// an array, as for one command of a transaction, is an element: a *ServerError or an *AuthError.
func (r *Reader) Value() any { return r.value(0) }

func (r *Reader) value(depth int) any {
	switch r.Peek() {
	case ':':
		return r.number(':')
	case '-':
		if depth > 0 {
			return r.Refusal()
		}
	case '*':
		if depth == maxDepth {
			r.Fail(malformed("arrays nest too deeply"))
		}
		n := r.length('*')
		if n < 0 {
			return nil
		}
		items := make([]any, 0, min(n, 16))
		for ; n > 0 && r.err == nil; n-- {
			items = append(items, r.value(depth+1))
		}
		return items
	}
	if b := r.Bytes(); b != nil {
		return string(b)
	}
	return nil
}

// AppendCommand appends a command as a node expects it.
func AppendCommand(b []byte, args ...string) []byte {
	b = append(strconv.AppendInt(append(b, '*'), int64(len(args)), 10), "\r\n"...)
	for _, arg := range args {
		b = append(strconv.AppendInt(append(b, '$'), int64(len(arg)), 10), "\r\n"...)
		b = append(append(b, arg...), "\r\n"...)
	}
	return b
}
