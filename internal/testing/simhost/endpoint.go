package simhost

import (
	"cmp"
	"io"
	"net"
	"slices"
	"syscall"
	"time"
)

// endpoint is one end of a TCP connection. It keeps everything that is on its way to it:
//
//	inbox: | arrived, not yet read | segment | segment | ...
type endpoint struct {
	process *Process
	peer    *endpoint
	inbound *link
	remote  address

	inbox    []byte
	arrived  int
	segments []segment
	arrival  event         // of the first segment
	held     bool          // the first segment met a cut
	lostAt   time.Duration // when it first did, or 0
	heardAt  time.Duration // when bytes last arrived
	byteTime time.Duration // see Machine

	end       error // what Read returns after the last byte
	broken    bool  // Write fails
	closed    bool
	wantsRoom bool // its last write was short

	waiting waitList
	socket  *socket // once attached
}

// segment is some bytes, or else the end of the stream: io.EOF or a reset.
type segment struct {
	at    time.Duration
	bytes int
	end   error
}

func newEndpoint(p *Process, inbound *link, remote address) *endpoint {
	e := &endpoint{process: p, inbound: inbound, remote: remote, byteTime: inbound.from.ByteTime}
	e.arrival.run = e.arrive
	p.endpoints = append(p.endpoints, e)
	return e
}

// expect puts a segment on its way to e. Segments arrive in order whatever their own times.
func (e *endpoint) expect(bytes int, end error) {
	w := e.process.world
	at := w.now + e.inbound.latency() + min(e.byteTime, e.inbound.from.ByteTime)*time.Duration(len(e.inbox)-e.arrived)
	at += w.bottlenecks[e.inbound].pass(bytes, w.now)
	e.segments = append(e.segments, segment{at, bytes, end})
	if len(e.segments) == 1 && !e.held {
		w.schedule(&e.arrival, at)
	}
}

func (e *endpoint) arrive() {
	w := e.process.world
	if len(e.segments) == 0 {
		return
	}
	if !e.inbound.open() {
		e.held, e.lostAt, w.held = true, cmp.Or(e.lostAt, w.now), append(w.held, e)
		return
	}
	e.lostAt = 0
	due := 0
	for ; due < len(e.segments) && e.segments[due].at <= w.now; due++ {
		e.receive(e.segments[due])
	}
	if e.segments = e.segments[due:]; len(e.segments) > 0 {
		w.schedule(&e.arrival, e.segments[0].at)
	}
	if due > 0 {
		e.changed()
	}
}

// resendAt is when the held data next goes out.
func (e *endpoint) resendAt() time.Duration {
	w := e.process.world
	if !w.BacksOff {
		return w.now + w.upTo(maxRetransmit)
	}
	at := e.lostAt
	for gap := firstResend; at < w.now; gap *= 2 {
		at += gap
	}
	return at
}

// stuck reports that the data on its way to e has been resent twice in vain.
func (e *endpoint) stuck() bool {
	return e.lostAt != 0 && e.process.world.now-e.lostAt > 3*firstResend
}

func (e *endpoint) receive(s segment) {
	switch {
	case e.broken:
	case s.end == syscall.ECONNRESET: //nolint:errorlint // never wrapped
		e.fail(s.end)
	case e.closed && s.end == nil:
		e.broken = true
		e.peer.expect(0, syscall.ECONNRESET)
	default:
		if e.arrived, e.end = e.arrived+s.bytes, s.end; s.bytes > 0 {
			e.heardAt = e.process.world.now
		}
	}
}

// changed tells whoever waits on e to look again.
func (e *endpoint) changed() {
	e.process.world.wakeAll(e.waiting)
	if e.socket != nil && !e.closed {
		e.socket.report()
	}
}

func (e *endpoint) fail(err error) {
	if e.broken = true; e.end == nil {
		e.end = err
	}
	e.changed()
}

// part returns n or, now and then, less.
func (w *World) part(n int) int {
	if n > 1 && w.chance(w.ShortIO) {
		return 1 + w.dice.IntN(n-1)
	}
	return n
}

func (e *endpoint) read(p []byte) (int, error) {
	if e.closed {
		return 0, net.ErrClosed
	}
	if e.arrived == 0 {
		return 0, e.end
	}
	n := copy(p, e.inbox[:e.process.world.part(min(len(p), e.arrived))])
	e.arrived -= n
	if n == len(e.inbox) {
		e.inbox = e.inbox[:0]
	} else {
		e.inbox = e.inbox[n:]
	}
	if e.peer.wantsRoom {
		e.peer.wantsRoom = false
		e.peer.changed()
	}
	return n, nil
}

func (e *endpoint) readable() bool { return e.arrived > 0 || e.end != nil || e.closed }

func (e *endpoint) room() int { return max(0, e.process.world.SocketBytes-len(e.peer.inbox)) }

func (e *endpoint) write(p []byte) (int, error) {
	w := e.process.world
	if e.closed {
		return 0, net.ErrClosed
	}
	if e.broken {
		return 0, syscall.EPIPE
	}
	n := w.part(min(len(p), e.room()))
	w.traceBytes(p[:n])
	e.peer.inbox = append(e.peer.inbox, p[:n]...)
	for left := n; left > 0; {
		bytes := w.part(left)
		e.peer.expect(bytes, nil)
		left -= bytes
	}
	if n < len(p) {
		if e.wantsRoom = e.room() == 0; !e.wantsRoom {
			e.changed()
		}
	}
	return n, nil
}

// close ends the stream. As in TCP, leaving data unread makes that a reset.
func (e *endpoint) close() {
	if e.closed {
		return
	}
	if e.arrived > 0 {
		e.reset()
	} else if !e.broken {
		e.peer.expect(0, io.EOF)
		e.peer.orphan()
	}
	e.forget()
}

func (e *endpoint) forget() {
	e.closed, e.process.endpoints = true, remove(e.process.endpoints, e)
	e.changed()
}

// reset fails e at once, and its peer after some of what was sent.
func (e *endpoint) reset() {
	if !e.broken {
		e.loseUnsent()
		e.peer.expect(0, syscall.ECONNRESET)
		e.fail(syscall.ECONNRESET)
	}
}

// loseUnsent drops the part of what e wrote that had not yet left its machine.
func (e *endpoint) loseUnsent() {
	to, sent := e.peer, 0
	if !to.held {
		sent = e.process.world.dice.IntN(len(to.segments) + 1)
	}
	to.segments = to.segments[:sent]
}

// abandon closes e because its process has died.
func (e *endpoint) abandon() {
	if e.process.world.chance(0.5) {
		e.reset()
	}
	e.close()
}

// LoseConnectionsTo times out a process's connections to some machines, which hear nothing of it.
func (p *Process) LoseConnectionsTo(machines ...*Machine) {
	for _, e := range slices.Clone(p.endpoints) {
		if slices.Contains(machines, e.peer.process.machine) {
			e.fail(syscall.ETIMEDOUT)
		}
	}
}

// vanish closes e because its machine has lost power. The peer learns of it from
// a reset if it writes after the next boot, or else from its keepalive.
func (e *endpoint) vanish() {
	e.loseUnsent()
	e.forget()
	e.broken = false
	e.process.world.After(keepAlive, func() { e.peer.fail(syscall.ETIMEDOUT) })
}
