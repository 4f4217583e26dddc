package session

import (
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	// While the journal takes busyRate bytes a second or more, a connection reads history at
	// backfillRate, or catchUpRatio times as fast as the journal if that is more.
	busyRate, backfillRate = 4 << 20, 256 << 20
	catchUpRatio           = 2
	// throttleSlack is how much lost time a backfill may make up. More would make it race just as the node recovers from a stall.
	throttleSlack = 10 * time.Millisecond
)

// throttle spaces a backfill's batches while the node is taking writes.
//
// Giving way is not enough: what a backfill takes of the disk, the caches and a core's
// other hardware thread slows writes in proportion to its speed, whatever its priority.
type throttle struct {
	due       host.Instant // of the next batch
	at        host.Instant // of the last
	journaled int64        // Journal.Written then
}

// charge counts a batch that has read so many bytes of records.
func (t *throttle) charge(read int, now host.Instant, journaled int64) {
	writing := float64(journaled-t.journaled) / max(now.Sub(t.at), 1).Seconds()
	if t.at, t.journaled = now, journaled; writing >= busyRate {
		seconds := float64(read) / max(backfillRate, catchUpRatio*writing)
		t.due = max(t.due, now.Add(-throttleSlack)).Add(time.Duration(seconds * float64(time.Second)))
	}
}
