package partition

import (
	"time"

	"example.com/baton/internal/cluster/partmap"
)

// awaitsListenersAt reports that a follower's node has yet to be told who subscribes here. It could become active as soon
// as it is a member, and must then count them. No request may wait for this, so an active that cannot serve, or is about
// to stop, does without.
func (c *Copy) awaitsListenersAt(f *Follower, m *partmap.Map) bool {
	node := m.Node(f.Node)
	if c.env.Untold == nil || node == nil || !c.serving() || m.Node(c.env.Self.Node).Stopping {
		return false
	}
	return c.env.Untold(m, c.id, node.Addr, c.lead.began)
}

func (d *Duties) awaitListeners(t *Tick) {
	const lookAgainTime = 10 * time.Millisecond
	d.Listening, d.Again = d.Listening+1, min(d.Again, t.Now.Add(lookAgainTime))
}
