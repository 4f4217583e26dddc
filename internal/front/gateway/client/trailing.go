package client

import (
	"bytes"
	"math"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/multi"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/storage/record"
)

// How a connection outlives its gateway's crash.
//
// Another process keeps its socket and its trail. The next gateway first asks the nodes what became of the commands that
// had numbers. Then it runs the trail's input again. A command that has had a reply only gets that again, and the bytes
// that the client has been sent are not sent twice.
//
// That needs each command to leave the connection as it was, unless running it again is sure to do the same. So any
// other breaks the trail, until all its connection's commands are answered.
//
// Unless Config.KeepsAll is set, only a connection that pops has a trail (trailing_pops.go).

// trailing is a client's part in that.
type trailing struct {
	trail *trail.Trail // or nil
	// step is where the command that is starting is in the trail.
	step moving.Step
	// replies are those that a predecessor had, by their commands' places in the input.
	replies map[uint64][]byte
	// mailed are the writes that it had no reply to only because of their messages (trailing_mail.go).
	mailed map[uint64]trail.Mailed
	// inherited is where the input that a predecessor had read ends.
	inherited uint64
	// blockedMs says when its blocking pops began, by their places in the input.
	blockedMs map[uint64]int64
	// answered says that the reply to the command that last started has been logged by logOwnReply.
	answered bool
	// waits says that the next command is to be offered again once the replies before it are written.
	waits bool
	delay delay
	// ends says that a predecessor has left a write in doubt, which might land behind any that started here, or has taken the
	// client's subscriptions with it. So the client only gets the replies that it is owed, and is then closed.
	ends bool
	// refusesAt and stopsAt are the places in the input at which a predecessor began to refuse commands, and stopped reading, or 0.
	refusesAt, stopsAt uint64
	// skipped counts the commands that the cutoff has refused.
	skipped uint64
}

// takeTrail gives the client a broken trail if it has none, and can have one.
func (c *client) takeTrail() {
	if keeper := c.worker.Config.Keeper; keeper != nil && c.trailing.trail == nil {
		if c.trailing.trail = keeper.Keep(c.Socket.Host()); c.trailing.trail != nil {
			c.Socket.Interpose(c.trailing.trail)
		}
	}
}

func (c *client) endTrail() {
	if t := c.trailing.trail; t != nil {
		t.Break()
		c.worker.Config.Keeper.Drop(t)
		c.trailing.trail = nil
	}
}

// takeUp comes after the input of a predecessor's trail has been loaded.
func (c *client) takeUp(r *trail.Remains) {
	c.takeTrail()
	t := c.trailing.trail
	if t == nil {
		c.close()
		return
	}
	t.Repeat(r.Written)
	t.FinishPush(r.RestOfPush)
	if r.WaitsSinceMs != 0 {
		c.resumeWait(time.Duration(c.desk.NowMs()-r.WaitsSinceMs) * time.Millisecond)
	}
	c.trailing.inherited = t.Mark(0).Input
	c.trailing.replies = make(map[uint64][]byte, len(r.Replies))
	for command, reply := range r.Replies {
		c.trailing.replies[t.Mark(len(r.Input)).Input+command] = reply
	}
	c.trailing.mailed = map[uint64]trail.Mailed{}
	for command, m := range r.Mailed {
		c.trailing.mailed[t.Mark(len(r.Input)).Input+command] = m
	}
	c.trailing.ends, c.dismissed = r.Unsettled, c.dismissed || r.Unsettled
	if r.Refuses {
		c.trailing.refusesAt = t.Mark(len(r.Input)).Input + r.RefusesAt
	}
	if r.Ends {
		c.trailing.stopsAt = c.trailing.inherited
	}
	c.trailing.blockedMs = map[uint64]int64{}
	for command, sinceMs := range r.BlockedMs {
		c.trailing.blockedMs[t.Mark(len(r.Input)).Input+command] = sinceMs
	}
}

