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
//   - A crowd of clients have each been behind for Config.RefuseAfter, at this gateway or at all that use a node. One that
//     floods is refused until it has caught up: it has sent on meanwhile, and has that much work again in its input.
//     A few such clients are only slowed, since a bulk load looks the same. Once refusals have begun, clients may be
//     behind for only a quarter as long, so that those which are served are served soon.
//   - A crowd has stood in a window's line for as long, and a newcomer's turn is over half the timeout away.
//
// A failover leaves a backlog too, so nothing is refused for a while after one. That does not hold if the crowd is older
// than the fault, and ends once a crowd has more input waiting than is served in a timeout.

const (
	// Crowd is shared among the workers, but is at least leastCrowd on each.
	Crowd, leastCrowd = 32, 8
	// leastBacklogBytes is more than a few commands that were sent together.
	leastBacklogBytes = 2 << 10
	// A backlog to which nothing is added is a batch, whose client awaits its replies. One of mostBatchBytes counts as a
	// flood. So does one of longBatchBytes that has waited too long to be finished in time, or that is for many nodes.
	longBatchBytes, mostBatchBytes = 8 << 10, 64 << 10
	// fewNodes is the most for which batches are left to wait.
	fewNodes = 8
	// refillTime is how soon the rest of a backlog arrives, once the socket has room for it.
	refillTime = 20 * time.Millisecond
	// A backlog gets so many times as long to clear as the fault that left it lasted, up to two timeouts.
	clearingFactor = 8
)

// overload is what a worker knows of that.
type overload struct {
	behind                     Meter // the clients that have lately been found so
	crowdedSince, CrowdedUntil host.Instant
	// unqueued is how long a request takes at best, on the link that a client last had to wait for.
	unqueued     time.Duration
	refusesUntil host.Instant
	linedUpAt    host.Instant // when those in line last made a crowd, among many links

	excusedAt, ExcusedUntil host.Instant
	// backlog is the input of the clients that have been behind since then, and pace how much of it starts in a timeout.
	backlog, pace Meter
}

// arrears is a period in which a client has always had input waiting.
type arrears struct {
	Since    host.Instant // or 0
	Taken    int          // the bytes of the commands that have started
	dryAt    host.Instant // when its input ran out while it was being refused, or 0
	Refusing bool
	received int64 // how much input had come when it began
}

// Crowd is how many of the worker's clients must wait before any is refused.
func (t *Turns) Crowd() int { return max(Crowd/t.Config.Workers, leastCrowd) }

// MayRefuse is false for a while after a fault, and if refusing is turned off.
func (t *Turns) MayRefuse() bool { return t.Config.RefuseAfter > 0 && t.Now >= t.Overload.ExcusedUntil }

// CrowdIsBehind reports an overload that no fault excuses.
func (t *Turns) CrowdIsBehind() bool { return t.MayRefuse() && t.Now < t.Overload.CrowdedUntil }

// Excuse is called when requests that a fault has held up for so long are answered again.
// It had not begun before some time.
func (t *Turns) Excuse(fault time.Duration, began host.Instant) {
	o := &t.Overload
	if o.crowdedSince < began && began < o.CrowdedUntil { // the backlog is older, and would only grow
		return
	}
	until := t.Now.Add(clearingFactor * min(fault, 2*t.Config.Timeout/clearingFactor))
	*o = overload{excusedAt: t.Now, ExcusedUntil: max(o.ExcusedUntil, until)}
}

func (t *Turns) endExcuse() { t.Overload.ExcusedUntil = min(t.Overload.ExcusedUntil, t.Now) }

// Refuses reports that the worker has lately begun to refuse a client that was behind.
func (t *Turns) Refuses() bool { return t.Now < t.Overload.refusesUntil && t.MayRefuse() }

// Patience is for how long a client may be behind.
func (t *Turns) Patience() time.Duration {
	if t.Refuses() {
		return t.Config.RefuseAfter / 4
	}
	return t.longPatience()
}

// longPatience leaves time for a window to grow.
func (t *Turns) longPatience() time.Duration { return t.Config.RefuseAfter + t.Overload.unqueued }

// Floods reports that a client has lately sent on without waiting for its replies, in an overload that still lasts.
func (t *Turns) Floods(c *Waiter) bool { return t.Now < c.floodsUntil && t.Refuses() }

// Input is what a client has sent.
type Input struct {
	Backlog  int           // the bytes that have been read behind its next command
	Received int64         // all that have been read
	Unread   bool          // its socket has more
	Waited   time.Duration // since it was last empty
}

// FallsBehind is called when a client's next command would have to wait, and reports whether to refuse it instead.
func (t *Turns) FallsBehind(c *Waiter, in Input) bool {
	b := &c.Arrears
	switch {
	case b.Since == 0 || t.Config.RefuseAfter == 0 || b.Since < t.Overload.excusedAt || b.dryAt != 0 && t.Now.Sub(b.dryAt) >= refillTime:
		*b = arrears{Since: t.Now, received: in.Received}
	case t.Now.Sub(b.Since) < t.Patience():
	default:
		if !t.MayRefuse() {
			t.reviewExcuse(c, in)
		}
		refusing := t.MayRefuse() && t.judge(c, in)
		*b = arrears{Since: t.Now, received: in.Received, Refusing: refusing}
	}
	b.dryAt = 0
	return b.Refusing
}

