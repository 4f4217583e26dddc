package system

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"example.com/baton/internal/host"
)

// connPoller serves one connection from one goroutine, which parks in Go's own poller.
// It is the other side of a trade-off, here to be measured.
type connPoller struct {
	conn *conn
	// owing reports that replies are held. The goroutine then waits for them on a channel,
	// as a plain Go server would, which saves a read that finds nothing.
	owing   func() bool
	bell    chan struct{}
	timer   *time.Timer
	reading atomic.Bool
	// deadline is the connection's for reads, kept so that it is seldom set.
	deadline time.Time
	buf, in  []byte
	err      error
	token    uint32
	attached bool
}

// NewConnPoller returns a poller for c alone.
func (*Host) NewConnPoller(c host.Conn, owing func() bool) host.Poller {
	return &connPoller{conn: c.(*conn), owing: owing, bell: make(chan struct{}, 1), timer: time.NewTimer(time.Hour), buf: make([]byte, 4<<10)}
}

func (p *connPoller) Attach(_ host.Conn, token uint32) (host.Socket, error) {
	p.token, p.attached = token, true
	return p, nil
}

func (p *connPoller) Wait(timeout time.Duration, tokens []uint32) []uint32 {
	if timeout == 0 {
		return tokens
	}
	if timeout < 0 {
		timeout = time.Hour
	}
	if !p.attached || len(p.in) > 0 || p.err != nil || p.owing() {
		p.timer.Reset(timeout)
		select {
		case <-p.bell:
		case <-p.timer.C:
		}
		return tokens
	}
	if due := time.Now().Add(timeout); p.deadline.IsZero() || due.Before(p.deadline.Add(-time.Millisecond)) {
		p.deadline = due
		_ = p.conn.tcp.SetReadDeadline(due)
	}
	p.reading.Store(true)
	defer p.reading.Store(false)
	select {
	case <-p.bell:
		return tokens
	default:
	}
	n, err := p.conn.stream.Read(p.buf)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		p.deadline = time.Time{}
		return tokens
	}
	if p.in, p.err = p.buf[:n], err; n == len(p.buf) && n < 256<<10 {
		p.buf = make([]byte, 2*n)
	}
	return append(tokens, p.token)
}

func (p *connPoller) Wake() {
	select {
	case p.bell <- struct{}{}:
	default:
	}
	if p.reading.Load() {
		_ = p.conn.tcp.SetReadDeadline(time.Unix(1, 0))
	}
}

func (p *connPoller) Read(b []byte) (int, bool, error) {
	if len(p.in) == 0 {
		return 0, false, p.err
	}
	n := copy(b, p.in)
	p.in = p.in[n:]
	return n, len(p.in) > 0, nil
}

func (p *connPoller) Write(b []byte) (int, error) { return p.conn.stream.Write(b) }

func (p *connPoller) Close() error { return p.conn.Close() }
