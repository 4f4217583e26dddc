package gateway

import (
	"fmt"
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
)

// A crossing is a transaction, script or command that is atomic across slots of database 0. The gateway sends it whole to
// one of its partitions, the home, which does the rest. So a gateway that dies or freezes holds no key.
//
// It goes by a lane (lanes.go), so no queue keeps it in order with its client's other commands. Waiting does: it starts
// once the earlier ones on its partitions are answered, and the later ones there wait for it. A write that was answered
// UNKNOWN may still run, so for this purpose it counts as unanswered until its partition has said what became of it.

var errTooManyPartitions = fmt.Sprintf("CROSSSLOT The keys of a transaction, script or command may be in at most %d partitions", once.MaxPartitions)

// crossing is one that has started.
type crossing struct {
	span
	account   *account
	request   *request // nil once that has been given up on, or is over
	bare      bool     // it is a bare command (spread.go), or begins with one
	leads     bool     // the commands behind it may join it (bundle.go)
	inDoubt   bool     // it has been given up on, and may still run
	rehomed   bool
	takenBack bool // or that has been tried
	crowded   bool // it began in an overload
	weight    int  // in the window of all, while it counts there
}

func (x *crossing) over() bool { return !x.inDoubt && (x.request == nil || x.request.done) }

// mayCross reports whether the rule of one slot is lifted for the client.
func (c *client) mayCross() bool {
	return c.worker.cfg.Crossings && c.state.Database() == 0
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
	return t.span.slots != nil || st.badKeys == command.ErrTextCrossSlot || !t.Fits(st.slot)
}

// spanOf returns that of a command which crosses, with any transaction so far, or else why it cannot run.
func (c *client) spanOf(st *step) (s span, why string) {
	a, t := c.account, &c.multi
	if why := c.unreachable(); why != "" {
		return s, why
	}
	var earlier []int
	if t.Open() {
		s = t.span
	}
	if t.Open() && s.slots == nil {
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
			s.add(slot, &a.settings)
		}
	}
	if st.slot >= 0 || st.badKeys == command.ErrTextCrossSlot {
		for key := range st.spec.Keys(st.args) {
			s.add(resp.Slot(key), &a.settings)
		}
	}
	if len(s.partitions) > once.MaxPartitions && !c.isBareCrossing(st) {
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
	case c.account.queues == nil && !crosses: // they are another account's
		return starts
	case c.account.queues == nil:
		return c.waitsOrExpires()
	case c.multi.Open() && st.spec.Name != "exec":
		return starts
	case !crosses && st.spec.Blocks(): // which has a timeout of its own in which to wait for one in doubt
		return c.awaitCrossings(func(x *crossing) bool { return !x.inDoubt && c.reaches(st, &x.span) })
	case !crosses:
		return c.awaitCrossings(func(x *crossing) bool { return c.reaches(st, &x.span) })
	}
	s, why := c.spanOf(st)
	if why != "" || len(s.slots) == 0 {
		return starts
	}
	if v := c.awaitCrossings(func(x *crossing) bool { return slices.ContainsFunc(s.partitions, x.has) }); v != starts {
		return v
	}
	mayPublish := st.mayPublish || c.multi.Open() && c.multi.request.mayPublish
	if c.waitFor(c.lastOn(&s, mayPublish)) {
		return waits
	}
	if c.doubtsOn(&s) {
		return c.waitsOrExpires()
	}
	return starts
}

func (c *client) waitsOrExpires() verdict {
	if c.waitsInTime() {
		return waits
	}
	return expires
}

// awaitCrossings has the next command wait for those of the client's that are in its way.
func (c *client) awaitCrossings(inTheWay func(*crossing) bool) verdict {
	c.crossings = slices.DeleteFunc(c.crossings, (*crossing).over)
	for _, x := range slices.Backward(c.crossings) {
		switch {
		case x.account != c.account || !inTheWay(x):
		case x.inDoubt:
			return c.waitsOrExpires()
		default:
			c.waitFor(x.request)
			return waits
		}
	}
	return starts
}

// crossingInDoubt reports whether one that the client has given up on may still run in a slot's partition.
func (c *client) crossingInDoubt(slot int) bool {
	return slices.ContainsFunc(c.crossings, func(x *crossing) bool {
		return x.inDoubt && x.account == c.account && x.has(int(c.account.settings.PartitionOf(slot)))
	})
}

