package partition

// A node takes part in its cluster while it loads. A copy that is still to be loaded follows the map and seals, but its
// keys are lent to a swap, so it says nothing of its log to an active or a recovery. Its files are read into another
// Copy, which no other thread knows, and it then takes that one's contents.
//
// The other copies fill the journal meanwhile, so checkpoints must go on. They carry the unloaded copies' journal entries
// into a segment as they are, and a later boot replays them from there in the same order.

import (
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/keys"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// unloaded is where the journal entries of a copy that is still to be loaded are.
type unloaded struct {
	journalled []frame.Entry
	carried    []history.Piece
}

// AwaitLoad keeps a new copy out of everything until Adopt. It has these entries in the journal.
func (c *Copy) AwaitLoad(entries []frame.Entry) {
	c.lock()
	defer c.unlock()
	c.lendKeys(keys.Swap)
	c.unloaded.Store(&unloaded{journalled: slices.Clone(entries)})
}

// Loading reports that the copy is still to be loaded.
func (c *Copy) Loading() bool { return c.unloaded.Load() != nil }

// Missed reports that the partition's set still names this node, so that it may be waiting for this copy.
func (c *Copy) Missed() bool {
	c.lock()
	defer c.unlock()
	return c.entry.Names(c.env.Self.Node)
}

// Adopt gives the copy the contents of one that has been loaded aside.
func (c *Copy) Adopt(loaded *Copy, now host.Instant) {
	c.lock()
	defer c.unlock()
	c.log, c.tables, c.files, c.care = loaded.log, loaded.tables, loaded.files, loaded.care
	c.keys.Adopt(&c.log, &loaded.keys)
	c.sizes = keys.Sizes{Stale: true}
	c.takeCarried(c.unloaded.Load().carried)
	if loaded.seal == c.seal && c.lead != nil { // the log has a branch of this epoch already, from a forgotten line of maps
		c.seal--
	}
	if loaded.seal > c.seal {
		c.becomeInactive(dead, loaded.seal, now)
	}
	c.joined, c.loadedBranch = max(c.joined, loaded.joined), loaded.loadedBranch
	c.endSwap()
	c.unloaded.Store(nil)
}

// StartCarry appends the journal's entries for a copy that is still to be loaded, unless they have been carried.
func (c *Copy) StartCarry(drafts []history.Draft) []history.Draft {
	c.lock()
	var entries []frame.Entry
	if u := c.unloaded.Load(); u != nil {
		entries = u.journalled
	}
	c.unlock()
	for i := range entries {
		drafts = appendEntry(drafts, &entries[i])
	}
	return drafts
}

// appendEntry adds an entry's records to the last draft as far as they continue it, and otherwise to new ones.
func appendEntry(drafts []history.Draft, e *frame.Entry) []history.Draft {
	i, branch := e.First, e.Previous
	for r := range e.Run.All() {
		previous := branch
		if r.Kind() == record.KindBranch {
			branch = r.Branch(i).ID
		}
		continues := func(d *history.Draft) bool {
			return d.Partition == e.Partition && d.Generation == e.Generation && d.Branch == branch && d.Last+1 == i &&
				int(d.Bytes)+len(r) <= history.PieceBytes
		}
		if len(drafts) == 0 || !continues(&drafts[len(drafts)-1]) {
			var d history.Draft
			d.Partition, d.Generation, d.First, d.Seq, d.Branch, d.Previous = e.Partition, e.Generation, i, log.SeqBefore(r), branch, previous
			drafts = append(drafts, d)
		}
		d := &drafts[len(drafts)-1]
		d.Add(record.Run(r), i)
		d.Saved = max(d.Saved, e.Saved)
		i++
	}
	return drafts
}

// FinishCarry takes the pieces of a durable segment for the drafts that StartCarry gave.
func (c *Copy) FinishCarry(pieces []history.Piece) {
	c.lock()
	defer c.unlock()
	if u := c.unloaded.Load(); u != nil {
		u.journalled, u.carried = nil, pieces
		return
	}
	c.takeCarried(pieces)
}

func (c *Copy) takeCarried(pieces []history.Piece) {
	for _, p := range pieces {
		if p.Generation == c.files.Base.Generation {
			c.log.Attach(p)
		}
	}
}
