package client

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/queue"
)

func (c *client) fallsBehind(next *step) bool {
	buffered := c.Socket.Buffered()
	in := admit.Input{Backlog: buffered - len(next.text), Received: c.Socket.Offset() + int64(buffered), Unread: c.Socket.Unread()}
	in.Waited = c.worker.Now.Sub(c.backlogSince)
	return c.worker.turns.FallsBehind(&c.waiting, in)
}

// refusesBehindRead reports whether to refuse a write that has to wait for its client's read, and if so ends that wait.
// It would hold up all of a flood for a round trip.
func (c *client) refusesBehindRead(st *step) bool {
	if c.blocker == nil || c.blocker != c.hot.awaited || !c.worker.turns.Floods(&c.waiting) || c.turnAway(st) != overloads {
		return false
	}
	c.blocker, c.hot.awaited = nil, nil
	return true
}

// hasWaitedLong reports that the next command has waited for so long that it may be too late to start.
func (c *client) hasWaitedLong() bool {
	return len(c.arrivals) > 0 && c.due().Sub(c.worker.Now) < c.account.Nodes.Timeout-c.worker.AnswerTime()
}

// startsTooLate reports whether a write might well be unanswered at its timeout. A transaction that only reads is
// never in doubt, so it gets all its time.
func (c *client) startsTooLate(q *queue.Queue, win *admit.Window, st *step) bool {
	return c.changesAnything(st) && c.due().Sub(c.worker.Now) < q.TimeNeeded(win)
}

// isLateInACrowd is startsTooLate for a command that passes no window, such as a bundle's member.
func (c *client) isLateInACrowd(st *step) bool {
	w := c.worker
	return w.turns.CrowdIsBehind() && c.changesAnything(st) && c.due().Sub(w.Now) < w.AnswerTime()
}

// changesAnything reports whether a command may write or publish.
func (c *client) changesAnything(st *step) bool {
	return c.mayWrite(st) || st.spec.Publishes() || c.multi.Open() && c.multi.request.MayPublish
}

// soundsBacklog reports whether to read ahead, so that fallsBehind will know how much the client has sent.
func (c *client) soundsBacklog() bool {
	w := c.worker
	return c.Socket.Buffered() < w.turns.WantedBacklog(&c.waiting) && c.Socket.Arriving() && w.Hall.budget.used() < w.Hall.budget.limit/2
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
		c.state.Tracking.Asked = false
	}
	c.Parser.Reset()
	c.addRefusals(refused)
	w.Counts.Overloaded.Add(uint64(refused))
	c.failed, t.RoundLeft = c.failed || refused > 0, t.RoundLeft-refused*admit.RefusalWeight
}
