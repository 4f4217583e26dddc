package client

import (
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/invariant"
)

// A poll takes about as long as a read, and nearly always finds nothing. So reads start at once, on the guess that it will
// find no subscription to their names. A reply that comes before the poll has ended is parked.
//
// If the poll has listed a subscription in the slot of any of them, the guess is lost. They all leave their queues and
// forget their replies. They go again, in their order, once the subscriptions that they must follow are confirmed.
//
// That is much as if a failover had had them sent again. So they have no numbers, and only the writes that may pass any
// unanswered read may pass them (order.go). Every other command waits until the guess is settled, since a read that
// goes again goes to the end of its queue. While a reply is parked nothing starts, since its read is in no queue at all.

// keptParked is how many parked reads a client keeps room for.
const keptParked = 32

// guess is the reads that a client has started ahead of its poll.
type guess struct {
	open, lost bool
	id         uint8         // which their requests have too. It is never 0 while the guess is open.
	since      pubsub.Serial // the last subscription that was listed before the first of them began
	parked     []parkedRead  // in the order of their commands, as far as they share a queue
}

// parkedRead is a read that is in no queue. Its buffer has its reply, if it has one, behind its command.
type parkedRead struct {
	*queue.Request
	commandBytes int
}

func (g *guess) has(r *queue.Request) bool { return g.open && r.Guess == g.id && r.Verb == once.Read }

// joinsGuess reports whether a read of keys, whose poll is not over, may start now.
func (c *client) joinsGuess(st *step) bool {
	w, g := c.worker, &c.guess
	inOneSlot := st.badKeys == "" && (st.spec.OneKey() || c.state.Database() == 0)
	if !inOneSlot || st.spec.Blocks() || c.bundle != nil || c.mayNumberRead(st.slot) {
		return false
	}
	newest := w.Hall.unconfirmed.Newest()
	if w.Hall.unconfirmed.AnyIn(st.slot) {
		return false
	}
	if !g.open {
		c.openGuess(newest)
	}
	return true
}

func (c *client) openGuess(since pubsub.Serial) {
	g := &c.guess
	g.open, g.id, g.since = true, g.id+1, since
	if g.id == 0 { // the ids begin again, and a slow read may still have an old one
		g.id = 1
		for r := c.head; r != nil; r = r.Next {
			r.Guess = 0
		}
	}
}

// passesGuess reports whether mustWait is to decide on a command as if no guess were open.
func (c *client) passesGuess(st *step) bool {
	spec, t := st.spec, &c.multi
	switch {
	case len(c.guess.parked) > 0:
		return false
	case t.Open() && spec.Scope != command.Session, spec.Name == "multi":
		return true
	case spec.Name == "exec":
		return t.Open() && t.request.Verb == once.Write && !t.request.MayPublish && !c.crosses(st)
	case spec.Write:
		return (spec.Scope == command.Keyed || spec.Scope == command.Script) && st.badKeys == "" && !spec.Blocks() && !st.mayPublish
	}
	return spec.Scope == command.Keyed
}

// awaitsGuess reports whether one is unsettled, and if so arranges for the next command to be offered again.
func (c *client) awaitsGuess() bool {
	if c.closeRightGuess(); c.guess.open {
		c.wakeToSettle()
	}
	return c.guess.open
}

func (c *client) wakeToSettle() {
	if !c.guess.lost && !c.pollHoldsUp() { // a lost one has set a timer
		c.task.Post()
	}
}

// closeRightGuess settles one that has proved right, if that is all there is to do.
func (c *client) closeRightGuess() {
	if g := &c.guess; g.open && len(g.parked) == 0 && c.poll.Over(c.worker.Now) && !c.guessedWrong() {
		g.open = false
	}
}

// guessedWrong reports whether the poll may have found a subscription that one of the reads has to follow.
func (c *client) guessedWrong() bool {
	list, g := &c.worker.Hall.unconfirmed, &c.guess
	if list.Found(c.poll) == g.since {
		return false
	}
	for r := c.head; r != nil; r = r.Next {
		if !r.Done && g.has(r) && list.AnySince(g.since, r.Kind.Slot()) {
			return true
		}
	}
	return false
}

// parks is given a node's reply while a guess is open, and reports whether that has to wait for it.
func (c *client) parks(r *queue.Request, reply []byte) bool {
	g := &c.guess
	if c.closeRightGuess(); !g.has(r) {
		return false
	}
	if len(reply) >= longReplyBytes && c.lacksRoomForReply(reply) {
		c.Fail(r, errUndelivered)
		return true
	}
	g.parked = append(g.parked, parkedRead{r, len(r.Buf)})
	r.Buf, c.heldBytes = host.AppendLong(r.Buf, reply), c.heldBytes+len(reply)
	if len(g.parked) == 1 {
		c.worker.parkers = append(c.worker.parkers, c)
	}
	if c.heldBytes >= smallBytes {
		c.worker.lent.end()
		c.charge(c.memory())
	}
	return true
}

