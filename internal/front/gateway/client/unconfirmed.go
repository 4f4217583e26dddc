package client

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/pubsub"
)

// A read of a key follows the subscriptions to that name which have come before it (pubsub/unconfirmed.go).

type (
	behind = pubsub.Behind
	poll   = pubsub.Poll
)

// polling is a client's part in that.
type polling struct {
	poll     *poll // that its reads need, or nil
	polledTo int64 // the offset in its input up to which they need no other
	joined   bool  // the poll will post its task
	guess    guess
}

// awaitsSubscriptions is mustWait for a read of keys.
func (c *client) awaitsSubscriptions(st *step) bool {
	w := c.worker
	if w.InNode || st.badKeys != "" && st.badKeys != command.ErrTextCrossSlot { // a node forwards no subscription
		return false
	}
	if w.Hall.relatives.Load() > 0 && (c.awaitsGuess() || c.awaitsRelativesSubscriptions(st)) {
		return true
	}
	if g := &c.guess; g.open && (len(g.parked) > 0 || c.poll.Over(w.Now)) && c.awaitsGuess() {
		return true
	}
	if at := c.Socket.Offset(); at+int64(len(st.text)) > c.polledTo { // a later poll does for an open guess too
		c.poll, c.polledTo, c.joined = w.pollster.Next(w.Now), at+int64(c.Socket.Buffered()), false
	}
	if c.poll != nil && !c.poll.Over(w.Now) && c.joinsGuess(st) {
		return false
	}
	return c.awaitsGuess() || c.awaitsPoll() ||
		w.Hall.unconfirmed.HoldsUp(c.lookout(), &c.behind, c.state, st.spec, st.args) && c.waitsInTime()
}

// pollHoldsUp reports whether the client's poll is not over, and if so has it run again when it is.
func (c *client) pollHoldsUp() bool {
	if !c.joined {
		c.poll.Join(c.task)
		c.joined = true
	}
	return c.poll.HoldsUp(c.task, c.worker.Now)
}

// awaitsPoll reports whether the next command has yet to see the end of one that began after it came.
func (c *client) awaitsPoll() bool {
	if c.poll == nil {
		return false
	}
	if c.pollHoldsUp() {
		return true
	}
	c.poll = nil
	return false
}

// startPoll comes after a round's commands have started.
func (w *Worker) startPoll() {
	if done := w.pollster.Start(); done != nil {
		w.afterInput(done)
	}
}

// afterInput has each worker call done once it has acted on all that has reached the gateway.
func (w *Worker) afterInput(done func()) {
	if !w.Hall.Doors.Busy() {
		for _, other := range w.Hall.Workers {
			other.AfterInput(done)
		}
		return
	}
	w.Hall.afterArrivals(done)
}

// afterArrivals is afterInput for when some connections may have no worker yet.
func (g *Hall) afterArrivals(done func()) {
	g.Doors.AfterArrivals(g.Host, g.Config.Timeout, func() {
		for _, w := range g.Workers {
			w.Do(func() { w.AfterInput(done) }) // behind the new sockets
		}
	})
}
