package partition

// This file tells the fate of numbered writes without the keys, so that a long command leaves none in doubt.

import (
	"slices"

	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/tables"
	"example.com/baton/internal/storage/record"
)

// Repeat returns the reply of a write that TakeTurn would find Repeated. It may be given once g opens.
func (c *Copy) Repeat(n *Numbered, r *Request, g *Gate) (reply string, repeated bool) {
	c.lock()
	defer c.unlock()
	replies, kept := c.tables.IDs.RepliesFrom(n)
	if !kept || n.Number-n.Floor >= uint64(len(replies)) || n.Harmless || c.admission(r).Outcome != Go {
		return "", false
	}
	return c.repeat(n, &replies[n.Number-n.Floor], g), true
}

// Skip uses up the numbers from a write's floor to its own, unless any has run, and undoes one that is running. It
// reports whether all of them are skipped, which may be told once g opens. With a floor of 0 it uses up those that are
// left, whatever became of the others.
func (c *Copy) Skip(n *Numbered, r *Request, g *Gate) (skipped bool, v Verdict) {
	c.lock()
	defer c.unlock()
	if v = c.admission(r); v.Outcome != Go {
		return false, v
	}
	ids, theRest := &c.tables.IDs, n.Floor == 0
	if theRest {
		n = &Numbered{User: n.User, ID: n.ID, Number: n.Number, Floor: ids.LowestFloor(n)}
	}
	replies, kept := ids.RepliesFrom(n)
	skipped = kept && n.Number-n.Floor < record.Window && (theRest || !slices.ContainsFunc(replies, func(r tables.Reply) bool { return r.Text != "" }))
	if skipped && ids.Next(n.ID) <= n.Number {
		if v = c.roomToLog(admit.Delete, &Request{Now: r.Now}); v.Outcome != Go && !v.DiskFull {
			return false, v
		}
		skipped = !v.DiskFull
	}
	for skipped && ids.Next(n.ID) <= n.Number {
		if t := c.longCommand; t != nil && t.detachedAs == (writeName{n.ID, ids.Next(n.ID)}) {
			t.skipped = true
			c.cancelLongCommand()
		}
		c.writeOutcome(record.Outcome{Step: record.Skipped, ID: n.ID, Number: ids.Next(n.ID), Floor: n.Floor}, c.timeMs(r.NowMs, r.Now))
	}
	*g = c.readGate(c.log.Last.Index)
	return skipped, Verdict{}
}
