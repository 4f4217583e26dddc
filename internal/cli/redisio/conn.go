// Package redisio is what moving in and the way back share: it finds the primaries of a Redis or Valkey, and reads
// and writes whole keys on any server that takes Redis's commands, Baton's included.
package redisio

import (
	"context"
	"errors"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"example.com/baton/client"
	"example.com/baton/internal/front/resp"
)

// DefaultPatience is how long a server may be silent while it owes a reply. Redis's replicas wait as long.
const DefaultPatience = time.Minute

// A Conn is a pipeline: add commands, and then take their replies. A reply is nil, an int64, a []byte, a []any, or the
// error with which the server refused. After a failure of the connection, every reply is that error.
type Conn struct {
	Addr     string
	Patience time.Duration
	// AtWork, if it is set, is asked whenever the patience is over. If it reports true, the wait goes on.
	AtWork func() bool
	// Heard, if it is set, counts the bytes that are read.
	Heard *atomic.Int64

	conn     *client.Conn
	release  func() bool
	in       *client.Reader
	queue    Queue
	database int // as the server numbers it
	swap     Swap
	owed     []bool // for each command that was added, whether it is one of our own SELECTs
	writing  chan struct{}
}

// Dial returns a connection that lasts no longer than ctx.
func Dial(ctx context.Context, addr string, login client.Login, patience time.Duration) (*Conn, error) {
	dialing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := client.Dial(dialing, addr, login)
	if err != nil {
		return nil, err
	}
	c := &Conn{Addr: addr, Patience: patience, conn: conn}
	c.in, c.release = client.NewReader(c, addr), context.AfterFunc(ctx, func() { conn.Close() })
	return c, nil
}

// Read reads bytes that are no replies, as on a replication link.
func (c *Conn) Read(p []byte) (int, error) {
	for {
		c.renew()
		n, err := c.conn.Read(p)
		if c.Heard != nil {
			c.Heard.Add(int64(n))
		}
		if n > 0 || !errors.Is(err, os.ErrDeadlineExceeded) || c.AtWork == nil || !c.AtWork() {
			return n, err
		}
	}
}

func (c *Conn) renew() {
	_ = c.conn.SetReadDeadline(time.Now().Add(c.Patience)) // if it is closed, Read says so
}

// Post sends a command whose reply, if it has one, is left to Read.
func (c *Conn) Post(args ...string) error {
	_, err := c.conn.Write(client.AppendCommand(nil, args...))
	return err
}

// Close may be called on nil.
func (c *Conn) Close() {
	if c != nil {
		c.release()
		c.conn.Close()
	}
}

// Err returns the failure of the connection, if it has failed.
func (c *Conn) Err() error { return c.in.Err() }

// Select makes the commands that follow use a database. If that is refused, the connection fails.
func (c *Conn) Select(database int) {
	if database = c.swap.Of(database); database != c.database {
		c.Add("SELECT", Number(int64(database)))
		c.database, c.owed[len(c.owed)-1] = database, true
	}
}

// Queue is commands that have not been sent.
type Queue struct {
	out      resp.Writer
	commands int
}

// Add appends a command.
func (q *Queue) Add(name string, args ...[]byte) {
	q.out.Array(1 + len(args))
	q.out.BulkString(name)
	for _, arg := range args {
		q.out.Bulk(arg)
	}
	q.commands++
}

// Reset empties the queue, and keeps its memory.
func (q *Queue) Reset() { q.out.Buf, q.commands = q.out.Buf[:0], 0 }

// Len counts the commands.
func (q *Queue) Len() int { return q.commands }

// Bytes returns the size of the commands.
func (q *Queue) Bytes() int { return len(q.out.Buf) }

// Add queues a command.
func (c *Conn) Add(name string, args ...[]byte) {
	c.queue.Add(name, args...)
	c.owed = append(c.owed, false)
}

// AddTransaction queues some commands between MULTI and EXEC.
func (c *Conn) AddTransaction(q *Queue) {
	c.Add("MULTI")
	c.AddAll(q)
	c.Add("EXEC")
}

