// Package resp reads requests and writes replies in the Redis protocol, versions 2 and 3.
package resp

import (
	"bytes"
	"slices"
)

// Limits bound one request. They are checked against declared lengths, so a
// request that is too large is refused before its bytes arrive.
type Limits struct {
	Args         int
	ArgBytes     int
	RequestBytes int
	InlineBytes  int
	refusal      string // the word that Redis's error uses for these limits
}

// MaxValueBytes bounds one argument, and so one value.
const MaxValueBytes = 16 << 20

var (
	// Default holds for a client that may run commands.
	Default = Limits{Args: 1 << 20, ArgBytes: MaxValueBytes, RequestBytes: 32 << 20, InlineBytes: 64 << 10, refusal: "invalid"}
	// Unauthenticated leaves room for little more than HELLO and AUTH.
	Unauthenticated = Limits{Args: 10, ArgBytes: 16 << 10, RequestBytes: 32 << 10, InlineBytes: 16 << 10, refusal: "unauthenticated"}
)

// ProtocolError is the text of the error reply to send before closing the connection.
type ProtocolError string

func (e ProtocolError) Error() string { return "ERR Protocol error: " + string(e) }

// TooLarge is the error for a request that passes the Limits. Skip can find its end.
type TooLarge struct{ ProtocolError }

// keptArgs is the largest argument list whose memory a Parser keeps between requests.
const keptArgs = 1024

// Parser splits one connection's bytes into requests:
//
//	*<count>\r\n  then count times  $<length>\r\n<bytes>\r\n
//
// or a line of words. The zero value uses the Default limits.
type Parser struct {
	Limits Limits

	args   [][]byte
	words  []byte // an inline request's arguments, unquoted
	inline bool

	// How far an incomplete request has been checked, and how many arguments it lacks.
	// They are offsets, because the caller may move the bytes.
	checked, missing int
	needs            int
	// What Skip has yet to pass: whole arguments and the rest of one, or the rest of a line.
	skipArgs, skipBytes int
	skipsLine           bool
}

// Parse returns the first request in buf and its length. The arguments are valid until
// the next call or until buf changes. If n is 0 the request is incomplete: call again
// with the same bytes and more. An empty request has n > 0 and no arguments, and gets
// no reply. An error is a ProtocolError, or TooLarge.
func (p *Parser) Parse(buf []byte) (args [][]byte, n int, err error) {
	if p.Limits.Args == 0 {
		p.Limits = Default
	}
	if clear(p.args); cap(p.args) > keptArgs { // or they would pin a large buffer
		p.args = nil
	}
	p.args = p.args[:0]
	if len(buf) == 0 {
		return nil, 0, nil
	}
	if p.inline = buf[0] != '*'; p.inline {
		return p.parseInline(buf)
	}
	if p.checked == 0 {
		if args, n := p.parseShort(buf); n > 0 {
			return args, n, nil
		}
	} else {
		// Collect the arguments only once all are here, so that each byte is visited twice at most.
		if n, err := p.scan(buf, p.checked, p.missing, false); n == 0 {
			return nil, 0, err
		}
	}
	count, pos := cutLength(buf, 1)
	switch {
	case pos == 0:
		return nil, 0, nil
	case pos < 0:
		return nil, 0, ProtocolError("invalid multibulk length")
	case count > p.Limits.Args:
		return nil, 0, TooLarge{ProtocolError(p.Limits.refusal + " multibulk length")}
	}
	if n, err = p.scan(buf, pos, count, true); n == 0 {
		return nil, 0, err
	}
	return slices.Clip(p.args), n, nil
}

// ParseNext is Parse for what follows a whole request, but leaves the arguments since the last Parse valid. It takes only
// an array that is whole and well formed. For anything else n is 0, and Parse will tell what that is.
func (p *Parser) ParseNext(buf []byte) (args [][]byte, n int) {
	if len(buf) == 0 || buf[0] != '*' {
		return nil, 0
	}
	if args, n := p.parseShort(buf); n > 0 {
		return args, n
	}
	count, pos := cutLength(buf, 1)
	if pos <= 0 || count > p.Limits.Args {
		return nil, 0
	}
	earlier := len(p.args)
	n, _ = p.scan(buf, pos, count, true)
	if p.checked = 0; n == 0 {
		return nil, 0
	}
	return slices.Clip(p.args[earlier:]), n
}