// repeats reports that the client has yet to get past what a predecessor did for it.
func (c *client) repeats() bool {
	return c.trailing.replays() || c.trailing.trail != nil && c.trailing.trail.Repeats()
}

// replays reports that some commands that a predecessor had begun have yet to begin here.
func (t *trailing) replays() bool { return len(t.replies)+len(t.mailed) > 0 || t.refusesAt != 0 }

// inheritsReply reports that a predecessor has answered the next command. Nothing can then hold it up or refuse it.
func (c *client) inheritsReply() bool {
	if len(c.trailing.replies) == 0 {
		return false
	}
	_, had := c.trailing.replies[c.trailing.trail.Mark(c.Socket.Buffered()).Input]
	return had
}

// wasPassed reports that a predecessor got past the command that is starting, and that something rests on its reply
// there: the client has had some of that, or a later command has run.
func (c *client) wasPassed() bool {
	t := c.trailing.trail
	return c.trailing.replays() || t != nil && c.head == nil && t.Repeated() > uint64(c.out.Unsent())
}

// hasInheritedRoom reports that a predecessor had room for the next command. Its reply may be held already, and the client
// may read nothing until it has sent all.
func (c *client) hasInheritedRoom() bool { return c.trailing.replays() && c.blocker == nil && !c.busy }

// meetsPredecessorsEnd comes before each command, and does what a predecessor did at that place, if anything.
func (c *client) meetsPredecessorsEnd() (met bool) {
	switch t := &c.trailing; t.trail.Mark(c.Socket.Buffered()).Input {
	case t.refusesAt:
		t.refusesAt = 0
		c.beginCutoff()
	case t.stopsAt:
		c.stopReading()
	default:
		return false
	}
	return true
}

// logEndOfInput comes before the client stops reading.
func (c *client) logEndOfInput() {
	if c.trailing.trail != nil {
		c.logSkipped()
		c.trailing.trail.EndInput(c.Socket.Buffered())
	}
}

// performOnTrail is perform, and sees to the trail if there is one.
func (c *client) performOnTrail(st *step) {
	if c.trailing.trail == nil {
		c.perform(st)
		return
	}
	t, start := &c.trailing, len(c.out.Buf)
	at, name := t.trail.Mark(c.Socket.Buffered()), st.spec.Name
	switch t.step.Input, t.step.Log, t.step.Opens = at.Input, at.Log, !c.multi.Begun(); {
	case !t.step.Opens:
	case name == "multi" || name == "watch":
		t.step.Within = &moving.Transaction{Start: at}
	default:
		t.step.Within = nil
	}
	reply, had := t.replies[at.Input]
	switch t.answered = false; {
	case !had && c.breaksTrail(st):
		t.trail.Break()
	case c.buildsTransaction(st.spec):
		c.buildOnTrail(st)
		return
	}
	delete(t.replies, at.Input)
	if m, ran := t.mailed[at.Input]; ran {
		delete(t.mailed, at.Input)
		c.resumeMail(st, m)
	} else if had {
		c.repeat(st, reply)
	} else {
		c.perform(st)
	}
	if name == "watch" && at.Input < t.inherited { // a read behind it may get a reply that is older than this watch
		c.multi.BreakWatches()
	}
	if len(c.out.Buf) > start && !t.answered {
		c.logOwnReply(c.out.Buf[start:])
	}
}

// buildOnTrail is for a command that buildsTransaction. Only its rejection is logged, which a successor might not repeat by itself.
func (c *client) buildOnTrail(st *step) {
	t, start := &c.trailing, len(c.out.Buf)
	if rejection, had := t.replies[t.step.Input]; had {
		delete(t.replies, t.step.Input)
		if bytes.HasPrefix(rejection, []byte("-EXECABORT")) {
			c.multi.MissScript()
		}
		c.multi.Spoil()
		c.out.Raw(rejection)
	} else {
		c.perform(st)
	}
	if reply := c.out.Buf[start:]; bytes.HasPrefix(reply, []byte("-")) {
		c.logReply(t.step, reply)
	} else {
		t.step.NoteReply(reply)
	}
}

