package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/redis/go-redis/v9"
)

// ErrUnavailable means that a node is out of reach, or is not serving a partition at
// the moment. Another try, at whichever node is its active by then, may succeed.
var ErrUnavailable = errors.New("unavailable")

// Conn is one authenticated connection, for commands that depend on those before them.
type Conn struct{ conn *conn }

// Dial connects to one node.
func (c *Client) Dial(ctx context.Context, addr string) (*Conn, error) {
	conn, err := c.connect(ctx, addr)
	if err != nil {
		return nil, transient(addr, err)
	}
	return &Conn{conn}, nil
}

// Call returns a command's reply: a string, an int64 or nil. It waits for as long as ctx lasts.
func (c *Conn) Call(ctx context.Context, args ...any) (any, error) {
	defer context.AfterFunc(ctx, func() { c.conn.socket.Close() })()
	reply, err := c.conn.Do(ctx, args...).Result()
	if err == nil || errors.Is(err, redis.Nil) {
		return reply, nil
	}
	switch code, _, _ := strings.Cut(err.Error(), " "); code {
	case "MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING":
	default:
		err = explain(ctx, err)
	}
	return nil, transient(c.conn.addr, err)
}

// Close closes the connection.
func (c *Conn) Close() { c.conn.Close() }

func transient(addr string, err error) error {
	if errors.As(err, new(Refusal)) {
		return fmt.Errorf("%s: %w", addr, err)
	}
	return fmt.Errorf("%s is %w: %w", addr, ErrUnavailable, err)
}
