package agent

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/platform/host"
)

// troubles lists the nodes that this node's map shows as down or slow, and since when it has. A new controller cannot
// know that, and would otherwise start their grace period again.
type troubles []trouble

type trouble struct {
	node  partmap.NodeID
	down  bool
	since host.Instant
	grace time.Duration
}

// in returns the troubles in a newer map.
func (all troubles) in(m *partmap.Map, rebuildAfter time.Duration, now host.Instant) (next troubles) {
	lostZones := m.LostZones()
	for _, n := range m.Nodes {
		for len(all) > 0 && all[0].node < n.ID {
			all = all[1:]
		}
		switch grace := controller.Grace(n, lostZones, rebuildAfter); {
		case n.Away || !n.Down && n.Slow == admin.KeepsUp:
		case len(all) > 0 && all[0].node == n.ID && all[0].down == n.Down:
			next = append(next, trouble{n.ID, n.Down, all[0].since, grace})
		default:
			next = append(next, trouble{n.ID, n.Down, now, grace})
		}
	}
	return next
}

// overdue lists the nodes whose trouble has outlasted the grace period.
func (all troubles) overdue(now host.Instant) (ids []partmap.NodeID) {
	for _, t := range all {
		if now.Sub(t.since) >= t.grace {
			ids = append(ids, t.node)
		}
	}
	return ids
}

// downSince says since when a node has been down, or is 0.
func (all troubles) downSince(id partmap.NodeID) host.Instant {
	for _, t := range all {
		if t.node == id && t.down {
			return t.since
		}
	}
	return 0
}

// lapses is how long a peer that is up has been out of this node's reach, or has kept failing and coming back. No map
// shows that, so a new controller learns it only from reports.
type lapses struct {
	cutSince           host.Instant // 0 unless it is accused
	flapsSince, backAt host.Instant // its first and last returns that were close together
}

func (l *lapses) noteReturn(failedAt, now host.Instant, t *timing.Config) {
	if l.backAt == 0 || failedAt.Sub(l.backAt) >= t.Probation {
		l.flapsSince = now
	}
	l.backAt = now
}

// unreliable lists the peers whose lapses have outlasted the grace period.
func (a *Agent) unreliable(accused []partmap.Member, now host.Instant) (ids []partmap.NodeID) {
	for _, p := range a.order {
		if p.cutSince = cmp.Or(p.cutSince, now); !slices.ContainsFunc(accused, func(m partmap.Member) bool { return m.Node == p.id }) {
			p.cutSince = 0
		}
		cut := p.cutSince != 0 && now.Sub(p.cutSince) >= a.Timing.RebuildAfter
		if cut || p.backAt.Sub(p.flapsSince) >= a.Timing.RebuildAfter && now.Sub(p.backAt) < a.Timing.Probation {
			ids = append(ids, p.id)
		}
	}
	return ids
}
