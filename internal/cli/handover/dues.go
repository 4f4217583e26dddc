package handover

import (
	"time"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/trail"
)

// dues has how long after the start of a salvage each connection's oldest command times out. Its client would send it
// again soon after that.
type dues struct {
	after   map[*trail.Remains]time.Duration
	timeout time.Duration
}

func duesOf(orphans []orphan, began time.Time, config *gateway.Config) dues {
	d := dues{map[*trail.Remains]time.Duration{}, config.Timeout}
	for _, o := range orphans {
		r, own := o.moved.Remains, max(config.UserTimeouts[o.moved.Client.User], d.timeout)
		if d.after[r] = d.timeout; r.WaitsSinceMs != 0 && len(r.Unanswered) > 0 {
			d.after[r] = min(time.UnixMilli(r.WaitsSinceMs).Add(own).Sub(began), d.timeout)
		}
	}
	return d
}

// next returns the first that comes after some time. They are an eighth of the timeout apart, since each interrupts the
// questions to the nodes.
func (d dues) next(last time.Duration) time.Duration {
	first := d.timeout
	for _, due := range d.after {
		if due > last {
			first = min(first, due)
		}
	}
	return min(max(first, max(last, 0)+d.timeout/8), d.timeout)
}
