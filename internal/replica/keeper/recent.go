package keeper

import (
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/history"
)

// subscribersTime is how far back a subscriber may have to read after a role change. It learns its place in a log every
// 2 s, and the role change may take 5 more.
const subscribersTime = 7 * time.Second

// returnTime is how long after loading a node assumes that it has subscribers. Their gateways may take 2 s to notice
// that it has restarted.
const returnTime = 3 * time.Second

// recency is the upkeep thread's.
type recency struct {
	sightings       sightings
	awaitsListeners bool // it was started with history, and returnTime may not have passed
}

// sightings says when the upkeep thread first saw each segment while it had subscribers and a cause to trim. The times
// of records would not do, since they count a stop of all nodes, in which no subscriber can read.
type sightings map[uint64]host.Instant

// of returns the sightings of just those segments.
func (s sightings) of(segments []history.Segment, now host.Instant) sightings {
	next := make(sightings, len(segments))
	for _, segment := range segments {
		at, seen := s[segment.Number]
		if !seen {
			at = now
		}
		next[segment.Number] = at
	}
	return next
}

// spareForSubscribers takes sightings, and reports whether a segment is too recent to be trimmed for a cause.
func (k *Keeper) spareForSubscribers(segment history.Segment, cause Cause) (recent bool) {
	if cause >= DiskReserve || k.Subscribed == nil {
		return false
	}
	if !k.Subscribed() {
		k.awaitsListeners = k.awaitsListeners && k.Host.Now().Sub(host.Instant(k.askedAt.Load())) < returnTime
		return k.awaitsListeners
	}
	now := k.Host.Now()
	k.sightings = k.sightings.of(k.Shelf.Segments(), now)
	return now.Sub(k.sightings[segment.Number]) < subscribersTime
}
