package conn

import (
	"errors"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/resp"
)

// A request that is not to be kept gets its error, and is dropped as it arrives. Its connection stays, as for a Cutoff.

// ErrTooLarge is the reply to a request past resp.Default.
const ErrTooLarge = "ERR the request is too large: it holds at most 32 MiB and 1,048,576 arguments of up to 16 MiB, or 64 KiB inline"

// Unkept is given the error, if any, with which the parser has found no whole request. If that request is to be skipped, it
// returns arguments that stand for it. It passes on only an error that ends the connection.
func (c *Conn) Unkept(err error, rights auth.Rights) (standIn [][]byte, _ error) {
	const longBytes = 16 << 10
	if err == nil && (!c.Cutoff.On() || c.Parser.Needs() < longBytes || c.Parser.Inline()) {
		return nil, nil
	}
	if _, tooLarge := errors.AsType[resp.TooLarge](err); err != nil && (!tooLarge || rights == 0) {
		return nil, err
	}
	name, known := c.Parser.Name(c.Socket.Input())
	if !known { // only its count has come. If it is a WATCH, its transaction must not run unguarded.
		name = []byte("watch")
	}
	return [][]byte{name, nil}, nil
}

// Skip drops what has come of such a request, and reports whether that was the last of it.
func (c *Conn) Skip() (ended bool, err error) {
	n, ended, err := c.Parser.Skip(c.Socket.Input())
	c.Socket.Take(n)
	c.Socket.Shrink()
	return ended, err
}
