package session

import (
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	// yieldStep is how long a backfill works before it offers its core again.
	yieldStep = 50 * time.Microsecond
	// It gives way for at most yieldRatio times as long as it works, and saves up no more than maxYieldCredit.
	yieldRatio     = 10
	maxYieldCredit = 20 * time.Millisecond
)

// yielder makes a backfill give way to the threads that requests wait for.
//
// The kernel lets a thread finish a slice of a few milliseconds while a worker or the journal waits for
// its core, and a write meets several such threads. So between pieces a backfill offers the core to
// whoever wants it. On an idle node nobody does, and that costs a system call. On a busy one the
// backfill runs in the gaps, and its reads spread out with it. The ratio keeps it from starving.
//
// A lower priority would do the same, but could stop the thread while it holds a partition's
// lock, or while the collector waits for it with the whole node stopped.
type yielder struct {
	host   host.Host
	since  host.Instant
	credit time.Duration
}

// start begins a stretch of work.
func (c *yielder) start(h host.Host) { c.host, c.since = h, h.Now() }

func (c *yielder) giveWay() {
	now := c.host.Now()
	worked := now.Sub(c.since)
	if worked < yieldStep {
		return
	}
	if c.since, c.credit = now, min(c.credit+yieldRatio*worked, maxYieldCredit); c.credit > 0 {
		c.host.Sleep(0)
		c.since = c.host.Now()
		c.credit -= c.since.Sub(now)
	}
}
