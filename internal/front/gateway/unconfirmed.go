package gateway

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
	if w.inNode || st.badKeys != "" && st.badKeys != command.ErrTextCrossSlot { // a node forwards no subscription
		return false
	}
	return c.awaitsPoll(len(st.text)) || w.unconfirmed.HoldsUp(c.lookout(), &c.behind, c.state, st.spec, st.args) && c.waitsInTime()
}

// awaitsPoll reports whether the next command, of so many bytes, has yet to see the end of one that began after it came.
func (c *client) awaitsPoll(bytes int) bool {
	w := c.worker
	if at := c.Socket.Offset(); at+int64(bytes) > c.polledTo {
		c.poll, c.polledTo = w.pollster.Join(c.task, w.now), at+int64(c.Socket.Buffered())
	}
	if c.poll == nil {
		return false
	}
	if c.poll.HoldsUp(c.task, w.now) {
		return true
	}
	if c.timedOutAt == c.poll.Began { // a poll must not begin a new hold
		c.timedOutAt = w.now
	}
	c.poll = nil
	return false
}

// startPoll ends a round.
func (w *worker) startPoll() {
	if done := w.pollster.Start(); done != nil {
		w.afterInput(done)
	}
}

// afterInput has each worker call done once it has acted on all that has reached the gateway.
func (w *worker) afterInput(done func()) {
	if !w.doors.Busy() {
		for _, other := range w.workers {
			other.AfterInput(done)
		}
		return
	}
	w.doors.AfterArrivals(w.host, w.cfg.Timeout, func() {
		for _, other := range w.workers {
			other.Do(func() { other.AfterInput(done) }) // behind the new sockets
		}
	})
}
