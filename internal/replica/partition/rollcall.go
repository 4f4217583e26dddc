package partition

import (
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/frame"
)

// rollCall shows that a read was not stale, with no help from any clock.
//
// An active answers a read from its own memory, so it must know that no successor had saved a write by then. Any
// successor is one of its required copies, or has replaced them all, and a copy seals before it takes part in a later
// epoch. So the active reads first, and then calls the roll: if every required copy answers a packet that was sent
// after the read, and none has said that it has left, there was no successor at the read.
//
// That costs a read one round trip, but no sync, and little work:
//
//   - All the reads of a worker's round that need the same replicas share one frame, which has no entries. It goes
//     in the packet with that round's writes, if there are any.
//   - A gate learns of the answers from that frame, without the copy's lock, just as it learns that a write is saved.
//
// The frame is trusted only while lead.calm stays the same. After that, and where there is no frame, the gate asks the
// copy, which knows when each link's last answered packet was sent (lease.go).
//
// Leases spare the round trip, but are wrong if the active's clock stops, and make every failover wait for them.
// journal/roll-calls.md compares the two.
type rollCall struct {
	frame *frame.Frame
	calm  uint32
}

// confirm starts to show that a read which began at some time, and has just ended, was not stale.
func (c *Copy) confirm(g *Gate, lane *frame.Lane, began host.Instant) {
	l := c.lead
	if !c.mayCallRoll() || len(l.required) == 0 {
		c.keepLease(began)
		return
	}
	f := c.callRoll(l.route, lane)
	l.noteCall(f)
	g.call = rollCall{f, l.calm.Load()}
}

// mayCallRoll reports whether reads are confirmed by frames, which takes a route to every required copy.
func (c *Copy) mayCallRoll() bool {
	l := c.lead
	return c.env.Lease == 0 && l.phase == serving && len(l.route)-1 == len(l.required)
}

// callRoll returns a call to the links of a route that has yet to be sent.
func (c *Copy) callRoll(route frame.Route, lane *frame.Lane) *frame.Frame {
	f, wake := c.env.orShared(lane).Call(route[1:])
	c.wake(wake)
	return f
}

// noteCall keeps a roll call for disturb to wake, and forgets the oldest ones if they are over.
func (l *lead) noteCall(f *frame.Frame) {
	if n := len(l.calls); n > 0 && l.calls[n-1] == f {
		return
	}
	over := 0
	for over < len(l.calls) && l.calls[over].Progress().Settled() {
		over++
	}
	l.calls = append(slices.Delete(l.calls, 0, over), f)
}

// pollCall is pollFrame for the roll call.
func (g *Gate) pollCall(w loop.Waker) (waits bool) {
	answered, waits := g.lead.pollFrame(g.call.frame, g.call.calm, w)
	if answered {
		g.readBy = 0
	}
	if !waits {
		g.call.frame = nil
	}
	return waits
}
