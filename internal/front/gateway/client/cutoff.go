package client

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/platform/host"
)

// When a gateway refuses the rest of a pipeline. conn.Cutoff says why.

// refuseRest reports false if the client is in a command that must end first, or is past being answered.
func (c *client) refuseRest(why string) (refuses bool) {
	if c.busy && c.pop == nil || c.Closing() || c.repeats() {
		return false
	}
	if !c.Cutoff.On() {
		c.worker.Config.Log.Warn("refusing the rest of a pipeline", "client", c.state.Addr, "why", why)
		c.beginCutoff()
	}
	return true
}

// refuseUnfinished is for a client that has passed its deadline. It reports false unless that was for a large request.
func (c *client) refuseUnfinished() (refused bool) {
	return !c.out.Blocked && len(c.Socket.Input()) > smallBytes && c.refuseRest("its client has left a large request unfinished")
}

func (c *client) beginCutoff() {
	if c.Parser.Skipping() { // a trail's refusals begin between two commands
		c.trailing.trail.Break()
	}
	c.trailing.trail.Refuse(c.Socket.Buffered())
	c.leaveShortWay()
	c.Cutoff.Begin()
	if c.multi.Spoil(); c.multi.request != nil {
		c.multi.dropCommands()
	}
	c.compiled, c.trailing.skipped, c.upload.due = false, 0, 0
	c.upload.claim.Release()
	c.leaveLine()
	c.task.Post()
}

// skip takes the place of dispatch meanwhile.
func (c *client) skip(args [][]byte) {
	if ends := c.multi.Skip(c.state, args, new(queue.Watch)); ends {
		c.multi.reset(c.worker)
	}
	c.state.Tracking.Asked = false
	c.Cutoff.Refuse()
	c.trailing.skipped++
	c.count(conn.ErrTooLong)
}

// refuseUnkept answers a request that is to be skipped, or reports false if it has to wait.
func (c *client) refuseUnkept(standIn [][]byte) (refused bool) {
	if c.Cutoff.On() {
		c.logSkipped()
		c.skip(standIn)
		return true
	}
	// A successor refuses it too. But a trail cannot tell of what these do to the connection.
	if command.Is(standIn[0], "watch") || command.Is(standIn[0], "exec") || c.state.Leaves(standIn) {
		if c.guardsElements() || c.repeats() && !c.quiet() {
			c.awaitQuiet()
			return false
		}
		c.leaveTrail()
	}
	c.sendBundle()
	start := len(c.out.Buf)
	if c.spoil(standIn, conn.ErrTooLarge); c.multi.Begun() {
		c.trailing.step.NoteReply(c.out.Buf[start:])
	}
	c.keepInOrder(start)
	c.state.Tracking.Asked, c.upload.due = false, 0
	return true
}

// skipOn drops what has come of that request, and reports whether it has ended.
func (c *client) skipOn() (ended bool) {
	ended, err := c.Skip()
	if err != nil {
		c.hangUp(err.Error())
	}
	if c.breakFullTrail(); c.trailIsFull() { // a crash then closes the connection, once it has its elements
		c.trailing.trail.EndInput(c.Socket.Buffered())
	}
	return ended
}

// logSkipped lets the trail drop whole requests.
func (c *client) logSkipped() {
	if c.Cutoff.On() && !c.Parser.Skipping() {
		c.trailing.trail.Skipped(c.trailing.skipped, c.Socket.Buffered())
	}
}

// mindCutoff comes after a round's replies are written.
func (c *client) mindCutoff(now host.Instant) {
	switch due := c.WroteAt.Add(conn.StuckTime); {
	case c.Cutoff.On():
		c.answerSkipped()
	case !c.out.Blocked || !c.Socket.Arriving() || c.Socket.InputBytes() < conn.MaxAheadBytes:
	case now < due:
		c.task.RunBy(due)
	default:
		c.refuseRest("its client reads no replies until it has sent more than can be kept")
	}
}

func (c *client) answerSkipped() {
	if c.head != nil || c.pop != nil || c.Parser.Skipping() { // or its next pipeline could follow with no pause
		return
	}
	if errors := c.Cutoff.Answer(&c.out.Writer, c.out.Unsent()); errors > 0 && !c.out.Blocked {
		c.task.Post()
	}
	if c.out.Unsent() == 0 && c.NoInput() && !c.multi.Open() && c.drainingSince == 0 {
		if c.Cutoff.End(); !c.Cutoff.On() {
			c.trailing.trail.Break() // so that it begins anew
		}
	}
}
