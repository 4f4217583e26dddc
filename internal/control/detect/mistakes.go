package detect

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/platform/host"
)

// mistakes are the last two times that a peer was suspected, and then answered at once after all.
//
// Stalls fade within seconds. Ones that are just over the timeout, and further apart than that, would each be a
// surprise: some virtual machines stop for 50 to 100 ms once a minute. So these are remembered for longer. One peer that
// stalls should lose its roles, and one hiccup of the network says nothing, so it takes two peers at different times.
type mistakes [2]mistake

type mistake struct {
	stall
	peer *Peer
}

// noteMistake is called when a peer answers. While mistakes count, one that they have prevented renews them. That
// never shortens them: most stalls are shorter than the worst, and would wear the timeout down until it was met again.
func (p *Peer) noteMistake(now host.Instant) {
	if p.challengedAt == 0 || p.refused {
		return
	}
	t, waited := p.d.timing, now.Sub(p.challengedAt)+p.Timeout()/4
	if waited <= t.Silence && (p.suspected || waited > max(t.Timeout, p.Timeout()/3) && p.d.needed(now) > 0) {
		p.addMistake(waited, now)
	}
}

// Acquit says that the map has taken the peer back, with no restart, after showing it down for so long. The mistake may
// have been other nodes'. Each of them makes too few to learn from its own alone.
func (p *Peer) Acquit(down time.Duration, now host.Instant) {
	if t := p.d.timing; down <= t.Silence {
		p.addMistake(min(p.Timeout()+down, t.Silence), now)
	}
}

func (p *Peer) addMistake(length time.Duration, now host.Instant) {
	d := p.d
	if d.steady.erredAt = now; p.Slow(now) != admin.KeepsUp {
		return
	}
	last, next := &d.mistakes[0], mistake{stall{max(length, d.needed(now)/2), now}, p}
	hasOthers := slices.ContainsFunc(d.peers, func(other *Peer) bool { return other != p && other.watched })
	switch {
	case now.Sub(last.ended) <= d.timing.Silence: // the same hiccup, seen again
		last.length = max(last.length, length)
	case last.peer == p && hasOthers:
		*last = next
	default:
		d.mistakes = mistakes{next, *last}
	}
}

// needed is the timeout that the mistakes call for, or 0.
func (d *Detector) needed(now host.Instant) time.Duration {
	const memory = 150 * time.Second
	if m := &d.mistakes; m[1].peer != nil && now.Sub(m[1].ended) <= memory {
		return min(2*min(m[0].length, m[1].length), d.timing.Timeout+d.timing.MostSlack)
	}
	return 0
}

// acquittal is when a node of a large cluster was taken back at once, after a failover.
//
// There each node has few of the others as its peers, and would have to meet two mistakes of its own before it learnt.
// So all learn from those of the whole cluster. They are given only enough to outlast a host that takes a machine's
// cores for a moment, since every real failure is then noticed that much later (journal/pulse.md).
type acquittal struct {
	node uint64
	at   host.Instant
}

// AcquitAny is Acquit for any node of a large cluster.
func (d *Detector) AcquitAny(node uint64, down time.Duration, now host.Instant) {
	last := d.acquittals[0]
	switch {
	case down > d.timing.Silence:
	case last.node == node || last.at != 0 && now.Sub(last.at) <= d.timing.Silence:
		d.acquittals[0].at = now
	default:
		d.acquittals = [2]acquittal{{node, now}, last}
	}
}

// neededByCluster is the timeout that those call for, or 0.
func (d *Detector) neededByCluster(now host.Instant) time.Duration {
	const slack, memory = 150 * time.Millisecond, 10 * time.Minute
	if at := d.acquittals[1].at; at != 0 && now.Sub(at) <= memory {
		return d.timing.Timeout + slack
	}
	return 0
}
