package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// holdings is the copies that this node holds, which it ticks in rounds.
//
// A whole round takes a millisecond or more. So only the regular ones are whole, and those that follow news for all.
// The others, of which a cluster that heals asks for hundreds a second, take just the copies that are restless.
type holdings struct {
	timing *timing.Config
	table  *partition.Table
	held   []*partition.Copy
	isHeld []bool // by partition

	duties   partition.Duties // that the last round left
	tickAt   host.Instant     // when the next is due, if no heartbeat comes first
	ticked   *partmap.Map     // the map at the last round
	tickedAt host.Instant
	wholeAt  host.Instant // the last whole round
	allDue   bool         // the next is to be whole
	// A round for the actives leaves out only the copies that follow and are not restless.
	activesAt  host.Instant
	activesDue bool
	round      handOverRound
	sizes      sizes
	loading    bool // some copy was still to be loaded at the last round
	stopping   bool // the node is about to exit

	spacing   time.Duration // between rounds for the actives, as of the last heartbeat
	deadlines bool          // some key had one, at the last whole round
}

func (h *holdings) hold(c *partition.Copy) {
	if !h.isHeld[c.ID()] {
		h.isHeld[c.ID()], h.held = true, append(h.held, c)
	}
}

// putOff reports whether a round of ticks should wait because some copy's lock is held (see Copy.Pinned), which would
// hold up the heartbeats. A round is not put off after a new map, since the next report must reflect it. Nor is it put
// off for long, so that the watchdog notices a lock that is never freed.
func (h *holdings) putOff(m *partmap.Map, now host.Instant) bool {
	const retry = 5 * time.Millisecond
	pinned := func(c *partition.Copy) bool { return h.isDue(c) && c.Pinned() }
	if h.ticked != m || now.Sub(h.tickedAt) > h.timing.Stuck/2 || !slices.ContainsFunc(h.held, pinned) {
		return false
	}
	h.tickAt = now.Add(retry)
	return true
}

// beat asks for the regular round, which has the actives if their last is so long ago, and is whole if the spacing has changed.
// Reaching into every copy with a cold cache at each heartbeat would be most of what an idle node costs, and a twentieth
// of a busy one. Writes call for more rounds than rest does, but only for the sake of the actives.
func (h *holdings) beat(spacing time.Duration, now host.Instant) {
	h.allDue = h.allDue || spacing == 0 || spacing != h.spacing || now.Sub(h.wholeAt) >= h.timing.RestRound
	h.activesDue = now.Sub(h.activesAt) >= spacing
	h.spacing = spacing
}

func (h *holdings) isDue(c *partition.Copy) bool {
	return h.allDue || c.Restless() || h.activesDue && !c.Follows()
}

// tick runs a round, and reports whether it did. Without a controller no handover starts, since it could not end.
func (h *holdings) tick(t partition.Tick, haveController bool) bool {
	if rested := h.round.restUntil; h.wholeAt < rested && rested <= t.Now { // any copy may be the next to hand over
		h.allDue = true
	}
	if h.putOff(t.Map, t.Now) {
		return false
	}
	h.ticked, h.tickedAt = t.Map, t.Now
	if haveController && t.Map.Formed {
		t.HandOvers = h.handOversAllowed(t.Now)
	}
	h.duties, h.tickAt = partition.Duties{Again: host.Never}, host.Never
	if !t.Map.LaidOut() {
		return false
	}
	h.loading = false
	h.held = slices.DeleteFunc(h.held, func(c *partition.Copy) bool {
		if c.Loading() { // it may turn out to lack history, and to have deadlines
			h.loading, h.duties.Deadlines, h.duties.Asking = true, true, append(h.duties.Asking, c.ID())
			return false
		}
		if !h.isDue(c) || c.Tick(&t, &h.duties) {
			return false
		}
		h.isHeld[c.ID()] = false
		return true
	})
	if h.allDue || h.activesDue {
		h.activesDue, h.activesAt = false, t.Now
		h.deadlines = h.deadlines || h.duties.Deadlines
	}
	if h.allDue {
		h.allDue, h.wholeAt, h.deadlines = false, t.Now, h.duties.Deadlines
	}
	h.tickAt = min(h.duties.Again, h.paceHandOvers(t.Now))
	return true
}
