package client

import (
	"example.com/baton/internal/front/pubsub"
)

// maxRunBytes is how much input is read ahead during a run.
const maxRunBytes = pubsub.LookBytes

// changeRun is a connection's change of subscriptions that is under way, and those that follow in its input.
type changeRun struct {
	lookout  pubsub.Lookout
	changing bool // its present or next command is a change
}

func (r *changeRun) underWay() bool { return r != nil && (r.changing || r.lookout.Any()) }

func (c *client) lookout() *pubsub.Lookout {
	if c.changes == nil {
		c.changes = new(changeRun)
	}
	return &c.changes.lookout
}

// extendRun lists the subscriptions in the input as unconfirmed.
func (c *client) extendRun() {
	if l := c.lookout(); !c.Closing() && !c.Parser.Skipping() && (!c.busy || !pubsub.BlocksView(c.starting)) {
		c.worker.Hall.unconfirmed.Look(l, c.state, c.Socket)
	}
}

// advanceRun is called as a command leaves the input, and when a change is answered.
func (c *client) advanceRun() {
	r := c.changes
	if r.changing = r.changing && c.busy; !r.changing {
		c.worker.Hall.unconfirmed.Pass(&r.lookout, c.Socket.Offset())
	}
}

// endRun is for a client that is ending, or whose socket is full. The second may last only a moment.
func (c *client) endRun() {
	switch until := c.WroteAt.Add(pubsub.DeafTime); {
	case !c.changes.underWay():
	case c.out.Blocked && !c.Closing() && !c.gone && c.worker.Now < until:
		c.task.RunBy(until)
	default:
		c.changes.changing = false
		c.worker.Hall.unconfirmed.Drop(&c.changes.lookout)
	}
}
