package partition

import (
	"cmp"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
)

// Dating says what a copy knows of its partition's time.
type Dating uint32

// The states of that.
const (
	Undated Dating = iota // nothing, until its next tick
	Vacant                // nothing, since it holds no records and takes none
	Guessed               // it goes by its node's clock
	Dated                 // it goes by the clock of the active, or counts on from there
)

// present is a copy's estimate of its partition's time, in any role. Drift can put that any distance from the node's
// clock, so only it can say how old a record is. It is set under the copy's lock, and read without.
type present struct {
	dating   atomic.Uint32
	offsetMs atomic.Int64 // from the node's Instants
}

func (p *present) set(d Dating, timeMs int64, now host.Instant) {
	p.offsetMs.Store(timeMs - time.Duration(now).Milliseconds())
	p.dating.Store(uint32(d))
}

// Present returns the partition's time, or 0 if the copy is Undated or Vacant. It takes no lock.
func (c *Copy) Present(now host.Instant) (timeMs int64, _ Dating) {
	d := Dating(c.present.dating.Load())
	if d < Guessed {
		return 0, d
	}
	return time.Duration(now).Milliseconds() + c.present.offsetMs.Load(), d
}

// expectRecords keeps the next records from passing for those of a copy that has been removed.
func (p *present) expectRecords() { p.dating.CompareAndSwap(uint32(Vacant), uint32(Undated)) }

// hearPresent takes the times between which the active has shown the partition's to be. After a slow round trip those
// are far apart, so the estimate moves no further than it must.
func (c *Copy) hearPresent(theirs Span, now host.Instant) {
	timeMs, _ := c.Present(now)
	c.present.set(Dated, theirs.nearest(cmp.Or(timeMs, c.env.ClockMs(now))), now)
}

func (s Span) nearest(timeMs int64) int64 { return min(max(timeMs, s.FromMs), s.ToMs) }

// tickPresent renews the estimate. A former active may have set its clock since it lost the role, so that clock is used
// only for want of any other.
func (c *Copy) tickPresent(t *Tick) {
	if c.log.Last.Index == 0 && c.follow == nil && c.lead == nil {
		c.present.dating.Store(uint32(Vacant))
		return
	}
	if c.present.expectRecords(); t.NowMs == 0 {
		return
	}
	timeMs, dating := c.Present(t.Now)
	byClock := func(ms int64) int64 { return ms - lagAt(c.log.Branch.LevelMs, ms) }
	if dating != Dated {
		timeMs, dating = byClock(t.NowMs), Guessed
	}
	switch theirs, known := c.predecessorsClock(t); {
	case c.lead != nil && c.lead.phase != preparing:
		timeMs, dating = c.timeMs(t.NowMs, t.Now), Dated
	case known && (dating != Dated || c.predecessor() == c.entry.Active):
		timeMs, dating = Span{byClock(theirs.FromMs), byClock(theirs.ToMs)}.nearest(timeMs), Dated
	}
	c.present.set(dating, max(timeMs, c.log.TimeMs), t.Now)
}
