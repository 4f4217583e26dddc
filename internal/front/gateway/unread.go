package gateway

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// unreadDeadline is when to give up on a client that is not reading its replies.
//
// The reply to a write may hold the only copy of what it popped. So that is kept for as long as there is memory to spare.
// But a client that is stuck in sending a pipeline would never come to read.
func (c *client) unreadDeadline() host.Instant {
	w, due := c.worker, c.wroteAt.Add(stallTime)
	switch {
	case w.now < due || !c.owesWrite && !c.socket.Owes() || c.socket.Arriving() || c.leaving() || c.consumer != nil || c.state.Subscribed:
	case w.now >= c.owedUntil():
	case w.budget.used() <= w.budget.limit/2:
		return w.now.Add(time.Second) // to look again
	}
	return due
}

// owedUntil is how long the reply to a write is kept if it is in nobody's way.
func (c *client) owedUntil() host.Instant {
	if idle := c.worker.cfg.IdleTimeout; idle > 0 {
		return c.wroteAt.Add(max(idle, stallTime))
	}
	return host.Never
}
