package command

import (
	"bytes"
	"math"
	"strings"

	"example.com/baton/internal/front/resp"
)

// Redis's error replies that the connection also gives.
const (
	ErrTextSyntax      = "ERR syntax error"
	ErrTextNotInteger  = "ERR value is not an integer or out of range"
	ErrTextNotPositive = "ERR value is out of range, must be positive"
	ErrTextCrossSlot   = "CROSSSLOT Keys in request don't hash to the same slot" + inOtherDatabases
	ErrTextNoAuth      = "NOAUTH Authentication required."
	inOtherDatabases   = ". A numbered database allows this: SELECT one from 1 to 15"
	ErrTextNoMulti     = "ERR Command not allowed inside a transaction"
	ErrTextExecAbort   = "EXECABORT Transaction discarded because of previous errors."
	ErrTextOutOfMemory = "OOM command not allowed when used memory > 'maxmemory'."
	ErrTextDiskFull    = "OOM command not allowed when a node's disk is full."
)

const (
	errWrongType    = "WRONGTYPE Operation against a key holding the wrong kind of value"
	errNotFloat     = "ERR value is not a valid float"
	errNoSuchKey    = "ERR no such key"
	errOverflow     = "ERR increment or decrement would overflow"
	errNotFinite    = "ERR increment would produce NaN or Infinity"
	errKeyTooLong   = ErrTextKeyTooLong
	errValueTooLong = "ERR string exceeds maximum allowed size (proto-max-bulk-len)"
	errReplyTooLong = "ERR reply would be larger than 64 MiB"
)

// WrongArity is the error for a wrong number of arguments.
func WrongArity(name string) string {
	return "ERR wrong number of arguments for '" + name + "' command"
}

// ParseTimeout reads the milliseconds of WAIT or WAITAOF, or returns the error to answer.
func ParseTimeout(arg []byte) (ms int64, errText string) {
	ms, ok := resp.ParseInt(arg)
	switch {
	case !ok:
		return 0, "ERR timeout is not an integer or out of range"
	case ms < 0:
		return 0, "ERR timeout is negative"
	}
	return ms, ""
}

// Is reports whether arg is word, which is in lower case, in any case.
func Is(arg []byte, word string) bool {
	if len(arg) != len(word) {
		return false
	}
	for i, c := range arg {
		if c-'A' < 26 {
			c += 'a' - 'A'
		}
		if c != word[i] {
			return false
		}
	}
	return true
}

// clip returns the start of arg, to quote in an error. Like Redis it stops at a zero byte.
func clip(arg []byte, most int) string {
	arg, _, _ = bytes.Cut(arg[:min(len(arg), most)], []byte{0})
	return string(arg)
}

// name is the running command's, in lower case.
func (c *Call) name() string { return strings.ToLower(string(c.Args[0])) }

// The helpers below return false after writing an error.

func (c *Call) fail(errText string) bool {
	c.Out.Error(errText)
	return false
}

func (c *Call) integer(arg []byte) (int64, bool) {
	return c.atLeast(arg, math.MinInt64, ErrTextNotInteger)
}

func (c *Call) atLeast(arg []byte, least int64, errText string) (int64, bool) {
	n, ok := resp.ParseInt(arg)
	return n, ok && n >= least || c.fail(errText)
}

// negatable reads an integer whose sign may be dropped.
func (c *Call) negatable(arg []byte) (int64, bool) {
	n, ok := c.integer(arg)
	return n, ok && (n > math.MinInt64 ||
		c.fail("ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807"))
}

func (c *Call) float(arg []byte) (float64, bool) {
	f, ok := parseFloat(arg)
	return f, ok || c.fail(errNotFloat)
}

// indexes reads the start and stop at Args[at:].
func (c *Call) indexes(at int) (start, stop int64, ok bool) {
	if start, ok = c.integer(c.Args[at]); ok {
		stop, ok = c.integer(c.Args[at+1])
	}
	return start, stop, ok
}

// span turns inclusive indexes, which count from the end if negative, into a range within n.
func span(start, stop int64, n int) (from, to int) {
	if start < 0 {
		start = max(start+int64(n), 0)
	}
	if stop < 0 {
		stop += int64(n)
	}
	if stop = min(stop, int64(n)-1); start > stop {
		return 0, 0
	}
	return int(start), int(stop) + 1
}

// add returns a+b, and false if that overflows.
func add(a, b int64) (int64, bool) {
	sum := a + b
	return sum, sum > a == (b > 0)
}

// maxReplyBytes bounds a reply that can repeat data, and so be far larger than
// both the request and the data.
const maxReplyBytes = 64 << 20

// overlong reports whether the reply begun at start has passed maxReplyBytes,
// and if so replaces it with an error.
func (c *Call) overlong(start int) bool {
	if len(c.Out.Buf)-start <= maxReplyBytes {
		return false
	}
	c.Out.Buf = c.Out.Buf[:start]
	c.Out.Error(errReplyTooLong)
	return true
}

func (c *Call) count(n int) { c.Out.Int(int64(n)) }

func (c *Call) bulkOrNull(value []byte, found bool) {
	if found {
		c.Out.Bulk(value)
	} else {
		c.Out.Null()
	}
}

// ErrTextKeyTooLong refuses a key that no store holds.
const ErrTextKeyTooLong = "ERR key is longer than 64 KiB"
