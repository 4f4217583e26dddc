package client

import (
	"time"

	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// Very long requests take turns. If all were read at once, each would break the budget before its end had come, and none
// would ever run. A turn begins when a request declares its length, and lasts until it is answered or queued by MULTI.

// uploadTime is how long a request may take to arrive in its turn. A slower one goes on without, bounded by the budget alone.
const uploadTime = 500 * time.Millisecond

// A request that has passed longStartBytes, and has more than fewArgs to come, is taken to be very long. Otherwise it would
// hold megabytes before it knew to wait.
const longStartBytes, fewArgs = 512 << 10, 6

// upload is a client's turn.
type upload struct {
	claim allowance.Claim
	due   host.Instant // the end of uploadTime, or 0 unless a request has had its turn and is still in the input
}

// mayReadOn is called for an incomplete request. If it reports false, the client's task will run when its turn may have come.
func (c *client) mayReadOn() bool {
	needs := c.Parser.Needs()
	if long := needs > loop.LongBytes || needs > longStartBytes && c.Parser.Missing() > fewArgs; !long || c.ended || c.gone {
		return true
	}
	u, now, buffer := &c.upload, c.worker.Now, loop.BufferFor(needs)
	if held := u.claim.Bytes(); u.due == 0 || 0 < held && held < buffer { // it may have declared more since
		if c.HeardAt = now; !u.claim.Ask(max(buffer, loop.LongBytes)) {
			return false
		}
		u.due = now.Add(uploadTime)
	}
	c.Socket.Expect(buffer)
	return true
}

// mindUpload ends a turn that is over.
func (c *client) mindUpload(now host.Instant) {
	switch u := &c.upload; {
	case c.Closing(), u.claim.Waiting() && !c.hasRoom():
		u.claim.Release()
	case u.claim.Waiting():
	case u.due == 0:
		u.claim.Settle(min(u.claim.Bytes(), c.heldBytes&^(smallBytes-1)))
	case now < u.due:
		c.task.RunBy(u.due)
	case !c.stalled && !c.Socket.Unread(): // it is the client that is slow
		u.claim.Release()
	}
}
