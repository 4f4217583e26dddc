package partition

// A copy's part in getting the history that it lacks. files/older.go says how that goes.

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/storage/record"
)

func (c *Copy) lacksHistory() bool { return c.files.LacksHistory(&c.log) }

func (c *Copy) trimPoint() record.Point { return c.files.TrimPoint(&c.log, false) }

// successor returns the member to which the active should hand over, if any. One that holds the history which a name
// needs comes first, if this copy has no room for that.
func (c *Copy) successor(m *partmap.Map) (_ partmap.Member, holds, ok bool) {
	for _, member := range c.lead.entry.Set {
		if slices.Contains(c.files.Holders(), member.Node) && m.MaySucceed(member) {
			return member, true, true
		}
	}
	to, ok := m.Successor(c.id)
	if self := m.Node(c.env.Self.Node); self != nil && self.Drained && (!ok || !c.hasHistory(to)) {
		// A stand-in shows that some planned node will not be ready for long, and the drain must not wait for that.
		stays := func(member partmap.Member) bool {
			return m.MaySucceed(member) && !m.Node(member.Node).Drained && c.hasHistory(member)
		}
		standsIn := func(member partmap.Member) bool { return stays(member) && !slices.Contains(m.Plan[c.id], member.Node) }
		if set := c.lead.entry.Set; slices.ContainsFunc(set, standsIn) {
			return set[slices.IndexFunc(set, stays)], false, true
		}
	}
	return to, false, ok
}

func (c *Copy) hasHistory(member partmap.Member) bool {
	f := c.followerAt(member.Node, c.seal)
	return f != nil && f.history == complete
}

// Bounds returns the copy's bounds, and whether there are any to store.
func (c *Copy) Bounds() (_ files.Bounds, store bool) {
	c.lock()
	defer c.unlock()
	return c.files.Bounds(), c.files.StoresBounds()
}

// LoadBounds follows Load.
func (c *Copy) LoadBounds(b files.Bounds) {
	c.lock()
	defer c.unlock()
	c.files.LoadBounds(&c.log, b)
}

// LacksHistory reports whether the copy is still after older history.
func (c *Copy) LacksHistory() bool {
	c.lock()
	defer c.unlock()
	return c.lacksHistory()
}

// Mending reports whether damaged history is still to be replaced or given up.
func (c *Copy) Mending() bool {
	c.lock()
	defer c.unlock()
	return c.files.Mending(&c.log)
}

// historyMoved lets the streams that wait for older history look again.
func (c *Copy) historyMoved() {
	for _, s := range c.streams {
		s.list()
	}
	c.files.HistoryMoved(&c.log)
}

// awaitsHistoryOf reports whether the active should put off admitting a copy until that has the older history. It does
// so in a planned move, since the copies that hold the history may leave at any time after. A partition that is short
// of copies cannot wait.
func (c *Copy) awaitsHistoryOf(f *Follower, m *partmap.Map) bool {
	set := c.lead.entry.Set
	whole := len(set) >= m.Copies && !slices.ContainsFunc(set, func(member partmap.Member) bool { return !m.Live(member) })
	return f.history == lacking && c.refillsNewCopies() && whole && c.serving() && slices.Contains(m.Plan[c.id], f.Node)
}

// reach returns the record that a stream reads next, or 0 if the stream must wait for older history or that is gone.
// next is 0 for a stream that has not found its first record yet.
func (s *Stream) reach(next record.Index) (_ record.Index, gone bool) {
	c := s.copy
	if next > c.log.Base.Index { // in memory, and the trim point is cold
		return next, false
	}
	trimmed := c.files.TrimPoint(&c.log, s.patient)
	// Records that the stream was only going to skip are not missed.
	if next == 0 || s.sought && next <= trimmed.Index && s.from >= trimmed.Seq {
		return c.log.Locate(s.from), s.from < trimmed.Seq
	}
	if next <= c.log.Floor().Index {
		return 0, next <= trimmed.Index
	}
	return next, false
}
