package partition

import (
	"cmp"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// A failure ends the streams of every epoch that it changes. Hundreds would reopen just as the requests that it held up
// come back, on the same workers, and each open leads to more work than a command. Clients wait for those requests, and
// consumers lose nothing by coming later, so the requests go first. They need the time that the epochs take to open, and
// more the longer their backlog has grown. See journal/halving-the-wait.md.
const (
	leastReopenDelay, mostReopenDelay = 10 * time.Millisecond, 35 * time.Millisecond
	// manyEpochs is how many a node must open at once for their streams to be in the way.
	manyEpochs = 32
)

// putOffStreams comes before the copies are told the map.
func (t *Table) putOffStreams(m *partmap.Map, changed []record.PartitionID, now host.Instant) {
	led, heldSince := 0, now
	for _, p := range changed {
		next := m.Entries[p]
		if next.Active != t.env.Self || next.Cause != partmap.Failover && next.Cause != partmap.Shrink {
			continue
		}
		led++
		if c := t.slots[p].Load(); c != nil && next.Cause == partmap.Shrink {
			heldSince = min(heldSince, c.heldSince())
		}
	}
	if led >= manyEpochs {
		t.env.reopenAt.Store(int64(now.Add(min(leastReopenDelay+now.Sub(heldSince)/2, mostReopenDelay))))
	}
}

// heldSince is when an active began to wait in vain for a member, or Never.
func (c *Copy) heldSince() host.Instant {
	c.lock()
	defer c.unlock()
	if c.lead == nil {
		return host.Never
	}
	since := c.lead.unansweredSince()
	for _, f := range c.lead.required {
		since = min(since, cmp.Or(f.outlet.WaitingSince(), host.Never))
	}
	return since
}

// awaitReopening is the verdict on a consumer's request to an active that serves.
func (e *Env) awaitReopening(now host.Instant) Verdict {
	if at := host.Instant(e.reopenAt.Load()); now < at {
		return Verdict{Outcome: Wait, Until: at}
	}
	return Verdict{}
}
