package gateway

import (
	"time"

	"example.com/baton/internal/front/resp"
)

// maxRunBytes is how much of a run is read ahead. Redis serves other connections after 16 KiB of one.
const maxRunBytes = 256 << 10

// changeRun is a connection's change of subscriptions that is under way, and those that follow it in the input. Their
// channels are listed as unconfirmed. The run ends at any command but those and PING, since that might wait for ever,
// or be a read that waits for the run.
type changeRun struct {
	current     queuedChange // zero once it is answered
	queued      []queuedChange
	queuedBytes int
}

type queuedChange struct {
	bytes    int
	channels []listed
}

func (r *changeRun) underWay() bool { return r != nil && r.current.bytes+r.queuedBytes > 0 }

// extendRun lists the subscriptions at the start of the input that are not listed yet.
func (c *client) extendRun() {
	if c.changes == nil {
		c.changes = new(changeRun)
	}
	r, input := c.changes, c.Socket.Input()
	input = input[:min(len(input), maxRunBytes)]
	for parser := new(resp.Parser); r.queuedBytes < len(input); {
		args, size, _ := parser.Parse(input[r.queuedBytes:])
		if len(args) == 0 {
			break
		}
		spec, _ := c.state.Lookup(args)
		if spec == nil || !changesSubscriptions(spec) && spec.Name != "ping" {
			break
		}
		next := queuedChange{bytes: size}
		if spec.Name == "subscribe" || spec.Name == "ssubscribe" {
			for _, name := range args[1:] {
				next.channels = append(next.channels, c.worker.unconfirmed.add(userName{c.account.user, string(name)}))
			}
		}
		r.queued, r.queuedBytes = append(r.queued, next), r.queuedBytes+size
	}
}

// advanceRun is called as a command leaves the input.
func (c *client) advanceRun() {
	r := c.changes
	if c.unlistCurrent(); len(r.queued) > 0 {
		r.current, r.queued[0], r.queued = r.queued[0], queuedChange{}, r.queued[1:]
		r.queuedBytes -= r.current.bytes
	}
	if !c.busy { // it was refused, or needed no node
		c.unlistCurrent()
	}
}

func (c *client) unlistCurrent() {
	for _, l := range c.changes.current.channels {
		c.worker.unconfirmed.remove(l)
	}
	c.changes.current = queuedChange{}
}

// endRun is for a client that is ending, or whose socket is full. The second may last only a moment.
func (c *client) endRun() {
	const deafTime = 250 * time.Millisecond
	if until := c.WroteAt.Add(deafTime); c.changes.underWay() && c.out.blocked && !c.Closing() && !c.gone && c.worker.now < until {
		c.task.RunBy(until)
		return
	}
	for c.changes.underWay() {
		c.advanceRun()
	}
}
