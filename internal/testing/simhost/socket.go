package simhost

import (
	"hash/crc32"
	"net"
	"os"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
)

type conn struct {
	endpoint *endpoint
	timeout  time.Duration
	exposed  bool
}

func newConn(e *endpoint) *conn {
	port := e.process.machine.Port
	return &conn{endpoint: e, timeout: host.Forever, exposed: port != nil && port.PerHandshake > 0}
}

func (c *conn) SetTimeout(d time.Duration) { c.timeout = d }

func (c *conn) RemoteAddr() net.Addr { return c.endpoint.remote }

// await blocks until ready, unless the connection is closed or has been attached.
func (c *conn) await(deadline host.Instant, ready func() bool) error {
	e := c.endpoint
	inTime := e.process.await(&e.waiting, deadline, func() bool { return e.closed || e.socket != nil || ready() })
	switch {
	case e.closed || e.socket != nil:
		return net.ErrClosed
	case !inTime || c.timeout == 0:
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *conn) Read(p []byte) (int, error) {
	e := c.endpoint
	deadline := e.process.deadline(c.timeout)
	e.process.block()
	if err := c.await(deadline, e.readable); err != nil {
		return 0, err
	}
	return e.read(p)
}

func (c *conn) Write(p []byte) (total int, err error) {
	e := c.endpoint
	deadline := e.process.deadline(c.timeout)
	e.process.block()
	writable := func() bool {
		e.wantsRoom = e.room() == 0
		return !e.wantsRoom || e.broken
	}
	for total < len(p) && err == nil {
		if err = c.await(deadline, writable); err == nil {
			var n int
			n, err = e.write(p[total:])
			total += n
		}
	}
	return total, err
}

func (c *conn) Close() error {
	if c.endpoint.socket != nil {
		return net.ErrClosed
	}
	return c.endpoint.closeOnce()
}

func (e *endpoint) closeOnce() error {
	e.process.call()
	if e.closed {
		return net.ErrClosed
	}
	e.close()
	return nil
}

// poller is as strict as the contract allows: it reports each change once, so a
// caller that stops reading too soon hangs here as it would in production.
type poller struct {
	process *Process
	ready   []*socket
	woken   bool
	closed  bool
	waiting waitList
}

// NewPoller implements host.Host.
func (p *Process) NewPoller() (host.Poller, error) { return &poller{process: p}, nil }

func (p *poller) Attach(c host.Conn, token uint32) (host.Socket, error) {
	p.process.call()
	e := c.(*conn).endpoint
	if e.closed || e.socket != nil {
		return nil, net.ErrClosed
	}
	if p.closed {
		e.close()
		return nil, net.ErrClosed
	}
	p.process.world.wakeAll(e.waiting)
	e.socket = &socket{endpoint: e, poller: p, token: token}
	return e.socket, nil
}

func (p *poller) Doze(d time.Duration) { p.process.Sleep(d) }

func (*poller) Rouse() {}

func (p *poller) Wait(timeout time.Duration, tokens []uint32) []uint32 {
	deadline := p.process.deadline(timeout)
	p.process.block()
	p.process.await(&p.waiting, deadline, func() bool { return p.woken || len(p.ready) > 0 })
	for _, s := range p.ready {
		if s.reported = false; !s.endpoint.closed {
			tokens = append(tokens, s.token)
		}
	}
	p.ready, p.woken = p.ready[:0], false
	return tokens
}

func (p *poller) Wake() {
	if p.process.dead {
		return
	}
	p.woken = true
	p.process.world.wakeAll(p.waiting)
	p.process.call()
}

// Close closes the sockets that are still attached, too.
func (p *poller) Close() error {
	if p.closed {
		return net.ErrClosed
	}
	p.closed = true
	for _, e := range slices.Clone(p.process.endpoints) {
		if e.socket != nil && e.socket.poller == p {
			e.close()
		}
	}
	return nil
}

type socket struct {
	endpoint *endpoint
	poller   *poller
	token    uint32
	reported bool // it is in the poller's ready list
}

func (s *socket) report() {
	if p := s.poller; !s.reported {
		s.reported, p.ready = true, append(p.ready, s)
		p.process.world.wakeAll(p.waiting)
	}
}

func (s *socket) Read(p []byte) (int, bool, error) {
	e := s.endpoint
	e.process.call()
	n, err := e.read(p)
	return n, err == nil && (n == len(p) || e.readable()), err
}

func (s *socket) Write(p []byte) (int, error) {
	if m, to := s.endpoint.process.machine, s.endpoint.peer.process.machine; len(p) > 0 {
		if m.Writes++; to != m.lastWritten {
			m.Runs, m.lastWritten = m.Runs+1, to
		}
	}
	s.endpoint.process.call()
	return s.endpoint.write(p)
}

func (s *socket) Undelivered() int { return s.endpoint.undelivered() }

// Stuck counts a cut of either way, since a real one would hold up the acknowledgements.
func (s *socket) Stuck() bool { return s.endpoint.stuck() || s.endpoint.peer.stuck() }

func (s *socket) Silence() time.Duration { return s.endpoint.process.world.now - s.endpoint.heardAt }

// Origin implements host.Traceable, as if each machine were a core.
func (s *socket) Origin() uint8 {
	name, _, _ := net.SplitHostPort(string(s.endpoint.remote))
	return uint8(crc32.ChecksumIEEE([]byte(name)))
}

func (s *socket) Close() error { return s.endpoint.closeOnce() }

// LimitSilence does nothing, since the connections that use it are replaced by then.
func (*conn) LimitSilence(time.Duration) {}
