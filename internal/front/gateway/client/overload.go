package client

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
)

func (c *client) fallsBehind(next *step) bool {
	return c.worker.turns.FallsBehind(&c.waiting, c.Socket.Buffered()-len(next.text))
}

// soundsBacklog reports whether to read ahead, so that fallsBehind will know how much the client has sent.
func (c *client) soundsBacklog() bool {
	w, b := c.worker, &c.waiting.Arrears
	if b.Since == 0 || !w.turns.MayRefuse() || w.Now.Sub(b.Since) < w.Config.RefuseAfter/2 {
		return false
	}
	crowded := 2*w.turns.Waiting >= w.turns.Crowd() || w.Now < w.turns.Overload.CrowdedUntil
	return crowded && c.Socket.Arriving() && c.Socket.Buffered() < b.Taken+b.Taken/2 && w.Hall.budget.used() < w.Hall.budget.limit/2
}

// turnAway is the verdict on a command that is not to wait. One that is about the connection must still run.
func (c *client) turnAway(st *step) verdict {
	spec := st.spec
	c.worker.turns.RoundLeft -= admit.RefusalWeight
	onKeys := spec.Scope == command.Keyed && !spec.Blocks() || spec.Scope == command.Script || spec.Publishes()
	if onKeys && !c.multi.Open() || spec.Name == "exec" {
		return overloads
	}
	return starts
}

// refuseTheRest follows each command. Once a client's turn is spent and it is being refused, the simple commands behind
// need not be routed to get the same answer. In a surge those are most of all commands.
func (c *client) refuseTheRest() {
	w, t := c.worker, &c.worker.turns
	if !t.Spent {
		return
	}
	if t.Spent = false; !c.hasRoom() || c.multi.Begun() || c.trailing.trail != nil || c.Closing() || c.invited() || c.Cutoff.On() {
		return
	}
	refused := 0
	for ; ; refused++ {
		input := c.Socket.Input()
		args, size, _ := c.Parser.Parse(input)
		if len(args) == 0 || size == len(input) { // the last may need another word (isLoneOutage)
			break
		}
		spec, _ := c.state.Lookup(args)
		if spec == nil || !admit.LeavesNothingToNote(spec) || c.state.Admit(spec, args) != "" {
			break
		}
		c.countCall(spec)
		c.Socket.Take(size)
	}
	c.Parser.Reset()
	c.addRefusals(refused)
	w.Counts.Overloaded.Add(uint64(refused))
	c.failed, t.RoundLeft = c.failed || refused > 0, t.RoundLeft-refused*admit.RefusalWeight
}