// AddAll queues some commands.
func (c *Conn) AddAll(q *Queue) {
	c.queue.out.Raw(q.out.Buf)
	c.owed = append(c.owed, make([]bool, q.commands)...)
}

// Unsent returns the size of the queue.
func (c *Conn) Unsent() (bytes int) { return c.queue.Bytes() }

// Send starts to send the queue. It does not wait, since a server may take no more until its replies are read.
func (c *Conn) Send() {
	if len(c.queue.out.Buf) == 0 {
		return
	}
	queue, earlier, done := c.queue.out.Buf, c.writing, make(chan struct{})
	c.queue.out.Buf, c.writing = make([]byte, 0, min(len(queue), 1<<20)), done
	go func() {
		defer close(done)
		if earlier != nil {
			<-earlier
		}
		for part := range slices.Chunk(queue, 256<<10) {
			if _, err := c.conn.Write(part); err != nil {
				return // the reader finds out too
			}
			c.renew() // a server that is still taking a request owes no reply yet
		}
	}()
}

// Reply sends the queue, and returns the oldest reply that is owed.
func (c *Conn) Reply() any {
	for c.Send(); ; {
		reply, isSelect := c.value(0), c.owed[0]
		c.owed = c.owed[1:]
		switch refusal, _ := reply.(error); {
		case c.Err() != nil:
			return c.Err()
		case !isSelect:
			return reply
		case refusal != nil:
			c.in.Fail(refusal)
		}
	}
}

func (c *Conn) value(depth int) any {
	switch c.in.Peek() {
	case '-':
		return c.in.Refusal()
	case ':':
		return c.in.Int()
	case '*':
		var items []any
		for n := c.in.Array(); n > 0 && c.Err() == nil; n-- {
			if depth == 8 {
				c.in.Fail(errors.New("a reply nests too deeply"))
			}
			items = append(items, c.value(depth+1))
		}
		return items
	}
	if b := c.in.Bytes(); b != nil {
		return b
	}
	return nil
}

// Replies takes the next n replies. It returns the last, and the first error among them or their items.
func (c *Conn) Replies(n int) (last any, err error) { return c.replies(n, nil) }

func (c *Conn) replies(n int, excused func(error) bool) (last any, err error) {
	note := func(reply any) {
		if refusal, refused := reply.(error); refused && err == nil && (excused == nil || !excused(refusal)) {
			err = refusal
		}
	}
	for range n {
		last = c.Reply()
		note(last)
		for _, item := range Items(last) {
			note(item)
		}
	}
	return last, err
}

// Finish takes every reply that is owed, as Replies does.
func (c *Conn) Finish() (last any, err error) { return c.Replies(c.awaited()) }

func (c *Conn) awaited() (n int) {
	for _, isSelect := range c.owed {
		if !isSelect {
			n++
		}
	}
	return n
}

// Call adds a command, and finishes.
func (c *Conn) Call(name string, args ...string) (any, error) {
	words := make([][]byte, len(args))
	for i, arg := range args {
		words[i] = []byte(arg)
	}
	c.Add(name, words...)
	return c.Finish()
}

// Items returns an array's items, and none for any other reply.
func Items(reply any) []any {
	items, _ := reply.([]any)
	return items
}

// Item returns an item of an array, or nil.
func Item(reply any, i int) any {
	if items := Items(reply); i < len(items) {
		return items[i]
	}
	return nil
}

// Field returns a field of a reply that is a map, or nil.
func Field(reply any, name string) any {
	for pair := range slices.Chunk(Items(reply), 2) {
		if string(Bytes(pair[0])) == name {
			return pair[len(pair)-1]
		}
	}
	return nil
}

// Bytes returns a string, and nil for any other reply.
func Bytes(reply any) []byte {
	b, _ := reply.([]byte)
	return b
}

// Int returns an integer, or the one that a string holds, and else 0.
func Int(reply any) int64 {
	n, ok := reply.(int64)
	if !ok {
		n, _ = resp.ParseInt(Bytes(reply))
	}
	return n
}

// Number returns n as an argument.
func Number(n int64) []byte { return strconv.AppendInt(nil, n, 10) }
