package commandtest

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/front/resp"
)

// Reply is a reply as it was sent, with nothing lost of its kind.
type Reply struct {
	Kind  byte // its first byte, or '_' for RESP2's null string and 'N' for its null array
	Text  string
	Parts []Reply
}

// CutReply reads the first reply in b, or returns false if it is not all there.
func CutReply(b []byte) (r Reply, rest []byte, ok bool) {
	e, rest, ok := resp.CutElement(b)
	if r = (Reply{Kind: e.Kind, Text: string(e.Text)}); ok && e.Kind == '_' && b[0] == '*' {
		r.Kind = 'N'
	}
	for i := 0; ok && i < e.Len; i++ {
		var part Reply
		part, rest, ok = CutReply(rest)
		r.Parts = append(r.Parts, part)
	}
	return r, rest, ok
}

// String gives the kind, then the text or the parts: *[$"a" :1 _].
func (r Reply) String() string {
	switch r.Kind {
	case '*', '%', '~', '>':
		parts := make([]string, len(r.Parts))
		for i, part := range r.Parts {
			parts[i] = part.String()
		}
		return fmt.Sprintf("%c[%s]", r.Kind, strings.Join(parts, " "))
	case '$', '=':
		return fmt.Sprintf("%c%q", r.Kind, r.Text)
	}
	return string(rune(r.Kind)) + r.Text
}

// Conn sends commands to one server, and follows no redirect.
type Conn struct {
	net.Conn
	unread []byte
}

const timeout = 30 * time.Second

// Dial connects in RESP2 or RESP3, with any further options of HELLO.
func Dial(addr string, proto int, options ...string) (*Conn, error) {
	socket, err := net.DialTimeout("tcp", addr, timeout)
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: socket}
	r, err := c.Do(append([]string{"HELLO", fmt.Sprint(proto)}, options...)...)
	if err == nil && r.Kind == '-' {
		err = fmt.Errorf("HELLO: %s", r.Text)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Do sends a command and reads its reply. An error reply is not an error.
func (c *Conn) Do(args ...string) (Reply, error) {
	if err := c.Send(args); err != nil {
		return Reply{}, err
	}
	return c.Receive()
}

// Send sends commands in one write, and reads nothing.
func (c *Conn) Send(commands ...[]string) error {
	var w resp.Writer
	for _, args := range commands {
		w.Strings(args...)
	}
	if err := c.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := c.Write(w.Buf)
	return err
}

// Receive reads the next reply.
func (c *Conn) Receive() (Reply, error) {
	if err := c.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return Reply{}, err
	}
	for {
		if r, rest, ok := CutReply(c.unread); ok {
			c.unread = rest
			return r, nil
		}
		c.unread = slices.Grow(c.unread, 4096)
		n, err := c.Read(c.unread[len(c.unread):cap(c.unread)])
		if err != nil {
			return Reply{}, err
		}
		c.unread = c.unread[:len(c.unread)+n]
	}
}
