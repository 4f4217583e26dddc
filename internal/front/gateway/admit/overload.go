package admit

import (
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/platform/host"
)

// Waiting slows a client that awaits its replies. But one that shares a connection among callers sends on regardless, and
// its backlog would outlast the surge by far. So a gateway refuses commands that would have to wait, in two cases:
//
//   - A crowd of clients have each been behind for Config.RefuseAfter. One that has that much work again in its input
//     is refused until it has caught up. A few such clients are only slowed, since a bulk load looks the same.
//   - A crowd has stood in a window's line for as long, and a newcomer's turn is over half the timeout away.
//
// A failover leaves a backlog too, so nothing is refused for a while after one.

const (
	// Crowd is shared among the workers, but is at least leastCrowd on each.
	Crowd, leastCrowd = 32, 8
	// leastBacklogBytes is more than a few commands that were sent together.
	leastBacklogBytes = 2 << 10
	// refillTime is how soon the rest of a backlog arrives, once the socket has room for it.
	refillTime = 20 * time.Millisecond
	// A backlog gets so many times as long to clear as the fault that left it lasted, up to two timeouts.
	clearingFactor = 8
)

// overload is what a worker knows of that.
type overload struct {
	behind       Meter // the clients that have lately been found so
	CrowdedUntil host.Instant
	ExcusedUntil host.Instant
}

// arrears is a period in which a client has always had input waiting.
type arrears struct {
	Since    host.Instant // or 0
	Taken    int          // the bytes of the commands that have started
	dryAt    host.Instant // when its input ran out while it was being refused, or 0
	Refusing bool
}

// Crowd is how many of the worker's clients must wait before any is refused.
func (t *Turns) Crowd() int { return max(Crowd/t.Config.Workers, leastCrowd) }

// MayRefuse is false for a while after a fault, and if refusing is turned off.
func (t *Turns) MayRefuse() bool { return t.Config.RefuseAfter > 0 && t.Now >= t.Overload.ExcusedUntil }

// Excuse is called when requests that a fault has held up for so long are answered again.
func (t *Turns) Excuse(fault time.Duration) {
	o := &t.Overload
	o.ExcusedUntil = max(o.ExcusedUntil, t.Now.Add(clearingFactor*min(fault, 2*t.Config.Timeout/clearingFactor)))
}

// FallsBehind is called when a client's next command would have to wait, and reports whether to refuse it instead.
// It has so many bytes of input behind that command.
func (t *Turns) FallsBehind(c *Waiter, backlog int) bool {
	b := &c.Arrears
	switch {
	case b.Since == 0 || !t.MayRefuse() || b.dryAt != 0 && t.Now.Sub(b.dryAt) >= refillTime:
		*b = arrears{Since: t.Now}
	case t.Now.Sub(b.Since) >= t.Config.RefuseAfter:
		t.countAsBehind(c)
		pace := int(float64(b.Taken) * t.Config.RefuseAfter.Seconds() / t.Now.Sub(b.Since).Seconds())
		stands := backlog >= max(pace, leastBacklogBytes)
		*b = arrears{Since: t.Now, Refusing: stands && t.Now < t.Overload.CrowdedUntil}
	}
	b.dryAt = 0
	return b.Refusing
}

func (t *Turns) countAsBehind(c *Waiter) {
	o, period := &t.Overload, 2*t.Config.RefuseAfter
	count := o.behind.Add(0, t.Now, period)
	if c.behindAt < o.behind.began || c.behindAt == 0 {
		c.behindAt, count = t.Now, o.behind.Add(1, t.Now, period)
	}
	if count >= t.Crowd() {
		o.CrowdedUntil = t.Now.Add(t.Config.RefuseAfter)
	}
}

// RunDry is called when the client has no more input.
func (b *arrears) RunDry(now host.Instant) {
	if !b.Refusing {
		*b = arrears{}
	} else if b.dryAt == 0 {
		b.dryAt = now
	}
}

// TooLong reports whether a command of some weight should not join a window's line.
func (t *Turns) TooLong(l *Line, weight int) bool {
	if l.Waiting < t.Crowd() || !t.MayRefuse() || t.Now.Sub(l.Since) < t.Config.RefuseAfter {
		return false
	}
	pace := t.Lately(l)
	return pace > 0 && min(l.weight, l.Waiting*weight) > pace*base.PeriodsInTimeout/2
}

// LeavesNothingToNote reports whether a command outside a transaction can be refused unseen.
func LeavesNothingToNote(spec *command.Spec) bool {
	return spec.Scope == command.Keyed && !spec.Blocks() || spec.Name == "evalsha"
}
