package client

import (
	"fmt"
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/queue"
	"example.com/baton/internal/front/gateway/span"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// A crossing is a transaction, script or command that is atomic across slots of database 0. The gateway sends it whole to
// one of its partitions, the home, which does the rest. So a gateway that dies or freezes holds no key.
//
// It goes by a lane (queue/lanes.go), so no queue keeps it in order with its client's other commands. Waiting does: it starts
// once the earlier ones on its partitions are answered, and the later ones there wait for it. A write that was answered
// UNKNOWN may still run, so for this purpose it counts as unanswered until its partition has said what became of it.

var errTooManyPartitions = fmt.Sprintf("CROSSSLOT The keys of a transaction, script or command may be in at most %d partitions", once.MaxPartitions)

// mayCross reports whether the rule of one slot is lifted for the client.
func (c *client) mayCross() bool {
	return c.worker.Config.Crossings && c.state.Database() == 0
}

// crosses reports whether a command is a crossing, or is queued in one, or ends one.
func (c *client) crosses(st *step) bool {
	t, spec := &c.multi, st.spec
	switch {
	case !t.Open() && st.badKeys != command.ErrTextCrossSlot || !c.mayCross():
		return false
	case !t.Open():
		return !spec.Blocks() && spec.Name != "watch" && (!st.spreads() || !c.mustSpread(st))
	case t.Spoiled() && spec.Name == "exec" || spec.Scope == command.Session && spec.Name != "exec" && spec.Name != "unwatch":
		return false
	}
	return t.span.Slots != nil || st.badKeys == command.ErrTextCrossSlot || !t.Fits(st.slot)
}

// spanOf returns that of a command which crosses, with any transaction so far, or else why it cannot run.
func (c *client) spanOf(st *step) (s span.Span, why string) {
	a, t := c.account, &c.multi
	mayHaveRun := c.trailing.ends && t.Queues(st.spec) && a.Queues != nil // before a crash, and if not then EXEC is refused
	if why := c.unreachable(); why != "" && !mayHaveRun {
		return s, why
	}
	var earlier []int
	if t.Open() {
		s = t.span
	}
	if t.Open() && s.Slots == nil {
		earlier = append(earlier, t.Slot())
		for _, w := range t.Watches() {
			earlier = append(earlier, w.Slot)
		}
	}
	for _, slot := range earlier {
		if slot >= partmap.Slots {
			return s, command.ErrTextCrossSlot
		}
		if slot >= 0 {
			s.Add(slot, &a.Nodes.Settings)
		}
	}
	if st.slot >= 0 || st.badKeys == command.ErrTextCrossSlot {
		for key := range st.spec.Keys(st.args) {
			s.Add(resp.Slot(key), &a.Nodes.Settings)
		}
	}
	if len(s.Partitions) > once.MaxPartitions && !c.isBareCrossing(st) {
		return s, errTooManyPartitions
	}
	return s, ""
}

// orderAroundCrossings gives the verdict on a command that is a crossing, or may have to wait for one.
func (c *client) orderAroundCrossings(st *step) verdict {
	crosses := st.joins || c.crosses(st)
	switch {
	case !crosses && len(c.crossings) == 0:
		return starts
	case c.account.Queues == nil && !crosses: // they are another account's
		return starts
	case c.account.Queues == nil:
		return c.waitsOrExpires()
	case c.multi.Open() && st.spec.Name != "exec":
		return starts
	case !crosses && st.spec.Blocks(): // which has a timeout of its own in which to wait for one in doubt
		return c.awaitCrossings(st, func(x *queue.Crossing) bool { return !x.InDoubt && c.reaches(st, &x.Span) })
	case !crosses:
		return c.awaitCrossings(st, func(x *queue.Crossing) bool { return c.reaches(st, &x.Span) })
	}
	s, why := c.spanOf(st)
	if why != "" || len(s.Slots) == 0 {
		return starts
	}
	if v := c.awaitCrossings(st, func(x *queue.Crossing) bool { return slices.ContainsFunc(s.Partitions, x.Has) }); v != starts {
		return v
	}
	mayPublish := st.mayPublish || c.multi.Open() && c.multi.request.MayPublish
	if c.WaitFor(c.lastOn(&s, mayPublish)) {
		return waits
	}
	if c.doubtsOn(&s) {
		return c.awaitOutcome(st, &s)
	}
	return starts
}

// awaitOutcome has a command wait for that of a write in doubt. All the input behind it would wait too, so if there is
// any, it does not wait for a partition that is known to be out.
func (c *client) awaitOutcome(st *step, s *span.Span) verdict {
	if c.Socket.Buffered() > len(st.text) && c.account.AnyLongOut(s) {
		return expires
	}
	return c.waitsOrExpires()
}

func (c *client) waitsOrExpires() verdict {
	if c.waitsInTime() {
		return waits
	}
	return expires
}

// awaitCrossings has the next command wait for those of the client's that are in its way.
func (c *client) awaitCrossings(st *step, inTheWay func(*queue.Crossing) bool) verdict {
	c.crossings = slices.DeleteFunc(c.crossings, (*queue.Crossing).Over)
	for _, x := range slices.Backward(c.crossings) {
		switch {
		case x.Account != c.account || !inTheWay(x):
		case x.InDoubt:
			return c.awaitOutcome(st, &x.Span)
		default:
			c.WaitFor(x.Request)
			return waits
		}
	}
	return starts
}

// crossingInDoubt reports whether one that the client has given up on may still run in a slot's partition.
func (c *client) crossingInDoubt(slot int) bool {
	return slices.ContainsFunc(c.crossings, func(x *queue.Crossing) bool {
		return x.InDoubt && x.Account == c.account && x.Has(int(c.account.Nodes.Settings.PartitionOf(slot)))
	})
}

// reaches reports whether a command that is no crossing reads, writes or watches in some of a span's partitions.
func (c *client) reaches(st *step, s *span.Span) bool {
	has := func(slot int) bool { return slot >= 0 && s.Has(int(c.account.Nodes.Settings.PartitionOf(slot))) }
	switch {
	case st.spec.Scope == command.Sweep:
		return true
	case st.spec.Name == "exec":
		return c.multi.Open() && has(c.multi.Slot())
	case st.badKeys != command.ErrTextCrossSlot:
		return has(st.slot)
	}
	for key := range st.spec.Keys(st.args) {
		if has(resp.Slot(key)) {
			return true
		}
	}
	return false
}

// lastOn returns the client's last unanswered request that may be of a span's partitions, or of any. It leaves out an open bundle.
func (c *client) lastOn(s *span.Span, anywhere bool) (last *queue.Request) {
	var end *queue.Request
	if c.bundle != nil {
		end = c.bundle.members[0]
	}
	for r := c.head; r != end; r = r.Next {
		if !r.Done && (anywhere || r.Queue == nil && !r.Follows || r.Queue != nil && s.Has(r.Queue.Partition)) {
			last = r
		}
	}
	return last
}

// doubtsOn reports whether a write that the client has given up on may still run in a span's partitions.
func (c *client) doubtsOn(s *span.Span) bool {
	if c.alias == nil {
		return false
	}
	for _, p := range s.Partitions {
		for r := c.account.Queues[p].Head; r != nil; r = r.After {
			if r.Alias == c.alias && r.Writes() {
				return true
			}
		}
	}
	return false
}

// cross starts a request as a crossing, or else drops it and writes an error.
func (c *client) cross(r *queue.Request, x *queue.Crossing) {
	home := c.worker.pool.Heat.Choose(x.Slots, x.Bare && r.Writes())
	c.worker.pool.Heat.Name(x.Slots)
	r.Crossing, x.Account, x.Request = x, c.account, r
	if r.Verb == once.Read && r.MayPublish {
		r.Verb, r.OnlyReads = once.Write, true
	}
	c.start(r, home)
}

// startCrossing ends start for a crossing.
func (c *client) startCrossing(r *queue.Request, home int) {
	c.worker.Counts.Crossings.Add(1)
	c.Await(r)
	if r.Crossing.Leads {
		c.openBundle(r, home)
	} else {
		c.sendCrossing(r, home)
	}
}

func (c *client) sendCrossing(r *queue.Request, home int) {
	c.crossings = append(c.crossings, r.Crossing)
	c.account.AddCrossing(r, home)
}

// execAcross is EXEC for a crossing. Its watches go ahead of it, each with the place in the log at which it began.
func (c *client) execAcross(st *step) {
	t := &c.multi
	s, why := c.spanOf(st)
	switch {
	case why != "":
		c.refuse(why)
		c.failed = true
	case slices.ContainsFunc(t.Watches(), func(w *queue.Watch) bool { return w.Ended || w.Since == "" }):
		c.out.NullArray()
	default:
		r := t.request
		r.Watches, t.request = t.TakeWatches(), nil
		var w resp.Writer
		for _, watch := range r.Watches {
			w.Buf = once.AppendNumber(w.Buf, uint64(2+watch.Keys))
			w.BulkString("WATCH")
			w.BulkString(watch.Since)
			w.Raw(watch.Encoded)
			r.Args += 3 + watch.Keys
		}
		if len(w.Buf) > 0 {
			r.Buf = append(w.Buf, r.Buf...)
		}
		r.AddCommand(execCommand)
		c.cross(r, &queue.Crossing{Span: s})
	}
}

var execCommand = [][]byte{[]byte("EXEC")}

// forwardAcross sends one command or script as a crossing.
func (c *client) forwardAcross(st *step) {
	if s, why := c.spanOf(st); why != "" {
		c.refuse(why)
	} else if r := c.requestFor(st); r != nil {
		c.noteBareCrossing(st)
		bare := c.isBareCrossing(st)
		c.cross(r, &queue.Crossing{Span: s, Bare: bare, Leads: bare && c.leadsBundle(st, &s)})
	}
}

// crossingDestination is destination for a crossing.
func (c *client) crossingDestination(st *step, bytes int, writes bool) (*queue.Queue, *admit.Window, int) {
	s, why := c.spanOf(st)
	if why != "" || len(s.Slots) == 0 {
		return nil, nil, admit.RequestBytes + bytes
	}
	w := c.worker
	slot := w.pool.Heat.Choose(s.Slots, writes && c.isBareCrossing(st))
	home, weight := c.account.QueueFor(slot), w.pool.WeighCrossing(&s, admit.KindOf(slot, writes), bytes)
	win, all, mailing := home.CrossingWindow(), c.account.WindowOfAll(), home.MailWindowFor(0, nil)
	switch {
	case home.LacksLender(&s):
		return nil, nil, weight
	case w.turns.IsFull(all) && !c.hasTurnIn(all) && !c.hasReached(win) && !c.hasReached(mailing):
		win = all
	case home.OpensRoute(&s) && c.hasTurnIn(all): // it may have waited for too long
		win = all
	case home.OpensRoute(&s):
		return nil, nil, weight
	case c.mayMail(st) && !c.hasTurnIn(win) && !w.turns.IsFull(win):
		win = mailing // against which it counts once it is saved
	}
	return home, win, weight
}

func (c *client) hasTurnIn(win *admit.Window) bool {
	return c.worker.turns.Client == &c.waiting && c.worker.turns.From == &win.Line
}

func (c *client) hasReached(win *admit.Window) bool {
	return c.waiting.Line == &win.Line || c.hasTurnIn(win)
}
