package gateway

// How crossings are kept out of doubt when there are more than the nodes can finish.
//
// Those of one home share a window, and those of all homes another, since any may borrow from any partition. One that needs a partition which is out passes none, or it would keep the healthy
// ones waiting; all such share one route (lanes.go). A window cannot foresee that they all want one lent key, so a
// crossing that is still unanswered shortly before its timeout is taken back.

import (
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	// crossingWeight is the least that one of two partitions has. A window then starts with 64.
	crossingWeight = 1 << 10
	// leastOfAllCrossings lets three homes fill their windows, and leave room for others.
	leastOfAllCrossings = 4 * leastLight
	// mostCrossings is how many a window holds, whatever they weigh, since each takes a lane.
	mostCrossings = maxLanes / 2
	// probeTime is how long one goes unanswered before its partitions are probed.
	probeTime = 100 * time.Millisecond
	// savesToTakeBack covers one that has just committed: its record, its returns, and the answers to the attempt.
	savesToTakeBack = 5
)

// takeBackTime is how much of the timeout is kept for taking one back.
func (w *worker) takeBackTime() time.Duration { return w.cfg.Timeout / 16 }

// silent reports whether a partition's queue has long waited for an answer.
func (q *queue) silent() bool {
	return q.late || q.head != nil && q.account.now.Sub(max(q.answeredAt, q.head.queuedAt)) >= q.account.cfg.Timeout/4
}

// isOut reports whether a partition leaves even the gateway's own probes unanswered, or has let a request time out.
func (q *queue) isOut() bool { return !q.diskFull && (q.late || q.silent() && q.head.client == nil) }

// lacksLender reports whether a home answers, while another of a span's partitions does not.
func (q *queue) lacksLender(s *span) bool {
	return !q.silent() && q.account.anySilent(s)
}

func (a *account) anySilent(s *span) bool {
	return slices.ContainsFunc(s.partitions, func(p int) bool { return a.queues[p].silent() })
}

// opensRoute reports whether a crossing would be the first on one of only a few routes. It passes no window, which
// the others may have filled because an outage has just begun.
func (q *queue) opensRoute(s *span) bool {
	const few = 32
	return len(q.lanes.routes) < few && q.lanes.routes[s.routeName()] == nil && q.account.now >= q.lanes.strainedUntil
}

func (q *queue) crossingWindow() *window {
	q.lanes.window.queue = q
	return &q.lanes.window
}

func (win *window) ofCrossings() bool {
	return win.ofAll || win.queue != nil && win == &win.queue.lanes.window
}

func (a *account) windowOfAll() *window {
	a.allCrossings.ofAll = true
	return &a.allCrossings
}

func (w *worker) weighCrossing(s *span, k kind, bytes int) int {
	return max(w.weigh(k, bytes), crossingWeight*max(len(s.partitions), 2)/2)
}

// isCrowded reports whether a crowd waits for a window through which others get.
func (w *worker) isCrowded(win *window) bool {
	return win.waiting >= w.crowd() && w.mayRefuse() && w.now.Sub(win.movedAt) < w.cfg.Timeout/4
}

// crossingDestination is destination for a crossing.
func (c *client) crossingDestination(st *step, bytes int, writes bool) (*queue, *window, int) {
	s, why := c.spanOf(st)
	if why != "" || len(s.slots) == 0 {
		return nil, nil, requestBytes + bytes
	}
	w := c.worker
	slot := w.heat.choose(s.slots)
	home, weight := c.account.queueFor(slot), w.weighCrossing(&s, kindOf(slot, writes), bytes)
	win, all, mailing := home.crossingWindow(), c.account.windowOfAll(), home.mailWindowFor(0, nil)
	switch {
	case home.lacksLender(&s):
		return nil, nil, weight
	case w.isFull(all) && !c.hasTurnIn(all) && !c.hasReached(win) && !c.hasReached(mailing):
		win = all
	case home.opensRoute(&s):
		return nil, nil, weight
	case c.mayMail(st) && !c.hasTurnIn(win) && !w.isFull(win):
		win = mailing // against which it counts once it is saved
	}
	return home, win, weight
}

func (c *client) hasTurnIn(win *window) bool {
	return c.worker.turns.client == c && c.worker.turns.from == &win.line
}

func (c *client) hasReached(win *window) bool { return c.waiting.line == &win.line || c.hasTurnIn(win) }

// addCrossing gives one a lane of its home's.
func (a *account) addCrossing(r *request, slot int) {
	home, s := a.queueFor(slot), &r.crossing.span
	name, stuck := s.routeName(), home.lacksLender(s)
	if stuck {
		name = 0
	}
	lane := home.takeLane(name)
	r.kind = kindOf(slot, r.writes())
	if !stuck && (lane.head == nil || !lane.head.slow) {
		home.loadCrossing(r)
	}
	lane.setNumber(r, 0)
	lane.add(r)
	lane.wakeBy(min(a.nextLook(), r.lastCall()))
}

func (w *worker) nextLook() host.Instant { return w.now.Add(min(probeTime, w.period())) }

