package gateway

import (
	"time"

	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// Very long requests take turns. If all were read at once, each would break the budget before its end had come, and none
// would ever run. A turn begins when a request declares its length, and lasts until it is answered or queued by MULTI.

const (
	// inTheWayTime is how long a client may leave a request unfinished while another waits for its turn.
	inTheWayTime = 5 * time.Second
	recheckTime  = 250 * time.Millisecond
)

// upload is a client's turn.
type upload struct {
	claim    allowance.Claim
	arriving bool // the request is still in the input
}

// mayReadOn is called for an incomplete request. If it reports false, the client's task will run when its turn may have come.
func (c *client) mayReadOn() bool {
	if c.parser.Needs() <= loop.LongBytes || c.ended || c.gone {
		return true
	}
	buffer := loop.BufferFor(c.parser.Needs())
	if c.upload.claim.Waiting() {
		c.heardAt = c.worker.now
	}
	if !c.upload.claim.Ask(buffer) {
		return false
	}
	c.upload.arriving = true
	c.socket.Expect(buffer)
	return true
}

// mindUpload ends a turn that is over, and returns when to close a client that is wasting one.
func (c *client) mindUpload(now host.Instant) (deadline host.Instant) {
	switch u := &c.upload; {
	case c.closingSince != 0, u.claim.Waiting() && !c.hasRoom():
		u.claim.Release()
	case u.claim.Waiting():
	case !u.arriving:
		u.claim.Settle(min(u.claim.Bytes(), c.heldBytes&^(smallBytes-1)))
	case c.stalled || c.socket.Unread():
	case u.claim.InTheWay():
		return c.heardAt.Add(inTheWayTime)
	default:
		c.task.RunBy(max(c.heardAt.Add(inTheWayTime), now.Add(recheckTime)))
	}
	return host.Never
}
