package base

import (
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// An outbox keeps a buffer above KeptOutBytes until it has not been needed for keptOutTime.
const (
	KeptOutBytes = 16 << 10
	keptOutTime  = time.Second
)

// Outbox is the bytes on their way into a socket.
type Outbox struct {
	resp.Writer
	Sent     int
	Blocked  bool // the socket did not take all that it was last offered
	MidReply bool // it ends inside a reply, so no push may follow yet
	largeAt  host.Instant
}

// Unsent counts the bytes that the socket has yet to take.
func (o *Outbox) Unsent() int { return len(o.Buf) - o.Sent }

// Flush writes as much as the socket takes.
func (o *Outbox) Flush(s *loop.Socket, now host.Instant) (n int, err error) {
	return o.FlushFirst(o.Unsent(), s, now)
}

// FlushFirst offers it only so many bytes.
func (o *Outbox) FlushFirst(bytes int, s *loop.Socket, now host.Instant) (n int, err error) {
	if len(o.Buf) > KeptOutBytes {
		o.largeAt = now
	}
	n, err = s.Write(o.Buf[o.Sent:][:bytes])
	o.Sent += n
	if o.Blocked = n < bytes; o.Unsent() <= o.Sent {
		o.Buf, o.Sent = host.AppendLong(o.Buf[:0], o.Buf[o.Sent:]), 0
	}
	return n, err
}

// Shrink frees a large buffer that is no longer used, and says when to try again.
func (o *Outbox) Shrink(now host.Instant) host.Instant {
	if cap(o.Buf) <= KeptOutBytes || len(o.Buf) > 0 {
		return host.Never
	}
	if due := o.largeAt.Add(keptOutTime); now < due {
		return due
	}
	o.Buf = nil
	return host.Never
}
