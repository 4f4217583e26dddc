package client

import (
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/platform/host"
)

// How a client that has written gives memory back. If it were closed, a stock client would send its whole pipeline again,
// with the writes that have run. So errors take the place of its long replies, but for those that may hold an element or
// have begun to leave. While too much of that rest is held, no client gets a long reply, or has more than a little under way.

// longReplyBytes is the least that is worth an error in its place.
const longReplyBytes = 1 << 10

// longReplies lists those in the output that may be dropped.
type longReplies struct {
	hasWritten bool
	sentBytes  int64 // in all
	long       []longReply
}

type longReply struct {
	start   int64 // among all the bytes that the client is sent
	bytes   int
	command uint64 // its place in the trail
	wrote   bool
}

// mayDrop is given a long reply. A trail counts the bytes of the replies between a WATCH and its EXEC, so those stay.
func mayDrop(r *queue.Request) bool {
	return !r.MayPop && (r.Step.Within == nil || r.Spec.Name == "exec")
}

// dropped returns the error that stands for a reply.
func (c *client) dropped(wrote bool) []byte {
	if wrote {
		c.worker.Counts.Unknown.Add(1)
		return []byte("-" + errtext.Dropped + "\r\n")
	}
	c.worker.Counts.Unavailable.Add(1)
	return []byte("-" + errUndelivered + "\r\n")
}

// admitLong returns the reply that a request is to get, given a long one.
func (c *client) admitLong(r *queue.Request, reply []byte) []byte {
	switch {
	case !mayDrop(r):
	case c.lacksRoomForReply(reply):
		return c.dropped(r.Writes())
	default:
		r.LongBytes = int32(len(reply))
	}
	return reply
}

func (c *client) lacksRoomForReply(reply []byte) bool {
	return c.heldBytes+c.out.Unsent()+len(reply) > smallBytes && c.worker.Hall.budget.isScarce()
}

// listLong comes just before a request's long reply is added to the output.
func (c *client) listLong(r *queue.Request) {
	c.long = append(c.long, longReply{c.sentBytes + int64(c.out.Unsent()), int(r.LongBytes), r.Step.Input, r.Writes()})
	r.LongBytes = 0
}

// noteSent forgets the long replies that have begun to leave.
func (c *client) noteSent(bytes int) {
	c.sentBytes += int64(bytes)
	if n := len(c.long); n > 0 && c.long[n-1].start < c.sentBytes {
		c.long = c.long[:0]
	}
	for len(c.long) > 0 && c.long[0].start < c.sentBytes {
		c.long = c.long[1:]
	}
}

// dropReplies frees all that it can.
func (c *client) dropReplies() {
	c.withdrawTheRest()
	if c.repeats() { // the client has had some of the output already
		return
	}
	for r := c.head; r != nil; r = r.Next {
		if r.LongBytes > 0 {
			rest := append(c.dropFromTrail(r.Step.Input, r.Writes()), r.Buf[r.LongBytes:]...)
			r.Buf, r.LongBytes, c.heldBytes = rest, 0, c.heldBytes-len(r.Buf)+len(rest)
		}
	}
	if len(c.long) > 0 && (c.subscriber == nil && c.tracker == nil || !c.trailing.trail.Whole()) { // a trail has the places of its pushes
		c.dropFromOutput()
	}
}

func (c *client) dropFromOutput() {
	unsent, was := c.out.Buf[c.out.Sent:], c.debt
	var kept []byte
	from := 0
	for _, l := range c.long {
		if c.worker.Config.TLS && c.out.Blocked && l.start-c.sentBytes < host.SealedBytes { // it may have begun to leave
			continue
		}
		start, text := int(l.start-c.sentBytes), c.dropFromTrail(l.command, l.wrote)
		kept, from = append(host.AppendLong(kept, unsent[from:start]), text...), start+l.bytes
		if start < was.writeBytes {
			c.writeBytes -= l.bytes - len(text)
		}
		if start < was.elementBytes {
			c.elementBytes -= l.bytes - len(text)
		}
	}
	c.out.Buf, c.out.Sent, c.long = host.AppendLong(kept, unsent[from:]), 0, nil
}

// dropFromTrail is dropped for a reply that has been logged. A successor gives a command the last reply that it finds.
func (c *client) dropFromTrail(command uint64, wrote bool) []byte {
	text := c.dropped(wrote)
	if t := c.trailing.trail; t.Whole() {
		t.Replied(command, text)
	}
	return text
}
