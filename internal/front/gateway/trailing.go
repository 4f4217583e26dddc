package gateway

import (
	"math"

	"github.com/fxamacker/cbor/v2"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/multi"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/host"
)

// How a connection outlives its gateway's crash.
//
// Another process keeps its socket and its trail. The next gateway first asks the nodes what became of the commands that
// had numbers. Then it runs the trail's input again. A command that has had a reply only gets that again, and the bytes
// that the client has been sent are not sent twice.
//
// That needs each command to leave the connection as it was, unless running it again is sure to do the same. So any
// other breaks the trail, until all its connection's commands are answered.

// Keeper holds sockets and trails outside the process. Workers call it.
type Keeper interface {
	// Keep returns nil if it cannot.
	Keep(host.Socket) *trail.Trail
	Drop(*trail.Trail)
	KeepScript(hash string, source []byte)
}

// trailing is a client's part in that.
type trailing struct {
	trail *trail.Trail // or nil
	// step is where the command that is starting is in the trail.
	step trailStep
	// replies are those that a predecessor had, by their commands' places in the input.
	replies map[uint64][]byte
	// rereads says that a read of several slots has had to run again. The reads behind it may have had their replies while
	// it lacked a part. Those are older than its new one, and unsent, so they run again too. No write had begun behind it.
	rereads bool
}

// trailStep is a command's place in a trail. Only at one that opens can a successor begin.
type trailStep struct {
	input, log uint64
	opens      bool
}

// beginTrail comes before anything is read.
func (c *client) beginTrail() {
	if keeper := c.worker.cfg.Keeper; keeper != nil {
		if c.trailing.trail = keeper.Keep(c.Socket.Host()); c.trailing.trail != nil {
			c.Socket.Interpose(c.trailing.trail)
		}
	}
}

func (c *client) endTrail() {
	if t := c.trailing.trail; t != nil {
		t.Break()
		c.worker.cfg.Keeper.Drop(t)
		c.trailing.trail = nil
	}
}

// takeUp comes after the input of a predecessor's trail has been loaded.
func (c *client) takeUp(r *trail.Remains) {
	t := c.trailing.trail
	if t == nil {
		c.close()
		return
	}
	t.Repeat(r.Written)
	c.trailing.replies = make(map[uint64][]byte, len(r.Replies))
	for command, reply := range r.Replies {
		c.trailing.replies[t.Mark(len(r.Input)).Input+command] = reply
	}
}

// repeats reports that the client has yet to get past what a predecessor did for it.
func (c *client) repeats() bool {
	return len(c.trailing.replies) > 0 || c.trailing.trail != nil && c.trailing.trail.Repeats()
}

// performOnTrail is perform, and sees to the trail if there is one.
func (c *client) performOnTrail(st *step) {
	if c.trailing.trail == nil {
		c.perform(st)
		return
	}
	t, start := &c.trailing, len(c.out.Buf)
	at, queued := t.trail.Mark(c.Socket.Buffered()), c.multi.Queues(st.spec)
	t.step = trailStep{at.Input, at.Log, !c.multi.Begun()}
	c.keepScript(st)
	switch name := st.spec.Name; {
	case st.mayPublish || st.spec.Blocks():
		t.trail.Break()
	case queued || name == "multi" || name == "unwatch" || name == "discard" && c.multi.Open():
		c.perform(st)
		return
	case st.spec.Scope != command.Keyed && st.spec.Scope != command.Script && name != "exec" && name != "watch" && name != "ping":
		t.trail.Break()
	}
	reply, had := t.replies[at.Input]
	delete(t.replies, at.Input)
	if had && (!t.rereads || c.mayWrite(st)) {
		c.repeat(st, reply)
	} else {
		t.rereads = t.rereads || st.badKeys == command.ErrTextCrossSlot && !st.spec.Write && spreads[st.spec.Name] != nil
		c.perform(st)
	}
	if len(c.out.Buf) > start {
		c.logReply(at.Input, c.out.Buf[start:])
	}
}

func (c *client) mayWrite(st *step) bool {
	return st.spec.Write || st.spec.Name == "exec" && c.multi.Open() && c.multi.request.verb == once.Write
}

// leaveTrail is for a command that is rejected. If a predecessor ran it, as under other rights, the replies would no
// longer be those that the client has had a part of.
func (c *client) leaveTrail() {
	if c.trailing.trail.Break(); c.repeats() {
		c.trailing.trail.Repeat(math.MaxUint64)
		c.gone = true
	}
}

// repeat gives a command the reply that it had. A watch has been lost with its link, so its keys count as changed.
func (c *client) repeat(st *step, reply []byte) {
	switch c.out.Raw(reply); st.spec.Name {
	case "exec":
		if c.multi.Open() {
			c.multi.reset(c.worker)
		}
	case "watch":
		c.multi.AddWatch(&watch{Watch: multi.Watch{Slot: st.slot, Keys: len(st.args) - 1, Confirmed: true, Ended: true}})
	}
}

func (c *client) keepScript(st *step) {
	var s *script.Script
	switch {
	case st.spec.Scope == command.Script && byHash(st.args[0]):
		s = c.worker.scripts.Find(st.args[1])
	case st.spec.Name == "script|load":
		s = c.worker.scripts.FindSource(st.args[2])
	}
	if s != nil {
		c.worker.cfg.Keeper.KeepScript(s.SHA1, s.Source)
	}
}

func (c *client) logReply(command uint64, reply []byte) {
	if t := c.trailing.trail; c.move.unsettled {
		t.Break()
	} else if t.Whole() {
		t.Replied(command, reply)
	}
}

// setNumber gives a write its number, or with 0 takes that away.
func (q *queue) setNumber(r *request, number uint64) {
	if number == r.number {
		return
	}
	switch r.number = number; {
	case r.client == nil || !r.client.trailing.trail.Whole():
	case r.isPart(): // a trail has one number for a command, and later writes may now pass this one
		r.client.trailing.trail.Break()
	default:
		r.client.trailing.trail.Numbered(r.step.input, trail.Number{Partition: uint64(q.partition), ID: q.id, Number: number, Floor: q.floor, Across: q.isLane()})
	}
}

// sparesTrail reports that a read of several slots is to have no numbers, which would break the trail. Writes then wait
// for it, so that ends before a long pipeline could time out.
func (c *client) sparesTrail() bool {
	return c.trailing.trail.Whole() && c.worker.now.Sub(c.backlogSince) < c.worker.cfg.Timeout/4
}

// advanceTrail comes after a round's replies are written.
func (c *client) advanceTrail() {
	switch t := c.trailing.trail; {
	case c.Closing():
		t.Break()
	case t == nil || c.out.unsent() > 0:
	case c.head != nil:
		if t.Whole() && c.head.step.opens {
			t.Advance(trail.Mark{Input: c.head.step.input, Log: c.head.step.log})
		}
	case c.multi.Begun():
	case t.Whole():
		t.Advance(t.Mark(c.Socket.Buffered()))
	case !c.busy && !c.state.Subscribed && !c.repeats() && c.Socket.Buffered() <= smallBytes:
		if c.settle(); !c.move.unsettled && c.state.Portable().Caching == 0 {
			state, _ := cbor.Marshal(c.moved()) // it has only plain fields
			t.Begin(state, c.Socket.AppendBuffered(nil))
		}
	}
}
