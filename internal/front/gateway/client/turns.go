package client

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
)

// verdict is what becomes of a command that is ready to start.
type verdict uint8

const (
	starts verdict = iota
	waits
	overloads // it is refused, since a queue stands (admit/overload.go)
	expires   // or since it has waited for the timeout
)

// admit gives the verdict on the client's next command. If that is to wait, the client is in line.
func (c *client) admit(st *step) verdict {
	t := &c.worker.turns
	if c.overdue(st) {
		return expires
	}
	q, win, weight := c.destination(st)
	inTurn := c.hasTurn()
	if !inTurn && c.needsTurn(st, weight) {
		if c.fallsBehind(st) && t.Client == &c.waiting {
			t.Spent = true
			return c.turnAway(st)
		}
		c.queueUp(&t.Line, st, weight, host.Never)
		return waits
	}
	if q != nil && (!t.HasPlenty(win) || c.hasWaitedLong()) {
		if v := c.pass(q, win, st, weight, inTurn); v != starts {
			return v
		}
	} else if q == nil && c.isLateInACrowd(st) && c.turnAway(st) == overloads {
		return overloads
	}
	c.spend(st, weight)
	return starts
}

func (c *client) hasTurn() bool {
	return c.worker.turns.Client == &c.waiting && c.worker.turns.Left > 0
}

// needsTurn reports whether a client that has none must first stand in its worker's line.
func (c *client) needsTurn(st *step, weight int) bool {
	if t := &c.worker.turns; c.waiting.Line != nil || t.Line.Waiting == 0 && t.RoundLeft > 0 {
		return false
	}
	lone := weight <= admit.LoneWeight && len(st.text) == c.Socket.Buffered() && c.head == nil && !c.waiting.Arrears.Refusing
	return !lone
}

// spend charges a command that starts to its turn and its round.
func (c *client) spend(st *step, weight int) {
	t := &c.worker.turns
	t.Left, t.RoundLeft = t.Left-weight, t.RoundLeft-weight
	c.waiting.Arrears.Taken += len(st.text)
}

// pass is admit for a command's window, and for the gate before that.
func (c *client) pass(q *queue.Queue, win *admit.Window, st *step, weight int, inTurn bool) verdict {
	t := &c.worker.turns
	if !inTurn || t.From != &win.Line {
		credit := win.Credit
		if credit != nil && t.IsShut(credit) && c.waiting.Line != &win.Line && (!inTurn || t.From != &credit.Gate.Line) {
			if v := c.awaitWindow(q, &credit.Gate, st, weight); v != starts {
				return v
			}
		}
		if t.IsFull(win) {
			if v := c.awaitWindow(q, win, st, weight); v != starts {
				return v
			}
		}
	}
	if c.hasWaitedLong() && c.startsTooLate(q, win, st) {
		return c.turnAway(st)
	}
	return starts
}

// startsBy is when the next command has waited too long for a window.
func (c *client) startsBy(win *admit.Window) host.Instant {
	if win.OfCrossings() {
		return c.due().Add(-c.worker.TakeBackTime())
	}
	return c.due()
}

// destination returns a command's weight, and the queue and window that it must pass, if any.
func (c *client) destination(st *step) (q *queue.Queue, win *admit.Window, weight int) {
	spec, slot, bytes, writes := st.spec, st.slot, len(st.text), st.spec.Write
	var publications pubsub.Publications
	switch {
	case c.account.Queues == nil, st.joins:
		return nil, nil, admit.RequestBytes + bytes
	case c.multi.Open() && spec.Name == "exec":
		r := c.multi.request
		slot, bytes, writes, publications = c.multi.Slot(), len(r.Buf), r.Verb == once.Write, r.Publications
		if c.crosses(st) {
			return c.crossingDestination(st, bytes, writes)
		}
	case !c.multi.Open() && c.crosses(st):
		return c.crossingDestination(st, bytes, writes)
	case !c.multi.Open() && st.spreads():
		return c.fullQueueOf(st)
	case !c.multi.Open() && spec.Publishes():
		m := command.MessageOf(st.args)
		slot, writes = pubsub.Home(m.Sharded, m.Channel), true
	case c.multi.Open() || st.badKeys != "" || spec.Scope != command.Keyed && spec.Scope != command.Script || spec.Blocks():
		return nil, nil, admit.RequestBytes*len(st.args) + bytes
	}
	slot = c.anySlot(slot)
	q, weight = c.account.QueueFor(slot), c.worker.turns.Weigh(admit.KindOf(slot, writes), bytes)
	if c.mayMail(st) {
		return q, q.MailWindowFor(weight, publications), weight
	}
	return q, q.WindowFor(weight), weight
}