// judge is given a client that has been behind for too long, and reports whether to refuse it.
func (t *Turns) judge(c *Waiter, in Input) (refuses bool) {
	t.countAsBehind(c)
	if t.Now >= t.Overload.CrowdedUntil {
		return false
	}
	b := &c.Arrears
	sentOn := in.Received != b.received || in.Unread || in.Backlog >= mostBatchBytes
	holdsUp := in.Backlog >= longBatchBytes && (in.Waited >= t.AnswerTime() || t.hasManyNodes())
	if (sentOn || holdsUp) && in.Backlog >= max(b.paceIn(t.Patience(), t.Now), leastBacklogBytes) {
		c.floodsUntil = t.Now.Add(3 * t.Config.RefuseAfter)
	} else if !t.Floods(c) {
		return false
	}
	t.Overload.refusesUntil = t.Now.Add(t.Config.RefuseAfter)
	return true
}

// hasManyNodes reports that one of them is always behind the rest. Batches that waited for it would leave the others
// idle (journal/bugs/a-batch-was-taken-for-a-flood.md).
func (t *Turns) hasManyNodes() bool { return int(t.LinksUp.Load()) > t.Config.Workers*fewNodes }

// paceIn returns the bytes of the client's that start in some time.
func (b *arrears) paceIn(span time.Duration, now host.Instant) int {
	return int(float64(b.Taken) * span.Seconds() / now.Sub(b.Since).Seconds())
}

// reviewExcuse is given a client that has been behind since a fault. Each one's share is uneven then, so all are added up.
func (t *Turns) reviewExcuse(c *Waiter, in Input) {
	o, period := &t.Overload, 2*t.Config.RefuseAfter
	backlog, pace := o.backlog.Add(in.Backlog, t.Now, period), o.pace.Add(c.Arrears.paceIn(t.Config.Timeout, t.Now), t.Now, period)
	if backlog < pace || in.Backlog < longBatchBytes {
		return
	}
	t.countAsBehind(c)
	if t.Now < o.CrowdedUntil {
		t.endExcuse()
	}
}

// WantedBacklog is how much of a client's input FallsBehind needs to see, if it is soon to judge that.
func (t *Turns) WantedBacklog(c *Waiter) int {
	b := &c.Arrears
	crowded := 2*t.Waiting >= t.Crowd() || t.Now < t.Overload.CrowdedUntil
	switch {
	case b.Since == 0 || t.Config.RefuseAfter == 0 || t.Now.Sub(b.Since) < t.Patience()/2:
		return 0
	case !t.MayRefuse():
		return b.Taken * 3 / 2 * int(t.Config.Timeout/t.Config.RefuseAfter)
	case crowded:
		return b.Taken * 3 / 2
	}
	return 0
}

func (t *Turns) countAsBehind(c *Waiter) {
	o, count := &t.Overload, t.countBehind(0)
	if c.behindAt < o.behind.began || c.behindAt == 0 {
		c.behindAt, count = t.Now, t.countBehind(1)
	}
	if count >= t.Crowd() {
		t.noteCrowd(t.longPatience())
	}
}

// noteCrowd takes a crowd to be behind for some time.
func (t *Turns) noteCrowd(lasts time.Duration) {
	o := &t.Overload
	if t.Now.Sub(o.CrowdedUntil) > t.Config.RefuseAfter {
		o.crowdedSince = t.Now
	}
	o.CrowdedUntil = max(o.CrowdedUntil, t.Now.Add(lasts))
}

// countBehind adds to the clients that have lately been behind, and returns their number.
func (t *Turns) countBehind(more int) int {
	return t.Overload.behind.Add(more, t.Now, 2*t.longPatience())
}

// RunDry is called when the client has no more input.
func (c *Waiter) RunDry(now host.Instant) {
	b := &c.Arrears
	c.rest.until = 0
	if !b.Refusing {
		*b = arrears{}
	} else if b.dryAt == 0 {
		b.dryAt = now
	}
}

// TooLong reports whether a command of some weight should not join a window's line.
func (t *Turns) TooLong(win *Window, weight int) bool {
	l := &win.Line
	if l.Waiting < t.Crowd() || !t.MayRefuse() || t.Now.Sub(max(l.Since, t.undersizedUntil(win))) < t.longPatience() {
		return false
	}
	pace := t.Lately(l)
	return pace > 0 && min(l.weight, l.Waiting*weight) > pace*base.PeriodsInTimeout/2
}

// LeavesNothingToNote reports whether a command outside a transaction can be refused unseen.
func LeavesNothingToNote(spec *command.Spec) bool {
	return spec.Scope == command.Keyed && !spec.Blocks() || spec.Name == "evalsha"
}