// buildsTransaction reports whether a command changes only the client's transaction, and so is run again and not logged.
func (c *client) buildsTransaction(spec *command.Spec) bool {
	return c.multi.Queues(spec) || spec.Name == "multi" || spec.Name == "unwatch" || spec.Name == "discard" && c.multi.Open()
}

// breaksTrail reports whether a successor could not go on from a command.
func (c *client) breaksTrail(st *step) bool {
	switch {
	case c.buildsTransaction(st.spec):
		return c.state.Leaves(st.args) // whose rejection outlasts the transaction
	case st.joins: // a trail has one number for each command
		return st.spec.Write || c.bundle.writes
	}
	return !repeatable(st.spec) || st.spec.Write && st.spreads() && !c.crosses(st)
}

// repeatable lists the commands for which a successor need only give the logged reply, or else run them.
func repeatable(spec *command.Spec) bool {
	switch spec.Name {
	case "exec", "watch", "ping", "echo", "time":
		return true
	}
	return spec.Scope == command.Keyed || spec.Scope == command.Script || spec.Publishes()
}

func (c *client) mayWrite(st *step) bool {
	return st.spec.Write || st.spec.Name == "exec" && c.multi.Open() && (c.multi.request.Verb == once.Write || c.multi.Spoiled())
}

// leaveTrail is for a command that is rejected. If a predecessor ran it, as under other rights, the replies would no
// longer be those that the client has had a part of.
func (c *client) leaveTrail() {
	if c.trailing.trail.Break(); c.wasPassed() {
		c.trailing.trail.Repeat(math.MaxUint64)
		c.gone = true
	}
}

// repeat gives a command the reply that it had. A watch has been lost with its link, so its keys count as changed.
func (c *client) repeat(st *step, reply []byte) {
	if c.out.Raw(reply); c.mayWrite(st) {
		c.oweAgain(reply)
	}
	switch st.spec.Name {
	case "exec":
		if c.multi.Open() {
			c.multi.reset(c.worker)
		}
	case "watch":
		c.multi.AddWatch(&queue.Watch{Watch: multi.Watch{Slot: st.slot, Keys: len(st.args) - 1, Confirmed: true, Ended: true}})
	}
}

// oweAgain is given a predecessor's reply to a write, at the end of the output, and makes it count as if it had run here.
func (c *client) oweAgain(reply []byte) {
	r := c.worker.pool.NewRequest(once.Write)
	if c.hasWritten, r.Done, r.MayPop = true, true, record.MayHoldElement(reply); r.MayPop {
		c.pops, c.trailing.trail.MaySpill = c.pops+1, true
	}
	if c.head != nil {
		c.list(r) // and keepInOrder moves the reply there
		return
	}
	c.owe(r)
	c.worker.pool.Recycle(r)
}

// logOwnReply is for one that the gateway gives the command that last started.
func (c *client) logOwnReply(reply []byte) {
	c.trailing.answered = true
	c.logReply(c.trailing.step, reply)
}

// logAnswer is given a request's reply, which is nil for a try of a pop that is to wait again.
func (c *client) logAnswer(r *queue.Request, reply []byte) {
	if r.Pop == nil || reply != nil {
		c.logReply(r.Step, reply)
	} else if t := c.trailing.trail; t.Whole() {
		t.Numbered(r.Step.Input, trail.Number{})
	}
}

func (c *client) logReply(step moving.Step, reply []byte) {
	step.NoteReply(reply)
	if t := c.trailing.trail; t.Whole() {
		c.logDoubt()
		t.Replied(step.Input, reply)
	}
}

// logDoubt comes before the reply that leaves the client in doubt is logged.
func (c *client) logDoubt() {
	c.trailing.trail.Unsettled(c.move.unsettled || !c.state.IsOrdinary() || c.redirects() || c.trailing.ends)
}

