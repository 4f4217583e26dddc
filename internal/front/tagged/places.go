package tagged

import (
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// place stands in line for memory while a request that has been handed back is sent again. Otherwise that would never
// get to the front of a line of other clients, who stay in it.
type place struct {
	claim allowance.Claim
	task  *loop.Task
	needs int // or 0 if none is kept
	until host.Instant
}

// places are a track's, in each of the two lines.
type places struct{ small, large place }

func (tr *track) placeFor(bytes int) *place {
	if tr.places == nil {
		tr.places = new(places)
	}
	if allowance.IsLarge(bytes) {
		return &tr.places.large
	}
	return &tr.places.small
}

// keepPlace takes over that of the request which is being handed back.
func (tr *track) keepPlace() {
	p, h := tr.placeFor(tr.Op.Needs), tr.Host
	if p.task == nil {
		p.task = tr.Worker.NewTask(func() { p.stand(h.Now()) })
		p.claim = tr.Env.Allowance.Claim(allowance.Replies, p.task)
	}
	p.needs, p.until = tr.Op.Needs, tr.Request.Now.Add(once.HoldUpTime)
	p.claim.TakeOver(&tr.Working)
	p.task.Post()
}

func (p *place) stand(now host.Instant) {
	if p.needs == 0 || now >= p.until {
		p.needs = 0
		p.claim.Release()
		return
	}
	p.claim.Ask(p.needs)
	p.task.RunBy(p.until)
}

// resumePlace gives a request that waits for memory the place that has been kept, and reports whether there was one.
// Its turn may have come, so the request must try again before the track rests.
func (tr *track) resumePlace() bool {
	if tr.Busy || tr.places == nil || !tr.Working.Waiting() {
		return false
	}
	p := tr.placeFor(tr.Op.Needs)
	if p.needs == 0 {
		return false
	}
	tr.Op.Needs, p.needs = max(tr.Op.Needs, p.needs), 0
	tr.Working.TakeOver(&p.claim)
	return true
}
