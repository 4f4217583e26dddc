package client

import "example.com/baton/internal/front/gateway/tracking"

// REDIRECT has one connection's invalidations sent on another of the same gateway. The two cannot change gateways together,
// so a handover or a crash closes both, which tells the client to empty its cache.

// findTarget returns nil for the id 0. A user finds only its own connections.
func (c *client) findTarget(id uint64) (target *client, found bool) {
	if id == 0 {
		return nil, true
	}
	target = c.worker.Hall.Roster.Find(id)
	return target, target != nil && target.state.Labels().User == c.state.Labels().User
}

func (t *tracker) redirect(target *client) {
	if t.target, t.parted = target, false; target != nil {
		target.worker.Do(target.becomeTarget)
	}
}

func (c *client) becomeTarget() {
	if c.Closed() || c.Socket == nil || c.isTarget() {
		return
	}
	t := c.needTracker()
	if t.relayed = tracking.NewReader(t, nil); c.trailing.trail.Whole() {
		c.logDoubt()
	}
}

func (c *client) isTarget() bool { return c.tracker != nil && c.tracker.relayed != nil }

// redirects reports whether the client is at either end.
func (c *client) redirects() bool {
	return c.tracker != nil && (c.tracker.relayed != nil || c.tracker.target != nil)
}

// relay passes an invalidation to the target, or tells the client that that has gone. A target that no longer has the
// client's user may not know the keys, so it gets a null, and counts as gone from then on.
func (t *tracker) relay(keys tracking.Invalidation) {
	c, target := t.client, t.target
	switch {
	case !t.parted && c.worker.Hall.Roster.Find(target.state.ID) == target:
		user := c.state.Labels().User
		t.parted = target.state.Labels().User != user
		target.worker.Do(func() {
			if target.state.Labels().User != user {
				keys = nil
			}
			if target.isTarget() && target.account != nil && !target.Closing() {
				target.tracker.relayed.Relay(keys)
			}
		})
	case c.out.Resp3() && !c.Closed():
		c.out.Push(2)
		c.out.BulkString("tracking-redir-broken")
		c.out.Int(int64(target.state.ID))
	}
}
