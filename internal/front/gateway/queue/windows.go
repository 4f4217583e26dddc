package queue

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/front/gateway/admit"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
)

// mailWindowOf returns the window that a request which may publish counts against.
func (q *Queue) mailWindowOf(weight int, publications pubsub.Publications) *admit.Window {
	if weight < admit.HeavyWeight {
		return &q.mailing
	}
	a, home := q.Account, ""
	if slot, known := publications.FirstHome(); known {
		home = a.QueueFor(slot).Link.Addr
	}
	win := a.heavyMail.Pair(q.Link.Addr, home)
	win.Stage.Least = admit.LeastHeavy/max(len(a.Nodes.Links)*len(a.Nodes.Links), 1) + 1
	return win
}

// MailWindowFor returns the window that it has to pass next. With a turn in one, it needs only room in the others.
func (q *Queue) MailWindowFor(weight int, publications pubsub.Publications) *admit.Window {
	a, own := q.Account, q.mailWindowOf(weight, publications)
	if own.Stage == nil {
		return own
	}
	path, bars := own.Stage.Path, a.Turns.IsFull
	for _, win := range path {
		if a.Turns.Client != nil && a.Turns.From == &win.Line {
			own, bars = win, func(other *admit.Window) bool { return !a.Turns.HasRoomIn(other) }
		}
	}
	if i := slices.IndexFunc(path, bars); i >= 0 {
		return path[i]
	}
	return own
}

// WindowFor returns the one that a request of some weight counts against.
func (q *Queue) WindowFor(weight int) *admit.Window {
	if weight >= admit.HeavyWeight || q.Link.Congested {
		return &q.Link.Heavy
	}
	return &q.light
}

// Load counts a request against its window.
func (q *Queue) Load(r *Request, weight int) {
	if r.MayPublish {
		r.CountAgainst(q.mailWindowOf(weight, r.Publications), weight, q.Account.Now)
	} else {
		r.CountAgainst(q.WindowFor(weight), weight, q.Account.Now)
	}
	if weight >= admit.HeavyWeight {
		q.Account.Turns.NoteShared()
	}
}

// CountAgainst adds a request to the load of a window.
func (r *Request) CountAgainst(win *admit.Window, weight int, now host.Instant) {
	r.window, r.Weight = win, weight
	win.Burden(weight, now)
}

// Unload ends that. It accepts a request that counts against none.
func (p *Pool) Unload(r *Request) {
	if r.Crossing.leaveAll(); r.window != nil {
		p.Turns.Lighten(r.window, r.Weight)
		r.window = nil
	}
}

// TimeNeeded is how much of its timeout a write that has had to wait must have left, if it is to start here.
func (q *Queue) TimeNeeded(win *admit.Window) time.Duration {
	var oldest time.Duration
	if r := q.Head; r != nil && r.sentAt != 0 && !q.Upset {
		oldest = q.Account.Now.Sub(r.sentAt)
	}
	a := q.Account
	needed := a.Turns.TimeNeeded(&q.Link.Credit, win, oldest)
	if q.setback.cause == causeSlowCommand && a.Now.Sub(q.setback.at) < a.Config.Timeout { // the next may keep it before it is handed back
		return max(needed, a.AnswerTime())
	}
	return needed
}

// refuseAfterOpening is given the answered request for an id. In an overload, the writes that have waited for it may have
// too little time left. None has a number yet.
func (q *Queue) refuseAfterOpening(open *Request) {
	a := q.Account
	if took := open.timeAway(a.Now); took >= a.Period() {
		q.refuseWithin(a.Turns.TimeNeeded(&q.Link.Credit, &q.light, took), errtext.Overloaded)
	}
}

// timeAway is that since its last sending.
func (r *Request) timeAway(now host.Instant) time.Duration { return now.Sub(cmp.Or(r.sentAt, now)) }

func (r *Request) trip() admit.Trip {
	switch {
	case r.window.OfMail:
		return admit.ToPost
	case r.Verb == once.Write:
		return admit.ToSave
	}
	return admit.ToRead
}

// NoteAnswer learns from a request that is about to be unloaded.
func (p *Pool) NoteAnswer(r *Request, replyBytes int) {
	if x := r.Crossing; x != nil && x.weight > 0 {
		x.Account.noteCrossed(r)
	}
	if win := r.window; win != nil {
		if win.Credit != nil && r.sentAt != 0 {
			p.Turns.NoteAnswer(win, r.Weight, r.trip(), p.Now.Sub(r.sentAt))
		} else {
			p.Turns.NoteMoved(win, r.Weight, r.timeAway(p.Now))
		}
		if r.shared {
			replyBytes /= sharedFraction
		}
		p.Turns.ReplySizes.Note(r.Kind, replyBytes)
	}
}
