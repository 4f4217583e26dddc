package detect

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// freezes are the times in a row that this node has not run for as long as the longest timeout.
//
// Its peers can miss any of them: under overload their timeout is that long, and the node answers before its trial
// ends. It would then keep its roles however often it froze, or lose them and get them back by chance. So it counts for
// itself, and from the third says that it is slow.
type freezes struct {
	count   int
	endedAt host.Instant
}

// Idled says for how long this node's control loop has not run. It runs at least once for each heartbeat.
func (d *Detector) Idled(gap time.Duration, now host.Instant) {
	if gap < d.timing.Timeout+d.timing.MostSlack {
		return
	}
	if !d.justFroze(now.Add(-gap)) {
		d.freezes.count = 0
	}
	d.freezes = freezes{d.freezes.count + 1, now}
}

// KeepsFreezing reports whether this node should do without roles until it has run for a while.
func (d *Detector) KeepsFreezing(now host.Instant) bool {
	const inARow = 3
	return d.freezes.count >= inARow && d.justFroze(now)
}

func (d *Detector) justFroze(now host.Instant) bool {
	return now.Sub(d.freezes.endedAt) < d.timing.Shun[1]
}
