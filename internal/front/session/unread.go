package session

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// unreadDeadline is when to give up on a client that is not reading its replies.
//
// The reply to a write may hold the only copy of what it popped. So that is kept until others wait for its memory, and
// even then for a minute. But a client that is stuck in sending a pipeline would never come to read.
func (s *session) unreadDeadline(now host.Instant) host.Instant {
	switch idle := time.Duration(s.idleTimeout.Load()); {
	case !s.owesWrite || s.socket.Arriving() || s.killed || s.reader != nil || s.hearsMessages():
		return min(s.wroteAt.Add(stallTime), s.stallDeadline(max(s.wroteAt, s.heardAt), now, s.output(), &s.requests))
	case s.output().InTheWay() || s.requests.InTheWay():
		return s.wroteAt.Add(stallTime)
	case idle > 0:
		return s.wroteAt.Add(max(idle, stallTime))
	}
	return host.Never
}
