package gateway

// How a bare MSET, DEL or UNLINK across slots gets its chance to be a crossing.
//
// A crossing locks the keys that it borrows for two syncs, and programs send these commands far faster than that allows.
// Nor do they expect a refusal. So such a write waits in its client's input, where it cannot be in doubt:
//
//  1. Until each of its partitions has answered something. Sent to a home that is out, it would stay in doubt, and shut
//     its client out of the healthy ones. This wait may take the whole timeout, as its parts' would.
//  2. Until few others are borrowing its keys, their window has room, and its partitions save quickly (hails.go).
//
// If the second wait lasts too long, it is spread (spread.go). So is one that has started, and has had to be taken back.
//
// A delete that waits while an identical one runs takes effect right after that, and so finds nothing to do. Other writes
// cannot share a transaction, since a stream shows where each command ends.

import (
	"hash/crc32"
	"slices"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

const (
	// maxBorrowers of one key keep its lender busy. More would only wait where it takes a sync to take them back.
	maxBorrowers = 3
	// maxTwinBytes bounds the text that is kept of a delete.
	maxTwinBytes = 16 << 10
)

// bareWrites is an account's.
type bareWrites struct {
	unstarted []*bareWrite   // oldest first
	borrowers map[uint32]int // by the hash of a key
	window    window
	arrivals  uint64
	task      *loop.Task
}

func (a *account) prepareForBareWrites() {
	a.bareWrites = bareWrites{borrowers: map[uint32]int{}, task: a.NewTask(a.reviewBareWrites)}
}

type bareState uint8

const (
	awaitsPartitions bareState = iota
	awaitsKeys
	cleared    // to start as a crossing
	missed     // its chance
	metOutage  // for its whole timeout
	redundant  // since its twin has run
	dispatched // in whichever way, or its client has gone
)

// bareWrite is one, from when its client's earlier commands are out of its way.
type bareWrite struct {
	client              *client
	account             *account
	state               bareState
	partitions, unheard []int
	keys                []uint32 // the hashes of those that it would borrow
	borrows             bool     // it counts among their borrowers
	weight              int
	text                string // of a delete that may have twins

	// arrival numbers it, and covers is the last that had arrived when it was cleared.
	arrival, covers uint64
	since, due      host.Instant
	spreadAt        host.Instant
}

// patience is how long a bare write waits for others. It gets twice that once it has started.
func (w *worker) patience() time.Duration { return w.cfg.Timeout / 8 }

// awaitChance gives the verdict on a command that may be such a write.
func (c *client) awaitChance(st *step) verdict {
	if c.bare == nil && st.spec.Write && st.spreads() && !c.multi.Open() && c.crosses(st) {
		c.bare = c.newBareWrite(st)
	}
	switch {
	case c.bare.is(awaitsPartitions), c.bare.is(awaitsKeys):
		return waits
	case c.bare.is(metOutage):
		c.timedOutAt = c.worker.now
		return expires
	}
	return starts
}

func (b *bareWrite) is(s bareState) bool { return b != nil && b.state == s }

func (c *client) newBareWrite(st *step) *bareWrite {
	a, all := c.account, &c.account.bareWrites
	if c.fixDue(); c.bareRun.since == 0 {
		c.bareRun.since = a.now
	}
	all.arrivals++
	b := &bareWrite{client: c, account: a, arrival: all.arrivals, since: a.now, due: c.waiting.due}
	if a.now >= b.lastStart() || a.shutOut() {
		b.state = missed
		return b
	}
	s, _ := c.spanOf(st)
	home := a.heat.hottest(s.slots)
	b.partitions, b.unheard, b.weight = s.partitions, slices.Clone(s.partitions), a.weighCrossing(&s, kindOf(home, true), len(st.text))
	for key := range st.spec.Keys(st.args) {
		if a.queueFor(resp.Slot(key)) != a.queueFor(home) {
			b.keys = append(b.keys, crc32.ChecksumIEEE(key))
		}
	}
	if st.spec.Name != "mset" && len(st.text) <= maxTwinBytes && !c.multi.Watching() {
		b.text = string(st.text)
	}
	all.unstarted = append(all.unstarted, b)
	all.task.Post()
	for _, p := range s.partitions {
		a.queues[p].hail()
	}
	return b
}

// lastStart leaves the time to try it, and then to spread it.
func (b *bareWrite) lastStart() host.Instant { return b.due.Add(-2 * b.account.patience()) }

func (a *account) reviewBareWrites() {
	all, next := &a.bareWrites, host.Never
	for _, b := range all.unstarted {
		was := b.state
		if next = min(next, b.advance()); b.state != was {
			b.client.task.Post()
		}
	}
	all.unstarted = slices.DeleteFunc(all.unstarted, func(b *bareWrite) bool { return b.state > cleared })
	all.task.RunBy(next)
}

// advance returns when it must be called again at the latest.
func (b *bareWrite) advance() host.Instant {
	a, all := b.account, &b.account.bareWrites
	if b.state == awaitsPartitions {
		b.unheard = slices.DeleteFunc(b.unheard, func(p int) bool { return !a.queues[p].lanes.news.awaited || a.queues[p].lanes.news.servedAt > b.since })
		switch {
		case a.now >= b.due:
			for _, p := range b.unheard {
				a.queues[p].late = true
				a.queues[p].postponePops()
			}
			b.state = metOutage
		case b.meetsSlowness() && a.now < b.since.Add(a.patience()): // so its parts will need the time
			b.state, b.spreadAt = awaitsKeys, min(b.since.Add(a.patience()), b.lastStart())
		case len(b.unheard) > 0:
			return b.due
		default:
			b.state, b.spreadAt = awaitsKeys, min(a.now.Add(a.patience()), b.lastStart())
		}
	}
	switch {
	case b.state > cleared:
		return host.Never
	case a.now >= b.spreadAt:
		b.end(missed)
		return host.Never
	case b.state == awaitsKeys && all.window.load < leastLight+a.lately(&all.window.line)/2 && !b.meetsCrowd() && b.wouldBeQuick():
		b.state, b.covers = cleared, all.arrivals
		all.window.burden(b.weight, a.now)
		b.setBorrows(true)
	}
	return b.spreadAt
}

func (b *bareWrite) meetsSlowness() bool {
	return slices.ContainsFunc(b.partitions, func(p int) bool { return b.account.queues[p].lanes.news.slow })
}

func (b *bareWrite) wouldBeQuick() bool {
	quick := true
	for _, p := range b.partitions {
		quick = b.account.queues[p].savesQuickly() && quick // so that all are asked at once
	}
	return quick
}

func (b *bareWrite) meetsCrowd() bool {
	return slices.ContainsFunc(b.keys, func(key uint32) bool { return b.account.bareWrites.borrowers[key] >= maxBorrowers })
}

// setBorrows accepts nil.
func (b *bareWrite) setBorrows(borrows bool) {
	if b == nil || b.borrows == borrows {
		return
	}
	all := &b.account.bareWrites
	for _, key := range b.keys {
		if borrows {
			all.borrowers[key]++
		} else if all.borrowers[key]--; all.borrowers[key] == 0 {
			delete(all.borrowers, key)
		}
	}
	if b.borrows = borrows; !borrows {
		all.task.Post()
	}
}

// end frees what was kept for one that has not started.
func (b *bareWrite) end(as bareState) {
	if b.state == cleared {
		b.account.lighten(&b.account.bareWrites.window, b.weight)
		b.setBorrows(false)
	}
	b.state = as
}

// leaveBareWrites is called when the client's next command leaves its input.
func (c *client) leaveBareWrites() {
	if c.bare != nil {
		c.bare.end(dispatched)
		c.bare = nil
	}
}

// load counts its request in its place.
func (b *bareWrite) load(r *request) {
	a := b.account
	if b.state != dispatched {
		b.end(dispatched)
		b.spreadAt = min(a.now.Add(2*a.patience()), b.due.Add(-a.patience()))
	}
	a.bareWrites.window.add(r, b.weight, a.now)
	b.setBorrows(true)
}

// outwaitOutage keeps a request whole while one of its partitions has been silent since it began. Its parts would wait too.
func (b *bareWrite) outwaitOutage(r *request) {
	a, probedAt := b.account, r.queuedAt.Add(probeTime)
	isSilent := func(p int) bool { return a.queues[p].head != nil && a.queues[p].lanes.news.servedAt < probedAt }
	if a.now.Sub(probedAt) >= probeTime && slices.ContainsFunc(r.crossing.partitions, isSilent) {
		b.spreadAt = max(b.spreadAt, a.now.Add(probeTime+a.patience()))
		a.unload(r)
	}
}

// answerTwins is given its reply. It accepts nil.
func (b *bareWrite) answerTwins(reply []byte) {
	if b == nil || b.text == "" || len(reply) == 0 || reply[0] != ':' {
		return
	}
	for _, twin := range b.account.bareWrites.unstarted {
		if twin.state <= cleared && twin.arrival <= b.covers && twin.text == b.text {
			twin.end(redundant)
			twin.client.task.Post()
		}
	}
}