// loadCrossing counts one against its home's window, and against that of all unless the home is out.
func (q *queue) loadCrossing(r *request) {
	a, x := q.account, r.crossing
	win, all := q.crossingWindow(), a.windowOfAll()
	if win.add(r, a.weighCrossing(&x.span, r.kind, len(r.buf)), a.now); !q.silent() {
		x.weight, x.crowded = r.weight, a.isCrowded(win) || a.isCrowded(all)
		all.burden(x.weight, a.now)
	}
}

// allowForTurns is given a crossing that starts. It needs several saves and perhaps a turn, so it gets more than the least
// time if its client's earlier commands have used up the rest. If one of those has failed, the outage may well go on.
func (c *client) allowForTurns(r *request) {
	if c.failedAt < c.held.began {
		r.due = max(r.due, c.answeredAt.Add(c.worker.answerTime()))
	}
}

// lastCall is when a crossing that writes is refused, if it can be. One that began late gets at least half of its time.
func (r *request) lastCall() host.Instant {
	if r.crossing == nil || r.client == nil || !r.writes() {
		return host.Never
	}
	due, kept := r.client.dueOf(r), r.client.worker.takeBackTime()
	if r.crossing.crowded { // when that takes longer too, as do the returns of one that has just committed
		kept *= 4
	}
	return due.Add(-min(kept, due.Sub(r.queuedAt)/2))
}

// takeBackAt is when one that writes is taken back, and sent no more. A bare one is not sent to a home that is out: in
// doubt there, it would hold up its client's commands on its healthy partitions too.
func (r *request) takeBackAt() host.Instant {
	lastCall := r.lastCall()
	if lastCall == host.Never {
		return lastCall
	}
	a, due := r.crossing.account, r.client.dueOf(r)
	if r.crossing.takenBack || r.crossing.bare && r.number == 0 && a.queues[r.queue.partition].isOut() {
		return 0
	}
	var save time.Duration
	for _, p := range r.crossing.partitions {
		save = max(save, a.queues[p].saveTime())
	}
	return min(lastCall, due.Add(-min(savesToTakeBack*save, a.cfg.Timeout/2)))
}

// mindCrossings is a lane's look at those that have waited.
func (q *queue) mindCrossings() {
	a := q.account
	home := &a.queues[q.partition]
	for next := q.head; next != nil; {
		r := next
		if next = r.after; r.crossing == nil {
			continue
		}
		if r.window != nil && a.now.Sub(r.queuedAt) >= probeTime {
			home.checkLenders(r)
		}
		switch takeBackAt, lastCall := r.takeBackAt(), r.lastCall(); {
		case a.now < takeBackAt:
			a.timeSavesFor(r)
			q.wakeBy(min(a.nextLook(), takeBackAt))
		case r.number == 0 && a.now < lastCall: // one that was never sent may yet be, if saves get quicker
			a.timeSavesFor(r)
			q.wakeBy(min(a.nextLook(), lastCall))
		case r.number == 0:
			q.remove(r)
			r.client.fail(r, home.refusalOfLateCrossing(r.crossing))
		case !r.crossing.takenBack && !q.skipping && q.recall.last == 0:
			r.crossing.takenBack = true
			q.rewindCalmly()
			q.skip()
		}
	}
}

// noteCrossed is noteAnswer for the window of all. A home that is slow to answer has been given too many, whatever they weigh.
func (a *account) noteCrossed(r *request) {
	a.allCrossings.movedAt = a.now
	a.allCrossings.done.add(r.crossing.weight, a.now, a.period())
	if r.window == nil || r.window.waiting == 0 || !a.mayRefuse() {
		return
	}
	if home := &r.window.queue.lanes; a.now < home.strainedUntil || a.now.Sub(r.queuedAt) >= a.cfg.Timeout/6 {
		home.strainedUntil = a.now.Add(a.cfg.Timeout)
	}
}

// leaveAll takes a crossing out of the window of all. It accepts nil.
func (x *crossing) leaveAll() {
	if x != nil && x.weight > 0 {
		x.account.lighten(&x.account.allCrossings, x.weight)
		x.weight = 0
	}
}

// checkLenders has a crossing leave its home's window if it waits for a partition that is out.
func (q *queue) checkLenders(r *request) {
	if q.lacksLender(&r.crossing.span) {
		q.account.unload(r)
		return
	}
	if q.silent() {
		r.crossing.leaveAll()
	}
	for _, p := range r.crossing.partitions {
		if other := &q.account.queues[p]; other.head == nil && q.account.now.Sub(other.answeredAt) >= probeTime {
			other.probe()
			other.send(host.Never)
		}
	}
}

// refusalOfLateCrossing also narrows a home's window, if others get through it and so it has let too many in.
func (q *queue) refusalOfLateCrossing(x *crossing) string {
	w := q.account.worker
	if !x.crowded && (w.lately(&q.lanes.window.line) == 0 || q.lanes.window.waiting == 0) {
		return errUnavailable
	}
	q.lanes.strainedUntil = w.now.Add(w.cfg.Timeout)
	return errOverloaded
}
