package client

import (
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/resp"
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

func (c *client) beginCutoff() {
	c.trailing.trail.Refuse(c.Socket.Buffered())
	c.leaveShortWay()
	c.Cutoff.Begin()
	if c.multi.Spoil(); c.multi.request != nil {
		c.multi.request.Buf = nil
	}
	c.compiled, c.trailing.skipped, c.upload.due = false, 0, 0
	c.upload.claim.Release()
	c.leaveLine()
	c.task.Post()
}

// skip takes the place of dispatch meanwhile.
func (c *client) skip(args [][]byte) {
	c.noteSkipped(args)
	c.countSkipped()
}

func (c *client) noteSkipped(args [][]byte) {
	if ends := c.multi.Skip(c.state, args, new(queue.Watch)); ends {
		c.multi.reset(c.worker)
	}
	c.state.Tracking.Asked = false
}

func (c *client) countSkipped() {
	c.Cutoff.Refuse()
	c.trailing.skipped++
	c.count(conn.ErrTooLong)
}

// skipUnfinished is given an incomplete request meanwhile, and drops a long one as it arrives. It reports whether that has ended.
func (c *client) skipUnfinished() (ended bool) {
	const longBytes = 16 << 10
	defer c.Socket.Shrink()
	input := c.Socket.Input()
	if !c.Parser.Skipping() {
		if len(input) < longBytes || c.Parser.Inline() {
			return false
		}
		c.logSkipped()
		c.noteSkipped([][]byte{resp.NameOf(input), nil})
	}
	n, ended, err := c.Parser.Skip(input)
	if err != nil {
		c.hangUp(err.Error())
		return false
	}
	if c.Socket.Take(n); ended {
		c.countSkipped()
	}
	c.breakFullTrail()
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
	if c.head != nil || c.pop != nil {
		return
	}
	if errors := c.Cutoff.Answer(&c.out.Writer, c.out.Unsent()); errors > 0 && !c.out.Blocked {
		c.task.Post()
	}
	if c.out.Unsent() == 0 && c.NoInput() && !c.Parser.Skipping() && !c.multi.Open() && c.drainingSince == 0 {
		if c.Cutoff.End(); !c.Cutoff.On() {
			c.trailing.trail.Break() // so that it begins anew
		}
	}
}
