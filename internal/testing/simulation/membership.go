package simulation

import (
	"time"

	"example.com/baton/internal/testing/simhost"
)

// runMembership is one run of the family Membership: Votes, with the faults aimed at changes of voters.
//
// Raft goes by the voters that a node has applied, so around a change, leaders under the old set and
// the new one can take turns. That takes a leader which is cut off before it has told of a commit,
// and again for its successor, with a disk lost in between. Faults at random times line up like that
// once in 70,000 seeds of Votes. Here they follow those very moments.
func runMembership(r *run) error {
	const ms = time.Millisecond
	a := &assembly{
		ledger: newLedger(r), longest: pick(r, 1500*ms, 4000*ms, 8000*ms), ambushOdds: pick(r, 100, 1000),
		changeOdds: pick(r, 1, 1, 2), proposalGap: pick(r, 5*ms, 30*ms, 200*ms), lossOdds: pick(r, 20, 1000, 1000),
		pounceOdds: pick(r, 2, 3, 5),
	}
	return a.weather(pick(r, 3, 4, 4, 4, 5, 5, 6), 1500*ms, 5000*ms)
}

// pounce sometimes cuts off a voter that has just committed or applied something, before it can tell
// of that, and sometimes spoils a disk that the commit may rest on.
func (a *assembly) pounce(v *voter) {
	if a.pounceOdds == 0 || a.mix == nil || !a.oneIn(a.pounceOdds) {
		return
	}
	until := a.world.Now() + a.upTo(a.longest)
	a.did("fault: cut off at a change of voters", v, "until", until)
	for _, other := range a.voters {
		for _, w := range []*wire{&v.links[other.id], &other.links[v.id]} {
			w.losesUntil = max(w.losesUntil, until)
		}
	}
	if a.oneIn(2) {
		return
	}
	a.world.After(a.anyUpTo(20*time.Millisecond, 10), func() {
		victim := a.forgetful
		if victim == nil {
			victim = pick(a.run, a.voters...)
		}
		switch {
		case a.mix == nil:
		case a.oneIn(2):
			a.forget("fault: empty disk", victim, simhost.Image{})
		default:
			a.forgetSome("fault: disk that lost its last writes", victim, 8)
		}
	})
}
