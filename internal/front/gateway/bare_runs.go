package gateway

// A client's bare writes cross one after another, so its input piles up meanwhile. Some clients give a whole pipeline one
// timeout, and then send it again. So after a while the rest are spread, until the input runs out.
//
// A connection that many callers share would then stall and catch up by turns. A crowd of those looks like an overload
// (overload.go). So in such a rush their backlog is excused, and they go on spreading after they have caught up.

import "example.com/baton/internal/platform/host"

// rushTimeouts is how long a rush lasts.
const rushTimeouts = 4

// rush is a worker's part in that.
type rush struct {
	overruns     meter
	since, until host.Instant
}

// bareRun is the bare writes of a client's pipeline.
type bareRun struct {
	since      host.Instant // the first, or 0
	overran    bool
	caughtUpAt host.Instant // when the last run that overran ended, or 0
}

// hasNoTimeToCross is asked for a bare write.
func (c *client) hasNoTimeToCross() bool {
	if c.bare != nil {
		return c.bare.state == missed
	}
	rush := &c.worker.turns.rush
	return c.overruns() || c.worker.now < rush.until && c.bareRun.caughtUpAt > max(rush.since, 0)
}

func (c *client) overruns() bool {
	return c.bareRun.since != 0 && c.worker.now.Sub(c.bareRun.since) >= c.worker.patience()
}

func (c *client) noteSpreadWrite() {
	w, rush := c.worker, &c.worker.turns.rush
	if c.bareRun.overran || !c.overruns() || c.bare != nil {
		return
	}
	c.bareRun.overran = true
	if rush.overruns.add(1, w.now, 2*w.patience()) >= w.crowd() && w.now >= rush.until && w.cfg.RefuseAfter > 0 {
		rush.since, rush.until = w.now.Add(-2*w.patience()), w.now.Add(rushTimeouts*w.cfg.Timeout)
		w.excuse(w.patience())
	}
}

// endBareRun is called when not even a part of a command is left in the input.
func (c *client) endBareRun() {
	if c.bareRun.overran {
		c.bareRun.caughtUpAt = c.worker.now
	}
	c.bareRun.since, c.bareRun.overran = 0, false
}
