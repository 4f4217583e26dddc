package queue

import (
	"slices"
	"time"

	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/span"
	"example.com/baton/internal/platform/host"
)

const (
	// crossingWeight is the least that one of two partitions has. A window then starts with 64.
	crossingWeight = 1 << 10
	// probeTime is how long one goes unanswered before its partitions are probed.
	probeTime = 100 * time.Millisecond
	// savesToTakeBack covers one that has just committed: its record, its returns, and the answers to the attempt.
	savesToTakeBack = 5
)

// silent reports whether a partition's queue has long waited for an answer.
func (q *Queue) silent() bool {
	return q.Late || q.Head != nil && q.Account.Now.Sub(max(q.AnsweredAt, q.Head.queuedAt)) >= q.Account.Turns.StuckAfter(&q.Account.allCrossings)
}

// isOut reports whether a partition leaves even the gateway's own probes unanswered, or has let a request time out.
func (q *Queue) isOut() bool { return !q.DiskFull && (q.Late || q.silent() && q.Head.Client == nil) }

// LacksLender reports whether a home answers, while another of a span's partitions does not.
func (q *Queue) LacksLender(s *span.Span) bool {
	return !q.silent() && q.Account.AnySilent(s)
}

// AnySilent reports whether one of a span's partitions has long given no answer.
func (a *Account) AnySilent(s *span.Span) bool {
	return slices.ContainsFunc(s.Partitions, func(p int) bool { return a.Queues[p].silent() })
}

// OpensRoute reports whether a crossing would be the first on one of only a few routes. It passes no window, which
// the others may have filled because an outage has just begun.
func (q *Queue) OpensRoute(s *span.Span) bool {
	const few = 32
	return len(q.lanes.routes) < few && q.lanes.routes[s.RouteName()] == nil && q.Account.Now >= q.lanes.StrainedUntil
}

// CrossingWindow returns the one for the crossings that have their home here.
func (q *Queue) CrossingWindow() *admit.Window {
	q.lanes.window.Pressure, q.lanes.window.OfHome = &q.lanes.Pressure, true
	return &q.lanes.window
}

// WindowOfAll returns the one that the crossings of all homes share.
func (a *Account) WindowOfAll() *admit.Window {
	a.allCrossings.OfAll = true
	return &a.allCrossings
}

// WeighCrossing is Weigh for a crossing, which costs more the more partitions it has.
func (p *Pool) WeighCrossing(s *span.Span, k admit.Kind, bytes int) int {
	return max(p.Turns.Weigh(k, bytes), crossingWeight*max(len(s.Partitions), 2)/2)
}

// AddCrossing gives one a lane of its home's.
func (a *Account) AddCrossing(r *Request, slot int) {
	home, s := a.QueueFor(slot), &r.Crossing.Span
	name, stuck := s.RouteName(), home.LacksLender(s)
	if stuck {
		name = 0
	}
	lane := home.takeLane(name)
	r.Kind = admit.KindOf(slot, r.Writes())
	if !stuck && (lane.Head == nil || !lane.Head.Slow) {
		home.loadCrossing(r)
	}
	lane.setNumber(r, 0)
	lane.Add(r)
	lane.wakeBy(min(a.nextLook(), r.lastCall()))
}

func (a *Account) nextLook() host.Instant { return a.Now.Add(min(probeTime, a.Period())) }

// loadCrossing counts one against its home's window, and against that of all unless the home is out.
func (q *Queue) loadCrossing(r *Request) {
	a, x := q.Account, r.Crossing
	win, all := q.CrossingWindow(), a.WindowOfAll()
	a.Turns.NoteShared()
	if r.CountAgainst(win, a.Pool.WeighCrossing(&x.Span, r.Kind, len(r.Buf)), a.Now); !q.silent() {
		x.weight, x.crowded = r.Weight, a.Turns.IsCrowded(win) || a.Turns.IsCrowded(all)
		all.Burden(x.weight, a.Now)
	}
}

// lastCall is when a crossing that writes is refused, if it can be. One that began late gets at least half of its time.
func (r *Request) lastCall() host.Instant {
	if r.Crossing == nil || r.Client == nil || !r.Writes() {
		return host.Never
	}
	due, kept := r.Client.DueOf(r), r.Crossing.Account.TakeBackTime()
	if r.Crossing.crowded { // when that takes longer too, as do the returns of one that has just committed
		kept *= 4
	}
	return due.Add(-min(kept, due.Sub(r.queuedAt)/2))
}

