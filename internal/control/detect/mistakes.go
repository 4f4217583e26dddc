package detect

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// mistakes are the last two times that a peer was suspected, and then answered at once after all.
//
// Stalls fade within seconds. Ones that are just over the timeout, and further apart than that, would each be a
// surprise, and the cluster would fail nodes over and hold them back for ever. So these are remembered for longer than
// a node is held back. As with stalls, it takes two from each of two peers to raise the timeout.
type mistakes [2]stall

// noteMistake is called when a peer answers. While its mistakes count, one that they have prevented renews them.
func (p *Peer) noteMistake(now host.Instant) {
	if p.challengedAt == 0 || p.refused {
		return
	}
	t, waited := p.d.timing, now.Sub(p.challengedAt)+p.Timeout()/4
	if waited <= t.Silence && (p.suspected || waited > max(t.Timeout, p.Timeout()/3) && p.needed(now) > 0) {
		p.mistakes = mistakes{{waited, now}, p.mistakes[0]}
	}
}

// needed is the timeout that the peer's mistakes call for, or 0.
func (p *Peer) needed(now host.Instant) time.Duration {
	t := p.d.timing
	if now.Sub(p.mistakes[1].ended) > 2*t.Shun[len(t.Shun)-1] {
		return 0
	}
	return min(2*min(p.mistakes[0].length, p.mistakes[1].length), t.Timeout+t.MostSlack)
}
