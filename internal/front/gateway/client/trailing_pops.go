package client

import (
	"time"

	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/trail"
)

// How a crash loses no popped element.
//
// A connection gets its trail at its first pop. A pop waits until the trail is whole, and a command that would break the
// trail waits until the elements before it are written. Neither waits once its pipeline is short of time, since a client
// that gives up sends all of it again.

// maxWaitLogBytes is how much a blocked pop may log, for the tries that rivals have beaten, before its trail begins anew.
const maxWaitLogBytes = 64 << 10

// awaitsTrail reports whether a command must wait for one of those reasons, and if so arranges for it to be offered again.
func (c *client) awaitsTrail(st *step) bool {
	pops := st.spec.Pops(st.args, c.worker.Hall.Scripts)
	if pops && st.mayPublish { // its script may only now have been compiled
		st.mayPublish = st.spec.MayPublish(st.args, c.worker.Hall.Scripts)
	}
	if c.multi.Queues(st.spec) {
		c.multi.pops, pops = c.multi.pops || pops, false
	} else if st.spec.Name == "exec" {
		pops = c.multi.pops && !c.multi.Spoiled() && !c.multi.request.MayPublish
	}
	switch {
	case !pops && c.trailing.trail == nil:
		return false
	case c.breaksTrail(st):
		return c.awaitsElements()
	case !pops:
		return false
	}
	c.takeTrail()
	t := c.trailing.trail
	if t == nil {
		return false
	}
	switch t.MaySpill = true; {
	case t.Whole() || c.repeats() || c.state.Subscribed:
	case !c.quiet():
		return c.awaitsQuiet()
	default:
		c.beginAtPop()
	}
	return false
}

// awaitsElements is awaitsTrail for a command that would break the trail.
func (c *client) awaitsElements() bool {
	t := c.trailing.trail
	return t.Whole() && t.MaySpill && !c.gone && c.pops+c.elementBytes > 0 && c.awaitsQuiet()
}

func (c *client) awaitsQuiet() bool {
	if !c.mayWaitForTrail() {
		return false
	}
	if c.tail != nil {
		c.tail.EndsBatch = true
	} else {
		c.batchEnded = true
	}
	c.trailing.waits = true
	c.task.RunBy(c.pipelineSince().Add(c.worker.Config.Timeout / 4))
	return true
}

// beginAtPop begins the trail at the next command, or at the start of the transaction that that is in.
func (c *client) beginAtPop() {
	const ok, queued = "+OK\r\n", "+QUEUED\r\n"
	var begun trail.Prelude
	var input resp.Writer
	if c.multi.Watching() { // a crash ends every watch, so one can stand for all
		w := c.multi.Watches()[0]
		if w.Encoded == nil { // it was refused or has been lost, so EXEC will take nothing
			return
		}
		input.Array(1 + w.Keys)
		input.BulkString("WATCH")
		input.Raw(w.Encoded)
		begun.FirstReply, begun.ReplyBytes = ok, len(ok)
	}
	if c.multi.Open() {
		for args := c.multi.request.Arguments(); len(args) > 0; {
			var words [][]byte
			words, args, _ = once.CutCommand(args)
			input.Command(words)
		}
		begun.ReplyBytes += len(ok) + c.multi.Commands()*len(queued)
	}
	begun.Input = input.Buf
	c.beginTrail(begun)
	c.trailing.step.Within = nil
}

// advanceToPop is advanceTrail for a quiet client that is blocked. A read from "$" must not run again as it came, and so
// is put on the trail once its ids are known.
func (c *client) advanceToPop() {
	t, step, p := c.trailing.trail, &c.trailing.step, c.pop
	if t.Whole() && step.Opens {
		t.Advance(trail.Mark{Input: step.Input, Log: step.Log})
	}
	if t.Whole() && t.Logged() <= maxWaitLogBytes || p.unresolved || c.Socket.Buffered() > smallBytes {
		return
	}
	t.Break()
	rest := p.remainder()
	at := t.Mark(len(rest) + c.Socket.Buffered())
	*step = moving.Step{Input: at.Input, Log: at.Log, Opens: true}
	c.beginTrail(trail.Prelude{Input: rest})
	c.logBlocked(p, 0)
}

// logBlocked is given a pop that has already used so much of its timeout.
func (c *client) logBlocked(p *blockedPop, waited time.Duration) {
	if t := c.trailing.trail; p.unresolved {
		t.Break()
	} else if t.Whole() {
		t.Blocked(c.trailing.step.Input, c.desk.NowMs()-waited.Milliseconds())
	}
}

// waitedBeforeCrash returns how long ago a predecessor began the pop that is starting, or 0.
func (c *client) waitedBeforeCrash() time.Duration {
	sinceMs, began := c.trailing.blockedMs[c.trailing.step.Input]
	if !began {
		return 0
	}
	return time.Duration(max(c.desk.NowMs()-sinceMs, 0)) * time.Millisecond
}