// parseShort is ParseNext for a request of short strings (short.go).
func (p *Parser) parseShort(buf []byte) (args [][]byte, n int) {
	count, at := CutShortCount(buf)
	if at == 0 || count > p.Limits.Args || p.Limits.ArgBytes < ShortBytes {
		return nil, 0
	}
	earlier := len(p.args)
	if cap(p.args) < earlier+count {
		p.args = slices.Grow(p.args, count)
	}
	args = p.args[earlier : earlier+count : earlier+count]
	if n = CutShortStrings(buf, at, args); n == 0 || n > p.Limits.RequestBytes {
		clear(args)
		return nil, 0
	}
	p.args = p.args[:earlier+count]
	return args, n
}

// Inline reports whether the last request was a line of words.
func (p *Parser) Inline() bool { return p.inline }

// Needs is the least length that an incomplete request will have, by what it has declared so far.
func (p *Parser) Needs() int {
	if p.checked == 0 {
		return 0
	}
	return p.needs
}

// Missing counts the arguments of an incomplete request that have yet to come in full.
func (p *Parser) Missing() int {
	if p.checked == 0 {
		return 0
	}
	return p.missing
}

// Reset forgets an incomplete request.
func (p *Parser) Reset() { p.checked = 0 }

// scan passes over count arguments from pos and returns their end, or 0.
func (p *Parser) scan(buf []byte, pos, count int, collect bool) (int, error) {
	needs := len(buf) + 1
	for ; count > 0 && pos < len(buf); count-- {
		if buf[pos] != '$' {
			return 0, ProtocolError("expected '$', got '" + string(buf[pos:pos+1]) + "'")
		}
		size, start := cutLength(buf, pos+1)
		if start == 0 {
			break
		}
		end := start + size
		switch {
		case start < 0 || size < 0:
			return 0, ProtocolError("invalid bulk length")
		case size > p.Limits.ArgBytes || end+2 > p.Limits.RequestBytes:
			return 0, TooLarge{ProtocolError(p.Limits.refusal + " bulk length")}
		}
		if end+2 > len(buf) {
			needs = end + 2
			break
		}
		if buf[end] != '\r' || buf[end+1] != '\n' {
			return 0, ProtocolError("invalid CRLF in request")
		}
		if collect {
			p.args = append(p.args, buf[start:end:end])
		}
		pos = end + 2
	}
	if count > 0 {
		p.checked, p.missing, p.needs = pos, count, needs
		return 0, nil
	}
	p.checked = 0
	return pos, nil
}

// cutLength reads the number and line end at buf[i:]. next is what follows them, 0 if
// more bytes are needed, or -1 if they are malformed.
func cutLength(buf []byte, i int) (n, next int) {
	const maxDigits = 18
	negative := i < len(buf) && buf[i] == '-'
	if negative {
		i++
	}
	first := i
	for ; i < len(buf) && buf[i]-'0' <= 9; i++ {
		if i-first == maxDigits {
			return 0, -1
		}
		n = n*10 + int(buf[i]-'0')
	}
	switch {
	case i == len(buf):
		return 0, 0
	case buf[i] != '\r' || i == first || buf[first] == '0' && (negative || i > first+1):
		return 0, -1
	case i+1 == len(buf):
		return 0, 0
	case buf[i+1] != '\n':
		return 0, -1
	case negative:
		n = -n
	}
	return n, i + 2
}

func (p *Parser) parseInline(buf []byte) ([][]byte, int, error) {
	buf = buf[:min(len(buf), p.Limits.InlineBytes)]
	i := bytes.IndexByte(buf[p.checked:], '\n')
	if i < 0 {
		if p.checked, p.needs = len(buf), len(buf)+1; len(buf) == p.Limits.InlineBytes {
			return nil, 0, TooLarge{"too big inline request"}
		}
		return nil, 0, nil
	}
	n := p.checked + i + 1
	p.checked = 0
	if !p.split(buf[:n-1]) {
		return nil, 0, ProtocolError("unbalanced quotes in request")
	}
	if isHTTP(p.args) {
		return nil, 0, ProtocolError("this port speaks the Redis protocol, not HTTP")
	}
	if isProxyHeader(p.args) {
		return nil, 0, errProxyHeader
	}
	return slices.Clip(p.args), n, nil
}