// takeBackAt is when one that writes is taken back, and sent no more. A bare one is not sent to a home that is out: in
// doubt there, it would hold up its client's commands on its healthy partitions too.
func (r *Request) takeBackAt() host.Instant {
	lastCall := r.lastCall()
	if lastCall == host.Never {
		return lastCall
	}
	a, due := r.Crossing.Account, r.Client.DueOf(r)
	if r.Crossing.TakenBack || r.Crossing.Bare && r.Number == 0 && a.Queues[r.Queue.Partition].isOut() {
		return 0
	}
	var save time.Duration
	for _, p := range r.Crossing.Partitions {
		save = max(save, a.Queues[p].saveTime())
	}
	return min(lastCall, due.Add(-min(savesToTakeBack*save, a.Config.Timeout/2)))
}

// isOnlyQueued reports that a crossing's answer is likelier to come in time than that to taking it back, which would wait
// in the same queue. Its own would then be ignored.
func (r *Request) isOnlyQueued() bool {
	a := r.Crossing.Account
	lag := a.Turns.Lag(&r.Queue.Link.Credit)
	return r.sentAt != 0 && lag >= a.Period() && (r.timeAway(a.Now) < 2*lag || r.Client.DueOf(r).Sub(a.Now) < lag)
}

// mindCrossings is a lane's look at those that have waited.
func (q *Queue) mindCrossings() {
	a := q.Account
	home := &a.Queues[q.Partition]
	for next := q.Head; next != nil; {
		r := next
		if next = r.After; r.Crossing == nil {
			continue
		}
		if r.window != nil && a.Now.Sub(r.queuedAt) >= probeTime {
			home.checkLenders(r)
		}
		r.allowForSize()
		if x := r.Crossing; x.TakenBack && x.expiring && r.Number == 0 && r == q.Head {
			// Its own expiries may be what has slowed the saves, and their time does not count against it.
			x.TakenBack, x.expiring = false, false
			q.renewTimeout()
		}
		switch takeBackAt, lastCall := r.takeBackAt(), r.lastCall(); {
		case a.Now < takeBackAt:
			a.timeSavesFor(r)
			q.wakeBy(min(a.nextLook(), takeBackAt))
		case r.Number == 0 && a.Now < lastCall: // one that was never sent may yet be, if saves get quicker
			a.timeSavesFor(r)
			q.wakeBy(min(a.nextLook(), lastCall))
		case r.Number == 0:
			q.remove(r)
			r.Client.Fail(r, home.refusalOfLateCrossing(r.Crossing))
		case !r.Crossing.TakenBack && r.isOnlyQueued():
			q.wakeBy(a.nextLook())
		case !r.Crossing.TakenBack && !q.skipping && q.recall.last == 0:
			r.Crossing.TakenBack = true
			q.rewindCalmly()
			q.skip()
		}
	}
}

// noteCrossed is NoteAnswer for the window of all. A home that is slow to answer has been given too many, whatever they weigh.
func (a *Account) noteCrossed(r *Request) {
	a.Turns.NoteMoved(&a.allCrossings, r.Crossing.weight, r.timeAway(a.Now))
	if r.window == nil || r.window.Waiting == 0 || !a.Turns.MayRefuse() {
		return
	}
	if home := r.window.Pressure; a.Now < home.StrainedUntil || a.Now.Sub(r.queuedAt) >= a.Config.Timeout/6 {
		home.StrainedUntil = a.Now.Add(a.Config.Timeout)
	}
}

// leaveAll takes a crossing out of the window of all. It accepts nil.
func (x *Crossing) leaveAll() {
	if x != nil && x.weight > 0 {
		x.Account.Turns.Lighten(&x.Account.allCrossings, x.weight)
		x.weight = 0
	}
}

// checkLenders has a crossing leave its home's window if it waits for a partition that is out.
func (q *Queue) checkLenders(r *Request) {
	if q.LacksLender(&r.Crossing.Span) {
		q.Account.Pool.Unload(r)
		return
	}
	if q.silent() {
		r.Crossing.leaveAll()
	}
	for _, p := range r.Crossing.Partitions {
		if other := &q.Account.Queues[p]; other.Head == nil && q.Account.Now.Sub(other.AnsweredAt) >= probeTime {
			other.probe()
			other.send(host.Never)
		}
	}
}

// refusalOfLateCrossing also narrows a home's window, if others get through it and so it has let too many in.
func (q *Queue) refusalOfLateCrossing(x *Crossing) string {
	a := q.Account
	if !x.crowded && (a.Turns.Lately(&q.lanes.window.Line) == 0 || q.lanes.window.Waiting == 0) {
		return errtext.Unavailable
	}
	q.lanes.StrainedUntil = a.Now.Add(a.Config.Timeout)
	return errtext.Overloaded
}