// reaches reports whether a command that is no crossing reads, writes or watches in some of a span's partitions.
func (c *client) reaches(st *step, s *span) bool {
	has := func(slot int) bool { return slot >= 0 && s.has(int(c.account.settings.PartitionOf(slot))) }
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
func (c *client) lastOn(s *span, anywhere bool) (last *request) {
	var end *request
	if c.bundle != nil {
		end = c.bundle.members[0]
	}
	for r := c.head; r != end; r = r.next {
		if !r.done && (anywhere || r.queue == nil && !r.follows || r.queue != nil && s.has(r.queue.partition)) {
			last = r
		}
	}
	return last
}

// doubtsOn reports whether a write that the client has given up on may still run in a span's partitions.
func (c *client) doubtsOn(s *span) bool {
	if c.alias == nil {
		return false
	}
	for _, p := range s.partitions {
		for r := c.account.queues[p].head; r != nil; r = r.after {
			if r.alias == c.alias && r.writes() {
				return true
			}
		}
	}
	return false
}

// cross starts a request as a crossing, or else drops it and writes an error.
func (c *client) cross(r *request, x *crossing) {
	home := c.worker.heat.choose(x.slots)
	c.worker.heat.name(x.slots)
	r.crossing, x.account, x.request = x, c.account, r
	if r.verb == once.Read && r.mayPublish {
		r.verb, r.onlyReads = once.Write, true
	}
	c.start(r, home)
}

// startCrossing ends start for a crossing.
func (c *client) startCrossing(r *request, home int) {
	c.worker.counts.crossings.Add(1)
	c.await(r)
	c.allowForTurns(r)
	if r.crossing.leads {
		c.openBundle(r, home)
	} else {
		c.sendCrossing(r, home)
	}
}

func (c *client) sendCrossing(r *request, home int) {
	c.crossings = append(c.crossings, r.crossing)
	c.account.addCrossing(r, home)
}

// execAcross is EXEC for a crossing. Its watches go ahead of it, each with the place in the log at which it began.
func (c *client) execAcross(st *step) {
	t := &c.multi
	s, why := c.spanOf(st)
	switch {
	case why != "":
		c.refuse(why)
		c.failed = true
	case slices.ContainsFunc(t.Watches(), func(w *watch) bool { return w.Ended || w.since == "" }):
		c.out.NullArray()
	default:
		r := t.request
		r.watches, t.request = t.TakeWatches(), nil
		var w resp.Writer
		for _, watch := range r.watches {
			w.Buf = once.AppendNumber(w.Buf, uint64(2+watch.Keys))
			w.BulkString("WATCH")
			w.BulkString(watch.since)
			w.Raw(watch.keys)
			r.args += 3 + watch.Keys
		}
		if len(w.Buf) > 0 {
			r.buf = append(w.Buf, r.buf...)
		}
		r.addCommand(execCommand)
		c.cross(r, &crossing{span: s})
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
		c.cross(r, &crossing{span: s, bare: bare, leads: bare && c.leadsBundle(st, &s)})
	}
}

// leaveInDoubt is given a crossing's request that is given up on, and the empty write that stands for it.
func (x *crossing) leaveInDoubt(r, empty *request) {
	x.request, x.inDoubt = nil, r.writes()
	r.crossing, empty.crossing = nil, x
}

// rehome is given a crossing that has left its lane without running, since another of its slots asks to be the home.
func (a *account) rehome(r *request, answer []byte) {
	slot, ok := once.Number(answer)
	if ok = ok && slot < partmap.Slots; ok {
		a.heat.add(int(slot), claimedHeat)
	}
	if r.client == nil {
		a.recycle(r)
		return
	}
	if !ok || r.args == 0 { // which has been disarmed
		r.client.fail(r, errUnavailable)
		return
	}
	r.crossing.rehomed = true
	a.addCrossing(r, int(slot))
}

// numberCrossing is for a read whose home is too old to take it without a number.
func (q *queue) numberCrossing(r *request) {
	if r.client != nil {
		r.verb, r.onlyReads = once.Write, true
		q.reads, r.client.reads = q.reads-1, r.client.reads-1
	}
	q.rewindCalmly()
}

// appendAcross writes a lane's write or read.
func appendAcross(b []byte, h *once.Header, r *request) []byte {
	var final uint64
	if r.crossing != nil && r.crossing.rehomed {
		final = 1
	}
	if h.Verb = once.Across; r.verb == once.Read {
		h.ID, h.Number, h.Floor = 0, 0, 0
	}
	return once.AppendNumber(h.Append(b, 1+r.args), final)
}
