package partition

// An active that cannot save without some fills tells the controller when none of them advances (controller/stuck.go).
//
// Advances are counted for each pair of nodes, since a fill may wait in line behind others. What a failed fill sends a
// second time does not count.

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// Supplied is how far a fill has come.
type Supplied struct {
	Blocks int // of a snapshot
	Index  record.Index
}

// fillWait is a lead's wait for fills. It is zero while there is none.
type fillWait struct {
	advances uint64       // the sum over their nodes
	since    host.Instant // when that last changed
}

// NoteSupplied is called for each step of a fill that has been sent to a node.
func (c *Copy) NoteSupplied(to partmap.NodeID, s Supplied) {
	c.lock()
	defer c.unlock()
	if f := c.followerAt(to, c.seal); f != nil && (s.Blocks > f.supplied.Blocks || s.Index > f.supplied.Index) {
		f.supplied = Supplied{max(s.Blocks, f.supplied.Blocks), max(s.Index, f.supplied.Index)}
		f.noteAdvance()
	}
}

func (f *Follower) noteAdvance() {
	if f.lead.fillWait.since != 0 {
		f.outlet.fillAdvances.Add(1)
	}
}

// awaitedFills returns the copies that are being filled, if no write can be saved meanwhile.
func (l *lead) awaitedFills(m *partmap.Map) (fills []*Follower) {
	saves := l.opened() && !slices.ContainsFunc(l.required, func(f *Follower) bool { return f.state == filling || !m.Live(f.Member) })
	if saves || !l.outwaited || l.proposal != nil {
		return nil
	}
	for _, f := range l.followers {
		if n := m.Node(f.Node); n != nil && !n.Down && (!f.inSet || f.Boot != n.Boot || f.state == filling) {
			fills = append(fills, f)
		}
	}
	return fills
}

func (c *Copy) findStuckFills(t *Tick, d *Duties) {
	fills, w, advances := c.lead.awaitedFills(t.Map), &c.lead.fillWait, uint64(0)
	for _, f := range fills {
		advances += f.outlet.fillAdvances.Load()
	}
	switch {
	case len(fills) == 0:
		*w = fillWait{}
	case w.since == 0 || advances != w.advances:
		*w = fillWait{advances, t.Now}
	case t.Now.Sub(w.since) >= stallTime+t.Slack:
		for _, f := range fills {
			d.StuckFills = append(d.StuckFills, partmap.Stall{Partition: c.id, Epoch: c.seal, Node: f.Node})
		}
	}
}
