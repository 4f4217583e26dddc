package partition

// An active that is short of copies without some fills, or will be after a drain, tells the controller when none of
// them advances (controller/stuck.go).
//
// Advances are counted for each pair of nodes, since a fill may wait in line behind others that are needed as much
// or more. What a failed fill sends a second time does not count.

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// Supplied is how far a fill has come.
type Supplied struct {
	Blocks int // of a snapshot
	Index  record.Index
}

// fillNeed is what a partition needs its fills for.
type fillNeed uint8

const (
	toSave fillNeed = iota
	toHeal
	needs
)

// fillPatience is for how long they may stand still.
var fillPatience = [needs]time.Duration{toSave: stallTime, toHeal: 5 * time.Second}

// fillWait is a lead's wait for fills. It is zero while there is none.
type fillWait struct {
	need     fillNeed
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
	if w := &f.lead.fillWait; w.since != 0 {
		f.outlet.fillAdvances[w.need].Add(1)
	}
}

// awaitedFills returns the copies that are being filled, if the partition is short without them.
func (l *lead) awaitedFills(m *partmap.Map) (fills []*Follower, need fillNeed) {
	if l.opened() && !slices.ContainsFunc(l.required, func(f *Follower) bool { return f.state == filling || !m.Live(f.Member) }) {
		need = toHeal
	}
	if need == toHeal && (len(l.followers) == len(l.required) || !m.LacksCopies(l.entry)) || !l.outwaited || l.proposal != nil {
		return nil, need
	}
	for _, f := range l.followers {
		n := m.Node(f.Node)
		if n == nil || n.Down || need == toHeal && (f.inSet || f.state == live) {
			continue
		}
		if !f.inSet || f.Boot != n.Boot || f.state == filling {
			fills = append(fills, f)
		}
	}
	return fills, need
}

func (c *Copy) findStuckFills(t *Tick, d *Duties) {
	fills, need := c.lead.awaitedFills(t.Map)
	w, advances := &c.lead.fillWait, uint64(0)
	for _, f := range fills {
		for other := range need + 1 {
			advances += f.outlet.fillAdvances[other].Load()
		}
	}
	switch {
	case len(fills) == 0:
		*w = fillWait{}
	case w.since == 0 || need != w.need || advances != w.advances:
		*w = fillWait{need, advances, t.Now}
	case t.Now.Sub(w.since) >= fillPatience[need]+t.Slack:
		for _, f := range fills {
			d.StuckFills = append(d.StuckFills, partmap.Stall{Partition: c.id, Epoch: c.seal, Node: f.Node})
		}
	}
}
