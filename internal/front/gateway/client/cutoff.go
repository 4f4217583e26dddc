package client

import (
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/platform/host"
)

// When a gateway refuses the rest of a pipeline. conn.Cutoff says why.

// refuseRest reports false if the client is in a command that must end first, or is past being answered.
func (c *client) refuseRest(why string) (refuses bool) {
	if c.busy || c.Closing() || c.repeats() {
		return false
	}
	if !c.Cutoff.On() {
		c.worker.Config.Log.Warn("refusing the rest of a pipeline", "client", c.state.Addr, "why", why)
		c.trailing.trail.Break()
		c.leaveShortWay()
		c.Cutoff.Begin()
		c.compiled = false
		c.leaveLine()
		c.task.Post()
	}
	return true
}

// skip takes the place of dispatch meanwhile.
func (c *client) skip(args [][]byte) {
	if ends := c.multi.Skip(c.state, args, new(queue.Watch)); ends {
		c.multi.reset(c.worker)
	}
	c.Cutoff.Refuse()
	c.count(conn.ErrTooLong)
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
	if c.head != nil {
		return
	}
	if errors := c.Cutoff.Answer(&c.out.Writer, c.out.Unsent()); errors > 0 && !c.out.Blocked {
		c.task.Post()
	}
	if c.out.Unsent() == 0 && c.NoInput() && !c.multi.Open() && c.drainingSince == 0 {
		c.Cutoff.End()
	}
}
