package agent

// Pauses that stop this node's clock, as a virtual machine's may, and are too short for a failover.
//
// The peers' heartbeats show such a pause, but only after the workers have woken too. Adding it to the clock would cut
// short the lives that they have given since. So the clock jumps by all of it only if nobody has used the time. Otherwise
// it stays behind, and new lives are given that much more, as a margin. At the next pause it can then jump by the margin.
// So pauses do not add up (journal/short-pauses.md).

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

// mostMargin is as much as a change of active may add to a life.
const mostMargin = 250 * time.Millisecond

// standstill is the agent's part in that.
type standstill struct {
	noticedAt host.Instant // when a heartbeat showed a pause that is yet to be made up for, or 0
	madeUpAt  host.Instant // earlier pauses have been dealt with
	openedAt  host.Instant // when an epoch may last have been opened
}

// gap is how far the Instants of one run of a peer are ahead of this node's. It grows while this node's clock stands still.
type gap struct {
	boot   partmap.BootID
	most   time.Duration // that it was at mostAt
	mostAt host.Instant
	grown  time.Duration // since then, at least, and not by drift
}

// read takes a heartbeat that echoes one of this run's. It counts no growth from before since.
func (g *gap) read(boot partmap.BootID, b *beat, since, now host.Instant) {
	most := b.Asked.Sub(b.Echo) - b.Held
	if g.boot != boot || g.mostAt < since || most <= g.drifted(b.Echo) {
		*g = gap{boot: boot, most: most, mostAt: b.Echo}
	}
	if g.mostAt >= since {
		g.grown = max(b.Asked.Sub(now)-g.drifted(now), 0)
	}
}

// drifted is the most that the gap can be with no pause.
func (g *gap) drifted(at host.Instant) time.Duration { return g.most + at.Sub(g.mostAt)/driftRatio }

// lookForPause goes by p's last heartbeat. The first to show a pause was sent during it, so only the answer to a
// later one gives its length.
func (a *Agent) lookForPause(p *contact, now host.Instant) {
	if p.last.EchoBoot != a.self.Boot || a.Clock.NowMs(now) == 0 {
		return
	}
	p.gap.read(p.lastBy.Boot, &p.last, a.madeUpAt, now)
	switch {
	case a.noticedAt == 0 && p.gap.grown > inStep:
		a.noticedAt = now
		a.challengeAll(a.witnesses(now), now)
	case a.noticedAt != 0:
		witnesses := a.witnesses(now)
		silent := slices.DeleteFunc(slices.Clone(witnesses), func(w *contact) bool { return w.last.Echo >= a.noticedAt })
		if 2*len(silent) < len(witnesses)-1 || len(silent) == 0 { // they are below the median
			a.makeUpForPause(now)
			a.challengeAll(witnesses, now) // for readings from which to measure the next
		}
	}
}

// witnesses lists the peers that can show a pause.
func (a *Agent) witnesses(now host.Instant) []*contact {
	return slices.DeleteFunc(slices.Clone(a.order), func(p *contact) bool {
		return p.gap.mostAt < a.madeUpAt || now.Sub(p.lastAt) > a.Timing.Silence
	})
}

func (a *Agent) challengeAll(peers []*contact, now host.Instant) {
	for _, p := range peers {
		a.challenge(p, now)
	}
}

func (a *Agent) makeUpForPause(now host.Instant) {
	pause, began := a.measurePause(now)
	a.forgetPauses(now)
	c := a.Clock
	if a.openedAt < began { // or a partition may have taken its time from a clock that ran
		if added := c.addUnless(anyUse, began, pause, now); added {
			return
		}
		c.addUnless(movingDeadlines, began, min(pause, c.Margin()), now)
	}
	c.setMargin(max(c.Margin(), min(pause, mostMargin)))
}

// measurePause returns how long the clock has surely stood still, and a time before that. Most of the peers must
// show it, so that one whose clock has leapt shortens no life. With only one, nobody can say which clock is wrong.
func (a *Agent) measurePause(now host.Instant) (pause time.Duration, began host.Instant) {
	shown, began := []time.Duration{0}, now // by this node's clock
	for _, p := range a.witnesses(now) {
		shown, began = append(shown, p.gap.grown), min(began, p.gap.mostAt)
	}
	return median(shown), began
}

func (s *standstill) forgetPauses(now host.Instant) { s.noticedAt, s.madeUpAt = 0, now }
