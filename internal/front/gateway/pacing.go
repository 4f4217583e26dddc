package gateway

// How crossings are kept out of doubt when there are more than the nodes can finish.
//
// Those of one home share a window. One that needs a partition which is out passes none, or it would keep the healthy
// ones waiting; all such share one route (lanes.go). A window cannot foresee that they all want one lent key, so a
// crossing that is still unanswered shortly before its timeout is taken back.

import (
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	// crossingWeight is the least that one has. A window then starts with 64.
	crossingWeight = 1 << 10
	// mostCrossings is how many a window holds, whatever they weigh, since each takes a lane.
	mostCrossings = maxLanes / 2
	// probeTime is how long one goes unanswered before its partitions are probed.
	probeTime = 100 * time.Millisecond
)

// takeBackTime is how much of the timeout is kept for taking one back.
func (w *worker) takeBackTime() time.Duration { return w.cfg.Timeout / 16 }

// silent reports whether a partition's queue has long waited for an answer.
func (q *queue) silent() bool {
	return q.late || q.head != nil && q.account.now.Sub(max(q.answeredAt, q.head.queuedAt)) >= q.account.cfg.Timeout/4
}

// lacksLender reports whether a home answers, while another of a span's partitions does not.
func (q *queue) lacksLender(s *span) bool {
	return !q.silent() && slices.ContainsFunc(s.partitions, func(p int) bool { return q.account.queues[p].silent() })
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

func (win *window) ofCrossings() bool { return win.queue != nil && win == &win.queue.lanes.window }

// crossingDestination is destination for a crossing.
func (c *client) crossingDestination(st *step, bytes int, writes bool) (*queue, *window, int) {
	s, why := c.spanOf(st)
	if why != "" || len(s.slots) == 0 {
		return nil, nil, requestBytes + bytes
	}
	w := c.worker
	slot := w.heat.hottest(s.slots)
	home, weight := c.account.queueFor(slot), max(w.weigh(kindOf(slot, writes), bytes), crossingWeight)
	if home.lacksLender(&s) || home.opensRoute(&s) {
		return nil, nil, weight
	}
	win := home.crossingWindow()
	if hasTurn := w.turns.client == c && w.turns.from == &win.line; c.mayMail(st) && !hasTurn && !w.isFull(win) {
		win = home.windowFor(0, true) // against which it counts once it is saved
	}
	return home, win, weight
}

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
		home.crossingWindow().add(r, max(a.weigh(r.kind, len(r.buf)), crossingWeight), a.now)
	}
	lane.setNumber(r, 0)
	lane.add(r)
	lane.wakeBy(min(a.now.Add(probeTime), r.lastCall()))
}

// lastCall is when a crossing that writes is taken back. One that began late gets at least half of its time.
func (r *request) lastCall() host.Instant {
	if r.crossing == nil || r.client == nil || !r.writes() {
		return host.Never
	}
	due := r.client.dueOf(r)
	return due.Add(-min(r.client.worker.takeBackTime(), due.Sub(r.queuedAt)/2))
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
		switch lastCall := r.lastCall(); {
		case a.now < lastCall:
			q.wakeBy(min(a.now.Add(probeTime), lastCall))
		case r.number == 0:
			q.remove(r)
			r.client.fail(r, home.refusalOfLateCrossing())
		case !r.crossing.takenBack && !q.skipping && q.recall.last == 0:
			r.crossing.takenBack = true
			q.rewindCalmly()
			q.skip()
		}
	}
}

// checkLenders has a crossing leave its home's window if it waits for a partition that is out.
func (q *queue) checkLenders(r *request) {
	if q.lacksLender(&r.crossing.span) {
		q.account.unload(r)
		return
	}
	for _, p := range r.crossing.partitions {
		if other := &q.account.queues[p]; other.head == nil && q.account.now.Sub(other.answeredAt) >= probeTime {
			other.probe()
			other.send(host.Never)
		}
	}
}

// refusalOfLateCrossing also narrows a home's window, if others get through it and so it has let too many in.
func (q *queue) refusalOfLateCrossing() string {
	w := q.account.worker
	if w.lately(&q.lanes.window.line) == 0 || q.lanes.window.waiting == 0 {
		return errUnavailable
	}
	q.lanes.strainedUntil = w.now.Add(w.cfg.Timeout)
	return errOverloaded
}