// logPushes is given where in the output's buffer they begin.
func (c *client) logPushes(start int) {
	switch t := c.trailing.trail; {
	case !t.Whole() || start == len(c.out.Buf):
	case c.popsAmidPushes():
		t.Pushed(start-c.out.Sent, c.out.Buf[start:])
	default:
		t.Break()
	}
}

// popsAmidPushes reports whether a subscriber is worth a trail. Under RESP2 it cannot pop.
func (c *client) popsAmidPushes() bool { return c.trailing.trail.MaySpill && c.out.Proto == 3 }

func (c *client) NoteNumber(q *queue.Queue, r *queue.Request) {
	switch {
	case !c.trailing.trail.Whole():
	case r.Bundle != nil: // of reads, since a write would have broken the trail. No write passes it, so it can run again.
	case r.IsPart(): // a trail has one number for a command, and later writes may now pass this one
		c.trailing.trail.Break()
	default:
		c.trailing.trail.Numbered(r.Step.Input, trail.Number{
			Partition: uint64(q.Partition), ID: q.ID, Number: r.Number, Floor: q.Floor,
			Across: q.IsLane(), Try: r.Pop != nil, Pops: c.trailing.trail.MaySpill,
		})
	}
}

// sparesTrail reports that a read of several slots is to have no numbers, which would break the trail. Writes then wait
// for it. So unless an element is at stake, that ends before a long pipeline could time out.
func (c *client) sparesTrail() bool {
	return c.guardsElements() || c.trailing.replays() || c.trailing.trail.Whole() && c.worker.Now.Sub(c.pipelineSince()) < c.worker.Config.Timeout/4
}

// advanceTrail comes after a round's replies are written.
func (c *client) advanceTrail() {
	if c.trailing.waits && c.quiet() {
		c.trailing.waits, c.trailing.delay.last = false, c.worker.Now
		c.task.Post()
	}
	if c.move.unsettled && c.trailing.trail.Whole() && c.quiet() {
		c.settle()
		c.logDoubt()
	}
	c.logWait()
	switch t := c.trailing.trail; {
	case c.Closing():
	case c.Cutoff.On():
		c.logSkipped()
	case t == nil || c.out.Unsent() > 0:
	case c.Parser.Skipping(): // a successor must have that request from its start
	case t.Whole() && c.repeats(): // it must keep what it has inherited
	case c.head != nil:
		if step := c.head.Step; t.Whole() && step.Opens {
			t.Advance(trail.Mark{Input: step.Input, Log: step.Log})
		} else if t.Whole() && step.Within != nil && c.head.Spec.Name == "exec" {
			t.AdvanceBehind(step.Within.Start, step.Within.ReplyBytes)
		}
	case c.multi.Begun():
	case c.pop != nil:
		c.advanceToPop()
	case t.Whole():
		t.Advance(t.Mark(c.Socket.Buffered()))
		c.breakFullTrail() // one whose input skipOn has ended cannot advance
	case !c.busy && c.Socket.Buffered() <= smallBytes:
		c.beginTrail(trail.Prelude{})
	}
}

// quiet reports that every command that has begun has had its reply written.
func (c *client) quiet() bool { return c.head == nil && c.out.Unsent() == 0 }

// beginTrail makes the broken trail of a quiet client whole, if it can.
func (c *client) beginTrail(begun trail.Prelude) {
	if c.settle(); c.state.Subscribed && !c.popsAmidPushes() || c.repeats() {
		return
	}
	c.logDoubt()
	c.trailing.trail.Begin(c.moved().State(), begun, c.Socket.AppendBuffered(nil))
}

// logWait lets a successor go on with the timeout of the oldest unanswered command.
func (c *client) logWait() {
	if t := c.trailing.trail; t != nil {
		var sinceMs int64
		if waited, waits := c.oldestWait(); waits {
			sinceMs = c.desk.NowMs() - waited.Milliseconds()
		}
		t.Waits(sinceMs)
	}
}
