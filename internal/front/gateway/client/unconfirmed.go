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

// awaitsSubscriptions is mustWait for a read of keys.
func (c *client) awaitsSubscriptions(st *step) bool {
	w := c.worker
	if w.InNode || st.badKeys != "" && st.badKeys != command.ErrTextCrossSlot { // a node forwards no subscription
		return false
	}
	if w.Hall.relatives.Load() > 0 && c.awaitsRelativesSubscriptions(st) {
		return true
	}
	return c.awaitsPoll(len(st.text)) || w.Hall.unconfirmed.HoldsUp(c.lookout(), &c.behind, c.state, st.spec, st.args) && c.waitsInTime()
}

// awaitsPoll reports whether the next command, of so many bytes, has yet to see the end of one that began after it came.
func (c *client) awaitsPoll(bytes int) bool {
	w := c.worker
	if at := c.Socket.Offset(); at+int64(bytes) > c.polledTo {
		c.poll, c.polledTo = w.pollster.Join(c.task, w.Now), at+int64(c.Socket.Buffered())
	}
	if c.poll == nil {
		return false
	}
	if c.poll.HoldsUp(c.task, w.Now) {
		return true
	}
	if c.timedOutAt == c.poll.Began { // a poll must not begin a new hold
		c.timedOutAt = w.Now
	}
	c.poll = nil
	return false
}

// startPoll ends a round.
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
