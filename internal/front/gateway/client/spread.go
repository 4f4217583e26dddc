package client

import (
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// A bare command is one such as MSET, DEL or MGET, which treats each of its keys by itself, outside a transaction. It is a
// crossing like any other, but may have any number of partitions, and takes others along (bundle.go).
//
// Before format level 5, transactions share no loans, so writes of the same keys would take two syncs each, one at a time.
// There a bare write is spread: it runs as one request for each slot. So is a read beside a node of v0.4.0, whose
// transactions make values travel and take no turns, and past these limits or that on partitions.
const maxAtomicKeys, maxAtomicBytes = 16 << 10, 16 << 20

// spreads reports whether a command's keys are in several slots, and it treats each by itself.
func (st *step) spreads() bool { return st.badKeys == command.ErrTextCrossSlot && st.spec.Stride() > 0 }

// isBareCrossing reports whether a command is bare, and atomic whatever its size.
func (c *client) isBareCrossing(st *step) bool {
	return st.spreads() && !c.multi.Open() && c.mayCross() && c.account.Nodes.Level >= format.Level5
}

// mustSpread reports whether a bare command cannot be a crossing.
func (c *client) mustSpread(st *step) bool {
	if c.isBareCrossing(st) {
		return false
	}
	if st.spec.Write || len(st.args)-1 > maxAtomicKeys || len(st.text) > maxAtomicBytes || c.hasCrossedForLong() || c.account.Nodes.HasOldNode() {
		return true
	}
	_, why := c.spanOf(st)
	return why != ""
}

// hasCrossedForLong reports that a pipeline has had such a crossing, and has no time for more. Crossings that share a
// partition run one at a time, and some clients give a whole pipeline one timeout and then send it again (order.go).
// The last to start may yet take the gateway's whole timeout.
func (c *client) hasCrossedForLong() bool {
	return c.hot.crossed == c.pipelineSince() && c.worker.Now.Sub(c.pipelineSince()) >= c.worker.Config.Timeout/8
}

// noteBareCrossing is given each command that starts as a crossing.
func (c *client) noteBareCrossing(st *step) {
	if st.spreads() && c.Socket.Buffered() > len(st.text) {
		c.hot.crossed = c.pipelineSince()
	}
}

// fullQueueOf returns one whose window has no room for a part of a command across slots, that window, and
// the part's weight. Otherwise it returns only the weight of all. One turn admits them all, or some window might always be full.
// But turns at the other links must not fill one without bound.
func (c *client) fullQueueOf(st *step) (full *queue.Queue, fullWindow *admit.Window, total int) {
	w, stride := c.worker, st.spec.Stride()
	admitted := w.turns.Client == &c.waiting && w.turns.Left > 0 && w.turns.From != &w.turns.Line
	for i := 1; i+stride <= len(st.args); i += stride {
		slot := resp.Slot(st.args[i])
		q, weight := c.account.QueueFor(slot), w.turns.Weigh(admit.KindOf(slot, st.spec.Write), len(st.args[i+stride-1]))
		switch win := q.WindowFor(max(weight, len(st.text))); {
		case c.waiting.Line == &win.Line: // so it is refused with that crowd
			return q, win, weight
		case full != nil:
		case !admitted && w.turns.IsFull(win) || win.Pressure == nil && win.Load > w.turns.SizeOf(win)+admit.LeastHeavy:
			full, fullWindow, total = q, win, weight
		default:
			total += weight
		}
	}
	return full, fullWindow, total
}

// spread runs a command as one request for each slot.
func (c *client) spread(st *step) {
	if (len(st.args)-1)%st.spec.Stride() != 0 {
		c.out.Error(command.WrongArity(st.spec.Name))
		return
	}
	pieces := command.Split(st.spec, st.args, resp.Slot)
	why := c.unreachable()
	for _, args := range pieces.Commands {
		switch slot, badKeys := st.spec.Slot(0, args); {
		case badKeys != "":
			why = badKeys
		case !fits(args):
			why = errTooLarge
		case why == "" && c.account.QueueFor(slot).StaysOut():
			why = errtext.Unavailable
		}
	}
	if why != "" {
		c.refuse(why)
		return
	}
	numbered := !st.spec.Write && c.reads == 0 && !c.sparesTrail() && c.paysForRead(false)
	if numbered { // now, so that a pop behind it waits for a new trail
		c.trailing.trail.Break()
	}
	c.inParts().Split(pieces, len(st.text), numbered)
}

// fits reports whether a command is sure to be within a tagged request's limits.
func fits(args [][]byte) bool {
	const framingBytes = len("$16777216\r\n\r\n")
	size := framingBytes * 2
	for _, arg := range args {
		size += len(arg) + framingBytes
	}
	return size <= once.MaxBytes && len(args) < once.MaxArgs
}
