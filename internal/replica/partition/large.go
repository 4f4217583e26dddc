package partition

import (
	"time"

	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/log"
)

// A record stays in memory until it is saved, applied and in a segment. A few clients can write large ones far faster than
// that, and on a small node a few are all the memory there is. So once a node's logs hold their budget of large records,
// writes that may make more wait, and each is dropped as soon as it can be. Other commands take no notice.

// The sizes above which a record is large, and also huge.
const (
	LargeBytes = log.MaxChunkBytes
	HugeBytes  = log.HugeBytes
)

// Burdened reports that the logs hold at least so many times their budget of large records.
func (e *Env) Burdened(times int64) bool {
	return e.LargeBudget != 0 && e.tailBytes.Large.Load() >= times*e.LargeBudget
}

// roomForLarge holds a large write back. At a limit it goes on to be refused, and a full disk would free no memory.
func (c *Copy) roomForLarge(r *Request) Verdict {
	e := c.env
	yields := r.Yields == admit.ToLarge || r.Yields == admit.ToHuge && e.tailBytes.Huge.Load() >= e.LargeBudget
	if yields && c.lead.full < admit.Memory && e.Burdened(1) {
		return Verdict{Outcome: Wait, Until: r.Now.Add(2 * time.Millisecond)}
	}
	return Verdict{}
}

// burdens reports that writes may be waiting for this copy's large records to go.
func (c *Copy) burdens() bool { return c.env.Burdened(1) && c.log.LargeBytes > 0 }

// unburden frees the large records that the last checkpoint had to leave, since there may be no next one until it has.
func (c *Copy) unburden() {
	if c.burdens() {
		c.log.Evict(c.keys.Applied())
	}
}

// tellSaved lets the followers apply a large record, and so free it, without waiting for the next record or tick.
func (c *Copy) tellSaved() {
	for _, f := range c.lead.followers {
		if f.state == live {
			f.list()
		}
	}
}
