package client

import (
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
)

// The reply to a write may hold the only copy of what it popped, so a client that is owed such a one is never closed. Where
// another would be, to free its memory, it is spared: it starts nothing more until it has read its replies, and what it
// holds counts apart from the budget. That is bounded by starting no pops, and then no scripts or transactions, while
// there is too much. If that lasts, those clients may never read. Others then go on, one such command at a time, which the
// node undoes unless its reply is brief.

const (
	errUndelivered = once.Undelivered
	// sparedPoll is how often a command that waits for those to be read looks again.
	sparedPoll = 20 * time.Millisecond
)

// debt is what a client would lose with its connection.
type debt struct {
	pops int // requests whose replies may hold an element, and are not in the output yet
	// How much of the output is unsent, up to the last reply to a write, and to the last that may hold an element.
	writeBytes, elementBytes int
	spared                   bool
	brief                    bool // its last request is
}

// owe is given each request whose reply has been added to the output.
func (c *client) owe(r *queue.Request) {
	if r.Writes() {
		c.writeBytes = c.out.Unsent()
	}
	if r.MayPop {
		c.pops, c.elementBytes = c.pops-1, c.out.Unsent()
	}
}

// mustStay reports whether closing the connection could lose an element.
func (c *client) mustStay() bool {
	return !c.gone && (!c.leaving() || c.trailing.ends && !c.worker.Hall.draining.Load()) && c.pops+c.elementBytes > 0
}

// shed is for the client that holds the most, when all together hold too much.
func (c *client) shed() {
	if !c.Closed() && (c.out.Blocked && c.Socket.Buffered()-len(c.Socket.Input()) > smallBytes || c.hasWritten && !c.gone && c.holdsMostlyInput()) {
		if refuses := c.refuseRest("clients hold too much memory"); refuses {
			return // that frees its input
		}
	}
	switch {
	case c.Closed():
	case c.mustStay(), c.mayResendWrites():
		c.spare()
	default:
		c.worker.Counts.Shed.Add(1)
		c.worker.Config.Log.Warn("closing the client that holds the most, since clients hold too much memory", "client", c.state.Addr, "bytes", c.charged)
		c.close()
	}
}

// mayResendWrites reports whether closing the connection could make writes run twice, and is not the only way to free its
// memory. It is that for input which cannot be refused.
func (c *client) mayResendWrites() bool { return c.hasWritten && !c.gone && !c.holdsMostlyInput() }

func (c *client) holdsMostlyInput() bool { return c.Socket.InputBytes()+c.multi.bytes() > c.memory()/2 }

func (c *client) spare() {
	c.worker.lent.end()
	c.leaveShortWay()
	c.spared, c.charged = true, -1 // the budget may have forgotten it
	if c.dropReplies(); c.mustStay() && c.Socket.InputBytes() > c.memory()/2 && !c.Cutoff.On() {
		c.stopReading()
	}
	c.charge(c.memory())
	c.Touch()
}

// withdrawTheRest fails the requests that cannot have changed anything, since their replies may be of any size.
func (c *client) withdrawTheRest() {
	var rest []*queue.Request
	for r := c.head; r != nil; r = r.Next {
		if r.Queue != nil && r.Number == 0 && r.Pop == nil {
			rest = append(rest, r)
		}
	}
	for _, r := range rest {
		r.Queue.Withdraw(r)
	}
	c.failParked(errUndelivered)
	for _, r := range rest { // only now, since a failure may add a letter, and so send a queue
		c.Fail(r, errUndelivered)
	}
}

// holding says what the client's memory counts as. Others must not be shed to make room for elements.
func (c *client) holding() holding {
	switch {
	case c.spared && c.pops+c.elementBytes > 0, 2*c.elementBytes > c.out.Unsent() && c.out.Blocked && c.caughtUp():
		return elements
	case c.spared && c.mayResendWrites():
		return remnants
	}
	return sheddable
}

// lacksRoomFor reports whether a command must wait for spared clients to read their replies.
func (w *Worker) lacksRoomFor(spec *command.Spec) bool { return w.isShortFor(spec) && !w.mayBeBrief() }

func (w *Worker) mayBeBrief() bool {
	for _, a := range w.accounts {
		if a.Nodes.HasOldNode() {
			return false
		}
	}
	return w.Now.Sub(host.Instant(w.Hall.budget.shortSince.Load())) >= w.Config.Timeout
}

// keepBrief is given each request that starts.
func (c *client) keepBrief(r *queue.Request) {
	if c.brief = r.MayPop && c.worker.isShortFor(r.Spec) && r.Args+2 <= once.MaxArgs; c.brief {
		r.MakeBrief()
		r.EndsBatch = true
	}
}

// awaitsBriefReply reports whether the client must read one before it starts more.
func (c *client) awaitsBriefReply() bool { return c.brief && c.pops+c.elementBytes > 0 }

func (w *Worker) isShortFor(spec *command.Spec) bool {
	spared := w.Hall.budget.held(elements)
	runsOthers := spec.Write && spec.Scope == command.Script || spec.Name == "exec"
	return spared >= w.Hall.budget.limit && runsOthers || spared >= w.Hall.budget.limit/2 && spec.HandsOver
}

// cutOff ends the connection of a client that does not keep up, once that loses nothing.
func (c *client) cutOff() {
	if c.mustStay() {
		c.stopReading()
	} else {
		c.close()
	}
}

// unreadDeadline is when to give up on a client that is not reading its replies, or to look again. The time does not run
// while a pipeline is still arriving.
//
// One that is owed the reply to a write has no limit, unless it is stuck in sending, and so would never come to read. One
// that has written earlier could send that again, so it is closed only if others may need its memory.
func (c *client) unreadDeadline() host.Instant {
	due, b := c.WroteAt.Add(stallTime), &c.worker.Hall.budget
	if !c.Closing() && c.consumer == nil && !c.state.Subscribed {
		due = max(due, c.HeardAt.Add(stallTime))
	}
	switch {
	case c.worker.Now < due || !c.hasWritten || c.Socket.Arriving() || c.leaving() || c.consumer != nil || c.state.Subscribed:
		return due
	case c.writeBytes > 0 || c.Socket.Owes() || c.charged == 0:
		return host.Never
	case b.used() > b.limit/4:
		return due
	}
	return c.worker.Now.Add(time.Second)
}
