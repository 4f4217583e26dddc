package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/control/timing"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// holdings is the copies that this node holds. In each round it calls Tick on all of them.
type holdings struct {
	timing *timing.Config
	table  *partition.Table
	held   []*partition.Copy
	isHeld []bool // by partition

	duties   partition.Duties // that the last round left
	tickAt   host.Instant     // when the next is due, if no heartbeat comes first
	ticked   *partmap.Map     // the map at the last round
	tickedAt host.Instant
	round    handOverRound
	sizes    sizes
	stopping bool // the node is about to exit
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
	if h.ticked != m || now.Sub(h.tickedAt) > h.timing.Stuck/2 || !slices.ContainsFunc(h.held, (*partition.Copy).Pinned) {
		return false
	}
	h.tickAt = now.Add(retry)
	return true
}

// tick runs a round, and reports whether it did. Without a controller no handover starts, since it could not end.
func (h *holdings) tick(t partition.Tick, haveController bool) bool {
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
	h.held = slices.DeleteFunc(h.held, func(c *partition.Copy) bool {
		h.isHeld[c.ID()] = c.Tick(&t, &h.duties)
		return !h.isHeld[c.ID()]
	})
	h.tickAt = min(h.duties.Again, h.paceHandOvers(t.Now))
	return true
}
