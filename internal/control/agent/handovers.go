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
func (h *holdings) handOversAllowed(now host.Instant) int {
	if h.round.began != 0 || now < h.round.restUntil {
		return 0
	}
	most := max(4, len(h.held)/256)
	if h.stopping {
		most *= 2
	}
	return max(0, most-h.duties.Changing)
}

// paceHandOvers follows a tick, and returns when another round may start, if that is still to come.
func (h *holdings) paceHandOvers(now host.Instant) host.Instant {
	const restFactor = 3
	r := &h.round
	switch took := now.Sub(r.began); {
	case len(h.duties.HandOvers) > 0:
		r.began = now
	case r.began != 0 && (h.duties.Parked == 0 || took > h.timing.Silence): // one that is stuck holds up no others
		longest := h.timing.Silence / 2
		if h.stopping { // it has only seconds
			longest = h.timing.Beat
		}
		r.began, r.restUntil = 0, now.Add(min(restFactor*took, longest))
	}
	if now < r.restUntil {
		return r.restUntil
	}
	return host.Never
}
