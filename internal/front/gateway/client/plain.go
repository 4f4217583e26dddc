package client

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/invariant"
	"example.com/baton/internal/storage/record"
)

// The short way.
//
// Most connections only send commands on one slot, and read the replies. The general way asks each of those about
// transactions, subscriptions, trails, drains and a dozen other things. So a client has one word, plain, which says
// that none of them applies. With it, a command is started, answered and written without those questions.
//
// The short way has no rules of its own, and never waits or refuses. It does just what the general way would have done,
// by the same functions, or else leaves the command to that. So a simulated run is the same whichever it takes.
//
// The word is cleared whenever the general way is entered, and worked out again when that is left. Whatever makes a
// client unusual from outside must call leaveShortWay. Test builds check that at each use (journal/gateway-short-way.md).

// isOrdinary is what the word stands for.
func (c *client) isOrdinary() bool {
	switch {
	case c.account == nil || c.account.Queues == nil || c.state.Rights == 0 || !c.state.IsOrdinary():
	case c.multi.Begun() || c.watching > 0 || c.gathers > 0 || len(c.crossings) > 0 || c.bundle != nil:
	case c.subscriber != nil || c.tracker != nil || c.consumer != nil || c.pop != nil || c.busy || c.compiled:
	case c.Closing() || c.ended || c.gone || c.dismissed || c.sounding != pauses || c.invited() || c.Cutoff.On():
	case c.trailing.trail != nil || c.spared || c.brief || c.state.NoTouch:
	case c.upload.due != 0 || c.upload.claim.Waiting() || c.upload.claim.Bytes() > 0:
	default:
		return !c.worker.Config.GeneralWay
	}
	return false
}

func (c *client) reviewPlainness() { c.plain = c.isOrdinary() }

func (c *client) leaveShortWay() { c.plain = false }

func (c *client) isPlain() bool {
	if invariant.Checked && c.plain {
		invariant.Must(c.isOrdinary(), "whatever makes a client unusual takes it off the short way")
	}
	return c.plain
}

// plainStep is a command that has been parsed for the short way.
type plainStep struct {
	step
	queue *queue.Queue
	room  [16][]byte // for its arguments
}

// plainSteps is a worker's room for the command that is starting, and for the next.
type plainSteps struct {
	steps [2]plainStep
	used  bool
}

// forget lets go of the clients' input.
func (p *plainSteps) forget() {
	if p.used {
		*p = plainSteps{}
	}
}

// startPlain starts commands from the input for as long as they can take the short way. After a false, the next
// must go to dispatch. It parses one ahead, so that the memory of each queue has time to arrive.
func (c *client) startPlain() (done bool) {
	if c.waiting.Line != nil || len(c.account.Nodes.LesserGrants) > 0 || c.Parser.Missing() > 0 {
		return false
	}
	p, input := &c.worker.plain, c.Socket.Input()
	p.used = true
	this, next := &p.steps[0], &p.steps[1]
	for parsed := c.parsePlain(this, input); parsed; this, next = next, this {
		input = input[len(this.text):]
		parsed = len(input) > 0 && c.parsePlain(next, input)
		if !c.tryPlain(this) {
			return false
		}
		if c.Socket.Take(len(this.text)); c.changes.underWay() {
			c.advanceRun()
		}
		if len(input) == 0 || !c.isPlain() || !c.hasRoom() {
			return true
		}
	}
	return false
}

// parsePlain reports whether some input begins with a short command on the keys of one slot, which the client may run.
func (c *client) parsePlain(p *plainStep, input []byte) bool {
	count, at := resp.CutShortCount(input)
	if at == 0 || count > len(p.room) {
		return false
	}
	args := p.room[:count]
	size := resp.CutShortStrings(input, at, args)
	if size == 0 {
		return false
	}
	spec, _ := c.state.Lookup(args)
	if spec == nil || spec.Scope != command.Keyed || spec.Blocks() {
		return false
	}
	slot, badKeys := spec.Slot(c.state.Database(), args)
	if badKeys != "" {
		return false
	}
	p.spec, p.args, p.text, p.slot, p.queue = spec, args, input[:size], slot, c.account.WarmForSlot(slot)
	return c.state.Admit(spec, args) == ""
}

// tryPlain is dispatch for such a command. After a false, dispatch must be given it.
func (c *client) tryPlain(p *plainStep) (started bool) {
	w, t, st, spec, q := c.worker, &c.worker.turns, &p.step, p.spec, p.queue
	switch {
	case q.Late || q.Unused():
		return false
	case !spec.Write:
		if c.awaitsSubscriptions(st) {
			return false
		}
	case w.isShortFor(spec), w.Config.Keeper != nil && spec.Pops(st.args, w.Hall.Scripts), c.awaitsReads(q):
		return false
	}
	kind := admit.KindOf(st.slot, spec.Write)
	weight := t.Weigh(kind, len(st.text))
	if c.hasWaitedLong() || !c.hasTurn() && c.needsTurn(st, weight) || !c.passesAtOnce(q.WindowFor(weight)) {
		return false
	}
	c.spend(st, weight)
	c.starting = spec
	w.tally.CalledShort(spec)
	r := w.pool.NewRequest(queue.VerbOf(spec.Write))
	st.addTo(r)
	r.Plain, r.Spec, r.Kind, r.OneValue = true, spec, kind, spec.GivesOneValue()
	c.setDue(r)
	r.MayPop = r.MayPop && spec.Write
	c.send(r, q)
	c.endWait()
	return true
}

// passesAtOnce reports that pass would let a light command start.
func (c *client) passesAtOnce(win *admit.Window) bool {
	switch t := &c.worker.turns; {
	case win.Credit == nil:
		return false
	case t.HasPlenty(win), c.hasTurn() && t.From == &win.Line:
		return true
	default:
		return !t.IsShut(win.Credit) && !t.IsFull(win)
	}
}

// isPlainReply reports that Answer would only pass a plain request's reply on to give.
func isPlainReply(r *queue.Request, reply []byte) bool {
	return len(reply) > 0 && len(reply) < longReplyBytes && reply[0] != '-' && resp.BeginsReply(reply[0]) && (!r.MayPop || record.MayHoldElement(reply))
}

// finishPlain is finish for a client that has nothing waiting in its input. After a false, finish must go on.
func (c *client) finishPlain() (finished bool) {
	now := c.worker.Now
	if c.stalled || c.out.Blocked || c.worker.Hall.draining.Load() {
		return false
	}
	if c.flush(now) != nil {
		c.close()
		return true
	}
	deadline := c.deadline()
	if c.out.Blocked || now >= deadline {
		return false
	}
	c.sleep(deadline)
	return true
}
