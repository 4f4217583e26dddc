package changes

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// A conn is an authenticated connection to a node.
type conn struct {
	net.Conn
	in        *reader
	roundTrip time.Duration // how long TCP took to connect
	release   func() bool
}

// dial connects to a node. The connection is closed when ctx ends.
func dial(ctx context.Context, cfg *Config, addr string) (*conn, error) {
	began := time.Now()
	raw, err := (&net.Dialer{Timeout: silenceLimit}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: raw, roundTrip: time.Since(began)}
	c.release = context.AfterFunc(ctx, func() { raw.Close() })
	if cfg.TLS != nil {
		settings := cfg.TLS.Clone()
		if settings.ServerName == "" {
			settings.ServerName, _, _ = net.SplitHostPort(addr)
		}
		c.Conn = tls.Client(raw, settings)
	}
	c.in = &reader{src: c.Conn, addr: addr}

	switch {
	case cfg.User != "":
		_, err = c.call("AUTH", cfg.User, cfg.Password)
	case cfg.Password != "":
		_, err = c.call("AUTH", cfg.Password)
	}
	if err != nil {
		c.close()
		return nil, err
	}
	return c, nil
}

// call sends one command and waits for its reply.
func (c *conn) call(args ...string) (any, error) {
	if err := c.SetDeadline(time.Now().Add(silenceLimit)); err != nil {
		return nil, err
	}
	if _, err := c.Write(appendCommand(nil, args...)); err != nil {
		return nil, err
	}
	var reply any
	refused := c.in.refusal()
	if refused == nil {
		reply = c.in.value(0)
	}
	if c.in.err != nil {
		return nil, c.in.err
	}
	if refused != nil {
		return nil, refused
	}
	return reply, c.SetDeadline(time.Time{})
}

func (c *conn) close() {
	c.release()
	c.Close()
}