// awaitWindow is admit for a command whose window has no room for it.
func (c *client) awaitWindow(q *queue.Queue, win *admit.Window, st *step, weight int) verdict {
	w, timeout := c.worker, c.worker.Config.Timeout
	w.turns.NoteLimited(&q.Link.Credit, win)
	moving := w.Now.Sub(win.MovedAt) < w.turns.StuckAfter(win)
	until, end := c.startsBy(win), expires
	// Heavy mail goes from line to line, so a short one does not show that there is no overload.
	if moving && w.turns.MayRefuse() && (w.turns.MakeACrowd(win.Waiting) || win.Stage != nil || win.Pressure == nil && w.Now.Sub(win.Since) >= timeout/2) {
		until, end = c.due().Add(-w.AnswerTime()), overloads
	}
	refuses := w.turns.Refuses()
	switch {
	case !moving && q.Head == nil && !q.Link.Lags() && !win.OfCrossings() && (!refuses || win != &q.Link.Credit.Gate) && w.turns.TakePass(win):
		// It is other partitions that are stuck.
		return starts
	case w.Now >= until:
		return end
	case c.waitedOutAnOutage(q):
		return expires
	case !refuses && w.Now.Sub(win.MovedAt) >= w.turns.StuckAfter(win)/2: // it may be an outage, and no overload
	case c.fallsBehind(st), !refuses && c.waiting.Line != &win.Line && w.turns.TooLong(win, weight):
		return c.turnAway(st)
	case w.Config.RefuseAfter > 0: // so that it is found to be behind even where it stands
		until = min(until, c.waiting.Arrears.Since.Add(w.turns.Patience()))
	}
	until = min(until, w.Now.Add(timeout/4))
	if c.waiting.Line == &win.Line {
		c.waiting.Until = until
		return waits
	}
	c.leaveLine()
	c.queueUp(&win.Line, st, weight, until)
	return waits
}

// queueUp takes the commands behind the next to be like it.
func (c *client) queueUp(l *admit.Line, st *step, weight int, until host.Instant) {
	wanted := len(c.Socket.Input()) / len(st.text) * weight
	c.worker.turns.LineUp(l, &c.waiting, max(weight, min(wanted, c.worker.turns.TurnIn(l))), until)
	if c.tail != nil {
		c.tail.EndsBatch = true
	}
}

// staysInLine reports whether the client has no reason to offer its next command again.
func (c *client) staysInLine() bool {
	return c.waiting.Line != nil && !c.gone && c.worker.Now < c.waiting.Until
}

// readsAtItsTurn reports that a client has no reason to read before then. With less input it has one: a subscription may
// come, which other clients' reads must follow (unconfirmed.go).
func (c *client) readsAtItsTurn() bool {
	return c.waiting.Line == &c.worker.turns.Line && len(c.Socket.Input()) >= readAheadBytes && !c.changes.underWay()
}

func (c *client) takeTurn() {
	c.run()
	for n := 1; n < admit.RefusalReads && c.worker.turns.RoundLeft > 0 && c.waiting.Arrears.Refusing && !c.stalled && !c.Closed(); n++ {
		c.run()
	}
}

func (c *client) leaveLine() { c.worker.turns.LeaveLine(&c.waiting) }