// settleGuesses comes after the worker has done its own part of their polls, so many replies leave in the round that parked them.
func (w *Worker) settleGuesses() {
	for _, c := range w.parkers {
		c.settleGuess(false)
	}
	w.parkers = slices.Delete(w.parkers, 0, len(w.parkers))
}

// takeReply leaves a parked read with only its command.
func (c *client) takeReply(p parkedRead) (reply []byte) {
	p.Buf, reply = p.Buf[:p.commandBytes], p.Buf[p.commandBytes:]
	c.heldBytes -= len(reply)
	return reply
}

// settleGuess does all that can be done for an open one. Lost reads that are out of time wait for no subscription.
func (c *client) settleGuess(outOfTime bool) {
	g := &c.guess
	if !g.open || c.gone {
		return
	}
	if !g.lost && !c.poll.Over(c.worker.Now) {
		if len(g.parked) > 0 {
			c.wakeToSettle()
		}
		return
	}
	if !g.lost && c.guessedWrong() {
		c.loseGuess()
	}
	switch {
	case !g.lost:
		c.closeGuess(c.takeAnswer)
	case outOfTime || !c.lostReadsAreHeldUp():
		c.closeGuess(c.sendAgain)
		c.stopFollowing()
	default:
		c.task.RunBy(c.nextLook(c.worker.Now.Sub(c.poll.Began)))
	}
}

// loseGuess parks all its reads, with no replies.
func (c *client) loseGuess() {
	g := &c.guess
	for _, p := range g.parked {
		c.takeReply(p)
	}
	g.lost, g.parked = true, slices.Delete(g.parked, 0, len(g.parked))
	for r := c.head; r != nil; r = r.Next {
		if r.Done || !g.has(r) {
			continue
		}
		if r.Queue != nil {
			r.Queue.Withdraw(r)
		}
		r.Buf = slices.Clone(r.Buf) // which lets go of a long reply
		g.parked = append(g.parked, parkedRead{r, len(r.Buf)})
	}
	c.behind = pubsub.Behind{Last: c.worker.Hall.unconfirmed.Found(c.poll)}
}

func (c *client) lostReadsAreHeldUp() bool {
	return slices.ContainsFunc(c.guess.parked, func(p parkedRead) bool {
		var args [][]byte
		if commands := p.Commands(); len(commands) > 0 {
			args = commands[0]
		}
		return c.worker.Hall.unconfirmed.HoldsUp(c.lookout(), &c.behind, c.state, p.Spec, args)
	})
}

// stopFollowing ends the wait of lost reads, as a read's leaving the input would.
func (c *client) stopFollowing() {
	if c.behind = (behind{}); c.changes.underWay() {
		c.advanceRun()
	}
}

// sendAgain treats a lost read as one that starts now.
func (c *client) sendAgain(r *queue.Request, _ []byte) {
	r.Due = c.withGrace(c.DueOf(r))
	q := r.LastQueue()
	q.Load(r, r.Weight)
	q.Add(r)
}

// closeGuess gives each parked read, and its reply, to a function.
func (c *client) closeGuess(release func(r *queue.Request, reply []byte)) {
	c.guess.open = false
	c.unpark(release)
}

func (c *client) unpark(release func(r *queue.Request, reply []byte)) {
	g := &c.guess
	parked := g.parked
	g.lost, g.parked = false, nil
	for _, p := range parked {
		release(p.Request, c.takeReply(p))
	}
	if cap(parked) <= keptParked {
		g.parked = slices.Delete(parked, 0, len(parked))
	}
}

// failParked is for a client that has gone, or must give memory back.
func (c *client) failParked(text string) {
	if g := &c.guess; g.lost {
		g.open = false
		c.stopFollowing()
	}
	c.unpark(func(r *queue.Request, _ []byte) { c.Fail(r, text) })
}

// hurryGuess is called when the client's oldest request is due, and reports whether that was parked. If it still is, it
// has more time.
func (c *client) hurryGuess() (wasParked bool) {
	switch {
	case !c.guess.has(c.head) || c.head.Queue != nil:
		return false
	case c.gone:
		c.failParked(errtext.Gone)
	case !c.guess.lost && !c.poll.Over(c.worker.Now):
		c.head.Due = c.poll.Due
	default:
		c.settleGuess(true)
		c.worker.lent.end()
	}
	return true
}

// checkGuess is a test build's check that the reads of an open guess could still be sent again.
func (c *client) checkGuess() {
	g := &c.guess
	parked, queues := 0, map[*queue.Queue]bool{}
	for r := c.head; r != nil; r = r.Next {
		switch {
		case r.Done:
		case !g.has(r):
			invariant.Must(!queues[r.Queue], "nothing stands behind a guessed read in its queue, but other guessed reads")
		case r.Queue == nil:
			parked++
			fallthrough
		default:
			queues[r.LastQueue()] = true
		}
	}
	invariant.Equal("the number of a client's parked reads", len(g.parked), parked)
}
