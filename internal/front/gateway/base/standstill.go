package base

import (
	"cmp"
	"time"

	"example.com/baton/internal/platform/host"
)

// standstill is the last time that a worker could not run. A timer shows that by being late.
type standstill struct {
	Began, Ended host.Instant
	pulseAt      host.Instant // or 0
	// lost adds up the latest standstills, while each is longer than the time for which the worker ran before it.
	lost time.Duration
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
		t.noteStandstill(s.pulseAt.Add(-t.Period()))
	}
	s.pulseAt = 0
}

// noteStandstill takes a worker to be starved once it has lost half a timeout in a row of them. One alone is over.
func (t *Thread) noteStandstill(began host.Instant) {
	s, length := &t.Standstill, t.Now.Sub(began)
	s.lost += length
	if s.Ended == 0 || began.Sub(s.Ended) >= length {
		s.lost = 0
	}
	if s.lost >= t.Config.Timeout/2 {
		t.starvedUntil.Store(int64(t.Now.Add(t.Config.Timeout)))
	}
	s.Began, s.Ended = began, t.Now
}

// Starved reports that a worker has lately been kept from running for most of the time.
func (p *Process) Starved() bool { return int64(p.Host.Now()) < p.starvedUntil.Load() }
