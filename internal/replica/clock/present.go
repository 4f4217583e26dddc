package clock

import (
	"cmp"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/log"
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

// Present is a copy's estimate of its partition's time, in any role. Drift can put that any distance from the node's
// clock, so only it can say how old a record is. It is set under the copy's lock, and read without.
type Present struct {
	dating   atomic.Uint32
	offsetMs atomic.Int64 // from the node's Instants
}

func (p *Present) set(d Dating, timeMs int64, now host.Instant) {
	p.offsetMs.Store(timeMs - time.Duration(now).Milliseconds())
	p.dating.Store(uint32(d))
}

// At returns the partition's time, or 0 if the copy is Undated or Vacant.
func (p *Present) At(now host.Instant) (timeMs int64, _ Dating) {
	d := Dating(p.dating.Load())
	if d < Guessed {
		return 0, d
	}
	return time.Duration(now).Milliseconds() + p.offsetMs.Load(), d
}

// Vacate says that the copy holds no records and takes none.
func (p *Present) Vacate() { p.dating.Store(uint32(Vacant)) }

// ExpectRecords keeps the next records from passing for those of a copy that has been removed.
func (p *Present) ExpectRecords() { p.dating.CompareAndSwap(uint32(Vacant), uint32(Undated)) }

// Hear takes the times between which the active has shown the partition's to be. After a slow round trip those
// are far apart, so the estimate moves no further than it must.
func (p *Present) Hear(theirs Span, now host.Instant, nodeMs func(host.Instant) int64) {
	timeMs, _ := p.At(now)
	p.set(Dated, theirs.nearest(cmp.Or(timeMs, nodeMs(now))), now)
}

func (s Span) nearest(timeMs int64) int64 { return min(max(timeMs, s.FromMs), s.ToMs) }

// Renew brings the estimate up to date. A former active may have set its clock since it lost the role, so that clock is used
// only for want of any other. Leads says that the copy has taken over the time.
func (p *Present) Renew(k *Clock, l *log.Log, t Moment, active partmap.Member, leads bool) {
	p.ExpectRecords()
	if t.NowMs == 0 {
		return
	}
	timeMs, dating := p.At(t.Now)
	byClock := func(ms int64) int64 { return ms - lagAt(l.Branch.LevelMs, ms) }
	if dating != Dated {
		timeMs, dating = byClock(t.NowMs), Guessed
	}
	switch theirs, known := k.predecessorsClock(l, t); {
	case leads:
		timeMs, dating = t.NowMs-k.LagMs(t.Now), Dated
	case known && (dating != Dated || k.predecessor(l) == active):
		timeMs, dating = Span{byClock(theirs.FromMs), byClock(theirs.ToMs)}.nearest(timeMs), Dated
	}
	p.set(dating, max(timeMs, l.TimeMs), t.Now)
}
