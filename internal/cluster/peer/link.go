package peer

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

const keptOutputBytes = 4 << 20

// Link is a connection on a loop. It can gather frames before it has a socket.
type Link struct {
	Remote Identity
	// Told is the edition of the address book that the link has carried.
	Told uint64
	// ToldPulse says that it has carried the key of this node's pulse.
	ToldPulse bool
	socket    *loop.Socket
	trust     trust
	first     [][]byte // to be written before out
	out       []byte
	sent      int
}

// Attach hands c to the task's loop.
func (l *Link) Attach(t *loop.Task, c *Conn) (err error) {
	l.Remote, l.trust = c.Remote, c.trust
	l.socket, err = t.Attach(c.Conn)
	return err
}

// Connected reports whether the link has a socket.
func (l *Link) Connected() bool { return l.socket != nil }

// Stuck reports that it has one, whose packets the network loses.
func (l *Link) Stuck() bool { return l.socket != nil && l.socket.Stuck() }

// Frame queues a frame whose payload fill appends, unless it appends nothing.
func (l *Link) Frame(fill func([]byte) []byte) {
	l.FrameWithTail(func(out []byte) (_, tail []byte) { return fill(out), nil })
}

// FrameWithTail is Frame for a payload that may end with a tail. That is sent from where it is, and so must never change.
func (l *Link) FrameWithTail(fill func([]byte) (out, tail []byte)) {
	start := len(l.out)
	out, tail := fill(startFrame(l.out))
	if len(out) == start+frameHeaderBytes {
		l.out = out[:start]
		return
	}
	if sealFrame(out[start:], tail); len(tail) > 0 {
		l.first, out, l.sent = append(l.first, out[l.sent:], tail), nil, 0
	}
	l.out = out
}

// Queued is the number of bytes that the socket has not yet taken.
func (l *Link) Queued() int {
	n := len(l.out) - l.sent
	for _, part := range l.first {
		n += len(part)
	}
	return n
}

// Flush writes as much as the socket takes.
func (l *Link) Flush() error {
	if l.socket == nil {
		return nil
	}
	if err := l.trust.Check(); err != nil {
		return err
	}
	for len(l.first) > 0 {
		n, err := l.socket.Write(l.first[0])
		if l.first[0] = l.first[0][n:]; err != nil || len(l.first[0]) > 0 {
			return err
		}
		l.first = slices.Delete(l.first, 0, 1)
	}
	n, err := l.socket.Write(l.out[l.sent:])
	switch l.sent += n; {
	case l.Queued() == 0 && cap(l.out) > keptOutputBytes:
		l.out, l.sent = nil, 0
	case l.Queued() <= l.sent:
		l.out, l.sent = host.AppendLong(l.out[:0], l.out[l.sent:]), 0
	}
	return err
}

// Receive reads once, and hands each whole frame's payload to handle, which may keep it only if it is longer than loop.LongBytes.
func (l *Link) Receive(handle func(payload []byte) error) error {
	s := l.socket
	if s == nil {
		return nil
	}
	if err := l.trust.Check(); err != nil {
		return err
	}
	_, readErr := s.Fill()
	for l.socket == s && len(s.Input()) >= frameHeaderBytes {
		in := s.Input()
		n, err := payloadBytes(in, maxFrameBytes)
		if err != nil {
			return err
		}
		if len(in) < frameHeaderBytes+n {
			s.Expect(frameHeaderBytes + n)
			break
		}
		payload := in[frameHeaderBytes : frameHeaderBytes+n]
		s.Take(frameHeaderBytes + n)
		if err := checkFrame(in, payload); err != nil {
			return err
		}
		if err := handle(payload); err != nil {
			return err
		}
	}
	return readErr
}

// Close closes the socket and drops what is queued.
func (l *Link) Close() {
	if l.socket != nil {
		l.socket.Close()
	}
	*l = Link{}
}

// Outbound is a link that this node dials, and dials again when it breaks.
type Outbound struct {
	Link
	Endpoint *Endpoint
	Loop     *loop.Loop
	Task     *loop.Task // runs when a dial ends, and when the socket changes
	To       partmap.NodeID
	Purpose  Purpose
	// Silence, unless it is zero, is given to each connection's LimitSilence.
	Silence time.Duration
	// Err is why the last dial failed, or nil if it did not.
	Err error
	// Reached is the address at which the last good dial found the node, or nil.
	Reached host.Addr

	dialling bool
	backoff  time.Duration
	retryAt  host.Instant
}

// Connect starts a dial if the link needs one and it is time.
func (o *Outbound) Connect(addr string, now host.Instant) {
	const minBackoff, maxBackoff = 10 * time.Millisecond, 250 * time.Millisecond
	if o.Connected() || o.dialling {
		return
	}
	if now < o.retryAt {
		o.Task.RunBy(o.retryAt)
		return
	}
	o.dialling, o.retryAt = true, now.Add(minBackoff)
	o.Endpoint.Host.Go(func() {
		c, err := o.Endpoint.Dial(addr, o.To, o.Purpose)
		if err == nil && o.Silence > 0 {
			c.LimitSilence(o.Silence)
		}
		o.Loop.Do(func() {
			if o.dialling = false; err == nil {
				o.Reached = c.RemoteAddr()
				err = o.Attach(o.Task, c)
			}
			if o.Err = err; err == nil {
				o.backoff = 0
			} else {
				o.Close()
				// The first retry is at once. A killed node's sockets close one by one, so its port may have taken this
				// dial just before it closed, and only the next is refused. The pause counts from the dial's start,
				// so a silent peer is always being dialled, and is reached as soon as a cut heals.
				o.retryAt = now.Add(o.backoff)
				o.backoff = min(max(2*o.backoff, minBackoff), maxBackoff)
			}
			o.Task.Post()
		})
	})
}

// Hurry lets the next Connect dial at once, since the peer has shown a sign of life.
func (o *Outbound) Hurry() { o.retryAt, o.Err = 0, nil }
