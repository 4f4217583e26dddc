package base

import (
	"cmp"

	"example.com/baton/internal/platform/host"
)

// standstill is the last time that a worker could not run. A timer shows that by being late.
type standstill struct {
	Began, Ended host.Instant
	pulseAt      host.Instant // or 0
}

// TakePulse keeps that timer running. It is called for each link that owes answers.
func (t *Thread) TakePulse() {
	t.Standstill.pulseAt = cmp.Or(t.Standstill.pulseAt, t.Now.Add(t.Period()))
}

// NextPulse is when a round must come about. Ask at the end of each, since the timer may have fired in one that began
// just before its time.
func (t *Thread) NextPulse() host.Instant { return cmp.Or(t.Standstill.pulseAt, host.Never) }

// BeginRound reads the clock, and notes a standstill.
func (t *Thread) BeginRound() {
	t.Now = t.Host.Now()
	s := &t.Standstill
	if s.pulseAt == 0 || t.Now < s.pulseAt {
		return
	}
	if t.Now.Sub(s.pulseAt) >= t.Period() {
		s.Began, s.Ended = s.pulseAt.Add(-t.Period()), t.Now
	}
	s.pulseAt = 0
}
