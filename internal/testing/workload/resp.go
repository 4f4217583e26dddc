package workload

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strconv"
	"strings"

	"example.com/baton/internal/testing/check"
)

// Limits on a reply, far above any that the workload asks for.
const (
	maxBulkBytes = 16 << 20
	maxDepth     = 8
)

var errMalformed = errors.New("malformed reply")

// push is one of RESP3, of which only as much is read as a client that caches strings needs.
type push []any

func appendCommand(b []byte, args []string) []byte {
	b = appendHeader(b, '*', len(args))
	for _, arg := range args {
		b = append(append(appendHeader(b, '$', len(arg)), arg...), "\r\n"...)
	}
	return b
}

func appendHeader(b []byte, kind byte, n int) []byte {
	return append(strconv.AppendInt(append(b, kind), int64(n), 10), "\r\n"...)
}

// ParseReply returns one RESP2 value in the form of check.Event's Reply.
func ParseReply(b []byte) (any, error) { return readReply(bufio.NewReader(bytes.NewReader(b)), 0) }

func readReply(r *bufio.Reader, depth int) (any, error) {
	raw, err := r.ReadSlice('\n')
	if err != nil {
		return nil, err
	}
	line, ok := strings.CutSuffix(string(raw[1:]), "\r\n")
	kind := raw[0]
	switch {
	case !ok || depth > maxDepth:
		return nil, errMalformed
	case kind == '+':
		return line, nil
	case kind == '_':
		return nil, nil
	case kind == '-':
		if code, _, _ := strings.Cut(line, " "); code == "NOGROUP" || code == "BUSYGROUP" { // answers about a key, for the model to judge
			return code, nil
		}
		return check.Error{Text: line}, nil
	}
	n, err := strconv.ParseInt(line, 10, 64)
	switch {
	case err != nil:
		return nil, errMalformed
	case kind == ':':
		return n, nil
	case n == -1 && (kind == '$' || kind == '*'):
		return nil, nil
	case n >= 0 && n <= maxBulkBytes && kind == '$':
		bulk := make([]byte, n+2)
		if _, err := io.ReadFull(r, bulk); err != nil {
			return nil, err
		}
		if string(bulk[n:]) == "\r\n" {
			return string(bulk[:n]), nil
		}
	case n >= 0 && (kind == '*' || kind == '>' || kind == '%'):
		if kind == '%' {
			n *= 2
		}
		items := make([]any, 0, min(n, 64))
		for range n {
			item, err := readReply(r, depth+1)
			if err != nil {
				return nil, err
			}
			items = append(items, item)
		}
		if kind == '>' {
			return push(items), nil
		}
		return items, nil
	}
	return nil, errMalformed
}
