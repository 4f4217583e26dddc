package across

// Transactions take turns by age, which their homes give them. Nodes' clocks differ, so those of a node that is behind
// would pass all that others had begun meanwhile. So a node that hears of an age in its future moves its own up to that.
// One that is sent again, or has waited at its gateway, is that much older. It would otherwise go to the back with its time nearly up.

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	// An age is a time in microseconds, followed by these bits to break ties.
	ageRandomBits = 8
	// mostAgeLead is how far ages may be ahead of the node's clock. One that was paused with its clock stopped is behind by
	// that pause, and is corrected only slowly.
	mostAgeLead = time.Minute
	// A lead fades in this many times its length. That is quicker than clocks drift, so nodes cannot drive each other on.
	ageLeadFade = 16
)

// AgeLead is how far a node's ages are ahead of its clock. All its offices share one.
type AgeLead struct {
	ends atomic.Int64 // a host.Instant
}

func (o *Office) newAge(now host.Instant, waited time.Duration) uint64 {
	lead := max(host.Instant(o.lead.ends.Load()).Sub(now), 0) / ageLeadFade
	return uint64(o.env.ClockUs(now)+(lead-waited).Microseconds())<<ageRandomBits | o.env.Host.Random()%(1<<ageRandomBits)
}

// takeAge is given that of the message's transaction.
func (s service) takeAge(age uint64) {
	s.place.Age = age
	leadUs := min(int64(age>>ageRandomBits)-s.Env.ClockUs(s.began), mostAgeLead.Microseconds())
	if leadUs <= 0 {
		return
	}
	// Of two workers that get here at once, either may win: any order of turns is safe.
	ends := int64(s.began.Add(time.Duration(leadUs) * time.Microsecond * ageLeadFade))
	if lead := s.office.lead; ends > lead.ends.Load() {
		lead.ends.Store(ends)
	}
}
