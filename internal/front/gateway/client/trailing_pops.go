package client

import (
	"math"
	"time"

	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/trail"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/timeline"
)

// How a crash loses no popped element.
//
// A connection gets its trail at its first pop. A pop waits until the trail is whole, and a command that would break the
// trail waits until the elements before it are written. A pipeline that alternates the two could so outlast its client's
// patience, and be sent again. So once it has been waiting for a timeout, the pops that would have to wait are refused.
//
// Nothing else breaks such a trail. It grows as far as it must, and stays whole while the rest of a pipeline is refused or
// its connection closes (trail/ends.go).

// maxWaitLogBytes is how much a blocked pop may log, for the tries that rivals have beaten, before its trail begins anew.
const maxWaitLogBytes = 64 << 10

// delay is how long a pipeline has kept having to wait for its trail.
type delay struct {
	since, last host.Instant
	// end is the place in the input at which the pipeline ends, or the highest if that has not been read yet. A client that
	// many callers share may never pause, but what it sends later has not waited so long.
	end uint64
}

// awaitTrail gives the verdict on a command that may have to wait for one of those reasons.
func (c *client) awaitTrail(st *step) verdict {
	if st.joins && c.trailing.replays() && c.breaksTrail(st) { // the replies that are still to be repeated may hold elements
		st.joins = false
		c.sendBundle()
	}
	pops := st.spec.Pops(st.args, c.worker.Hall.Scripts)
	if c.multi.Queues(st.spec) {
		c.multi.pops, pops = c.multi.pops || pops, false
	} else if st.spec.Name == "exec" {
		pops = c.multi.pops && !c.multi.Spoiled()
	}
	switch {
	case !pops && c.trailing.trail == nil:
		return starts
	case c.awaitsMapForMail(), (c.mayBreakTrail(st) || c.trailIsFull()) && c.awaitsElements():
		return waits
	case c.trailIsFull():
		c.trailing.trail.Break()
	}
	if !pops {
		if c.worker.Config.KeepsAll && !c.trailing.trail.Whole() && c.quiet() && !c.multi.Begun() && !c.breaksTrail(st) && c.Socket.Buffered() <= smallBytes {
			c.beginTrail(trail.Prelude{}) // as for a connection's first command
		}
		return starts
	}
	c.takeTrail()
	t := c.trailing.trail
	if t == nil {
		return starts
	}
	switch t.MaySpill = true; {
	case t.Whole() || c.trailing.replays() || c.state.Subscribed && !c.popsAmidPushes():
	case c.quiet():
		c.beginAtPop()
	default:
		due := c.awaitQuiet().Add(c.Timeout() * 11 / 10) // by when a command that is ahead of it in an outage has been given up
		if st.spec.Blocks() {                            // which takes a round trip of its own in any case
			return waits
		}
		if c.worker.Now >= due {
			return expires
		}
		c.task.RunBy(due)
		return waits
	}
	return starts
}

// mayBreakTrail adds to breaksTrail the commands of which that is known only once they have started.
func (c *client) mayBreakTrail(st *step) bool {
	return c.breaksTrail(st) || st.spec.Name == "xread" && !c.multi.Open() && timeline.Unresolved(st.args) // see logBlocked
}

// trailIsFull reports that the trail must be broken before it takes more. It never breaks by itself while it may spill.
func (c *client) trailIsFull() bool {
	return c.trailing.trail.Full(c.Socket.Buffered()) && !c.repeats()
}

// breakFullTrail is for what adds to a trail and begins no command. It leaves one that an element may depend on.
func (c *client) breakFullTrail() {
	if c.trailIsFull() && !c.guardsElements() && c.pop == nil {
		c.trailing.trail.Break()
	}
}

// pushesAwaitTrail reports whether a subscriber's messages are to stay in its mailbox, until it has had its elements.
func (c *client) pushesAwaitTrail() bool {
	if c.breakFullTrail(); !c.trailIsFull() {
		return false
	}
	c.task.RunBy(c.worker.Now.Add(sparedPoll))
	return true
}

// guardsElements reports whether to break the trail could lose an element.
func (c *client) guardsElements() bool {
	t := c.trailing.trail
	return t != nil && (t.Whole() || c.repeats()) && t.MaySpill && !c.gone && c.pops+c.elementBytes > 0
}

// awaitsElements reports whether a command that would break the trail must wait, and if so arranges for it to be offered again.
func (c *client) awaitsElements() bool {
	if !c.guardsElements() {
		return false
	}
	c.awaitQuiet()
	return true
}

// awaitQuiet has the next command offered again once the replies before it are written. It returns when its pipeline
// began to be delayed so.
func (c *client) awaitQuiet() (since host.Instant) {
	if c.tail != nil {
		c.tail.EndsBatch = true
	} else {
		c.batchEnded = true
	}
	t, d, now := c.trailing.trail, &c.trailing.delay, c.worker.Now
	lapsed := !c.trailing.waits && now.Sub(d.last) > c.Timeout()/4
	if lapsed || t.Mark(c.Socket.Buffered()).Input >= d.end || d.since < c.pipelineSince() {
		*d = delay{since: now, end: math.MaxUint64}
	}
	c.trailing.waits = true
	if !c.Socket.Arriving() {
		d.end = min(d.end, t.Mark(0).Input)
	}
	return d.since
}

// beginAtPop begins the trail at the next command, or at the start of the transaction that that is in.
func (c *client) beginAtPop() {
	const ok, queued = "+OK\r\n", "+QUEUED\r\n"
	var begun trail.Prelude
	var input resp.Writer
	if c.multi.Watching() { // a crash ends every watch, so one can stand for all
		if w := c.multi.Watches()[0]; w.Encoded != nil {
			input.Array(1 + w.Keys)
			input.BulkString("WATCH")
			input.Raw(w.Encoded)
		} else { // it was refused or has been lost, and has no keys
			input.Strings("WATCH", "")
		}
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
	// To begin anew copies the input, so that waits until it would drop as much.
	if input := c.Socket.Buffered(); p.unresolved || t.Whole() && t.Logged() <= max(maxWaitLogBytes, input) || !t.Whole() && input > smallBytes {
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
