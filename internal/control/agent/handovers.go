package agent

import "example.com/baton/internal/platform/host"

// handOverRound paces a node's handovers.
//
// A handover makes work that outlasts it: clients reload their maps, streams reopen, and the old
// copy is dropped. Started as fast as they end, handovers would use all the time that there is, and
// each pause would be spent queueing behind that work. So they go a few at a time, and after each
// round the node rests for longer than the round took. That slows them exactly when it is busy.
type handOverRound struct {
	began     host.Instant // 0 between rounds
	restUntil host.Instant
}

// handOversAllowed returns how many may start now. Other role changes count against them.
func (a *Agent) handOversAllowed(now host.Instant) int {
	if a.round.began != 0 || now < a.round.restUntil {
		return 0
	}
	most := max(4, len(a.held)/256)
	if a.stopping {
		most *= 2
	}
	return max(0, most-a.duties.Changing)
}

// paceHandOvers follows a tick, and returns when another round may start, if that is still to come.
func (a *Agent) paceHandOvers(now host.Instant) host.Instant {
	const restFactor = 3
	r := &a.round
	switch took := now.Sub(r.began); {
	case len(a.duties.HandOvers) > 0:
		r.began = now
	case r.began != 0 && (a.duties.Parked == 0 || took > a.FailureTimeout): // one that is stuck holds up no others
		longest := a.FailureTimeout / 2
		if a.stopping { // it has only seconds
			longest = a.interval
		}
		r.began, r.restUntil = 0, now.Add(min(restFactor*took, longest))
	}
	if now < r.restUntil {
		return r.restUntil
	}
	return host.Never
}
