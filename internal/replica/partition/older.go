package partition

// A copy's part in getting the history that it lacks. files/older.go says how that goes.

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/storage/record"
)

func (c *Copy) lacksHistory() bool { return c.files.LacksHistory(&c.log) }

func (c *Copy) trimPoint() record.Point { return c.files.TrimPoint(&c.log, false) }

// noteNeed tells the search which name it is for, if any.
func (c *Copy) noteNeed(now host.Instant) {
	var need files.Need
	for r := range c.tables.Names.Named {
		if !r.Reset && c.files.Lacks(&c.log, r.Seq) && c.formatLevel() >= format.Level5 {
			need = files.Need{Named: true, After: max(need.After, r.Seq)}
		}
	}
	if moved := c.files.SetNeed(need, now); moved {
		c.historyMoved()
	}
}

// successor returns the member to which the active should hand over, if any. One that holds the history which a name
// needs comes first, if this copy has no room for that.
func (c *Copy) successor(m *partmap.Map) (_ partmap.Member, holds, ok bool) {
	for _, member := range c.lead.entry.Set {
		if slices.Contains(c.files.Holders(), member.Node) && m.MaySucceed(member) {
			return member, true, true
		}
	}
	to, ok := m.Successor(c.id)
	return to, false, ok
}

// holdOlder looks after the changes that a name needs, and that this copy does not have.
//
// Each copy trims by itself, so a name may start, on the active, before what this one has trimmed. Once a commit shows
// that, the copy forgets that it trimmed, and so fetches what the others have. And while a node that may have those changes is
// silent, they do not count as gone, however long that lasts. The search ends all the same, so that it holds up no move.
func (c *Copy) holdOlder(m *partmap.Map) {
	needed := false
	for r := range c.tables.Names.Named {
		if c.owes(&r) {
			lacked := c.files.Want(&c.log, r.Seq)
			needed = needed || lacked
		}
	}
	lacks := c.files.MaySearch(&c.log) && c.files.Bounds().Gone.Index < c.log.PiecesStart().Index
	if moved := c.files.SetNeeded(needed, lacks, c.sources(m)); moved {
		c.historyMoved()
	}
}

// owes reports whether the changes after a name's position are worth any wait.
func (c *Copy) owes(r *record.Consumer) bool {
	if r.Reset || r.Seq < max(c.oldestBranchSeq(), c.files.Bounds().Gone.Seq) {
		return false
	}
	// A name with Resync has said that a snapshot will do.
	return c.env.HoldHistory || !r.Filter.Resync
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

func (c *Copy) oldestBranchSeq() record.Seq {
	if len(c.log.Branches) == 0 {
		return c.log.Last.Seq
	}
	return c.log.Branches[0].Seq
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
