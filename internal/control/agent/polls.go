package agent

import (
	"math/bits"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
)

// Who polls the voters, when permits stop coming from a controller.
//
// Among a few, each does. A hundred would need ten thousand connections, and fill them. So they take turns, which begin
// as their permits age. Those who are polled ask the poller to confirm their own permits, and its next poll does that
// for all of them. None of this bears on what a grant is good for.
const (
	// agedPermit is what is left of a voter's permit when the first turn begins. With a controller it has more.
	agedPermit = timing.PermitTime * 7 / 10
	// A turn is long enough for a starved machine to make its connections.
	turnGap, turnLength = timing.PermitTime / 20, timing.PermitTime * 3 / 10
)

// polls decides whether this node's next question goes to all the voters.
func (a *Agent) polls(left time.Duration, short, awaited bool, now host.Instant) bool {
	switch {
	case a.driver.leads():
		return true
	case !a.told.Live(a.self) || !a.votes(a.self.Node):
		return false
	case a.voters <= timing.Few:
		return short
	case a.polled && !short && (awaited || a.Controller() == 0): // it has the connections, so it goes on while it is needed
		return true
	case left >= agedPermit:
		return false
	}
	crowded := !a.polled && now.Sub(a.polledAt) < a.strain()/2
	rank, of := PollRank(a.told, a.self.Node)
	unasked := a.polled || now.Sub(a.polledAt) > turnLength/2
	return hasTurn(rank, of, agedPermit-left, crowded) || unasked && standsIn(rank, agedPermit-left)
}

// PollRank is a voter's place among those that take turns. The order is not that of the ids, in which one machine's nodes
// follow each other.
func PollRank(m *partmap.Map, id partmap.NodeID) (rank, of int) {
	for _, n := range m.Nodes {
		if n.Voter && !n.Down {
			if of++; liking(0, n.ID) < liking(0, id) {
				rank++
			}
		}
	}
	return rank, of
}

// hasTurn reports whether a voter polls, so long after the first turn began. While starved machines are busy with
// another's poll, only some take their turns.
func hasTurn(rank, of int, since time.Duration, crowded bool) bool {
	const oneIn = 4
	start, round := time.Duration(rank)*turnGap, time.Duration(of)*turnGap
	return since >= start && (since-start)%round < turnLength && (!crowded || start%(oneIn*turnGap) == 0)
}

// askPoller asks a voter that polls in the controller's place to confirm this one's permit. The question shares a packet
// with this node's word.
func (a *Agent) askPoller(id partmap.NodeID, now host.Instant) {
	a.polledAt = now
	needs := a.Controller() == 0 || a.permit.Until().Sub(now) < agedPermit
	if needs && a.voters > timing.Few && id != a.self.Node && id != a.group.Leader() {
		a.send(id, &message{PermitAsk: &permitAsk{Boot: a.self.Boot, Asked: now, Urgent: true}})
	}
}

// standsIn reports whether a voter that nobody else polls does so ahead of its turn. Only a dozen turns begin before the
// permits end, and all may fall to the half that is gone. So after the first few, twice as many begin at each gap.
func standsIn(rank int, since time.Duration) bool {
	const unhurried = 6
	start := time.Duration(min(rank, unhurried+bits.Len(uint(max(rank-unhurried, 0)/2)))) * turnGap
	return since >= start && since-start < turnLength
}
