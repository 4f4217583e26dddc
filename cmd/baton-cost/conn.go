package main

import (
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// conn is a client's connection.
type conn struct {
	socket host.Conn
	in     []byte
	taken  int // of that
	out    resp.Writer
	sent   []sent
}

func (l *load) dial(addr string) *conn { return &conn{socket: must(l.Dial(addr, time.Second))} }

func flush(conns []*conn) {
	for _, c := range conns {
		if len(c.out.Buf) > 0 {
			must(c.socket.Write(c.out.Buf))
			c.out.Buf = c.out.Buf[:0]
		}
	}
}

// reply returns the next, which is good until the next call. An error ends the run.
func (c *conn) reply() []byte {
	for {
		reply, _, whole := resp.CutReply(c.in[c.taken:])
		if whole && reply[0] == '-' {
			panic(fmt.Sprintf("a command got %q", reply))
		}
		if whole {
			c.taken += len(reply)
			return reply
		}
		c.in = slices.Delete(c.in, 0, c.taken)
		c.in, c.taken = slices.Grow(c.in, max(len(c.in), 8<<10)), 0
		n := must(c.socket.Read(c.in[len(c.in):cap(c.in)]))
		c.in = c.in[:len(c.in)+n]
	}
}

func (c *conn) call(args ...string) []byte {
	c.out.Strings(args...)
	flush([]*conn{c})
	return c.reply()
}
