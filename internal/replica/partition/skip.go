package partition

// This file tells the fate of numbered writes without the keys, so that a long command leaves none in doubt.

import (
	"slices"

	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/record"
)

// keeping returns a write's id, if that has all its replies from the floor on.
func (rs *requests) keeping(n *Numbered) *requester {
	q := rs.find(n.ID)
	if q == nil || q.expired != 0 || q.user != n.User || n.Floor < q.first || n.Floor > min(q.next(), n.Number) {
		return nil
	}
	return q
}

// Repeat returns the reply of a write that TakeTurn would find Repeated. It may be given once g opens.
func (c *Copy) Repeat(n *Numbered, r *Request, g *Gate) (reply string, repeated bool) {
	c.lock()
	defer c.unlock()
	q := c.requests.keeping(n)
	if q == nil || n.Number >= q.next() || n.Harmless || c.admission(r).Outcome != Go {
		return "", false
	}
	return c.repeat(n, q.replies[n.Number-q.first], g), true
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
	theRest := n.Floor == 0
	if q := c.requests.find(n.ID); theRest && q != nil { // under the lowest floor that it can have, so no reply is lost
		n = &Numbered{User: n.User, ID: n.ID, Number: n.Number, Floor: max(q.first+record.Window, n.Number+1) - record.Window}
	}
	q := c.requests.keeping(n)
	skipped = q != nil && n.Number-n.Floor < record.Window &&
		(theRest || !slices.ContainsFunc(q.replies[n.Floor-q.first:], func(r reply) bool { return r.text != "" }))
	if skipped && q.next() <= n.Number {
		if v = c.roomToLog(admit.Delete, &Request{Now: r.Now}); v.Outcome != Go && !v.DiskFull {
			return false, v
		}
		skipped = !v.DiskFull
	}
	for skipped && q.next() <= n.Number {
		if t := c.longCommand; t != nil && t.detachedAs == (writeName{n.ID, q.next()}) {
			t.skipped = true
			c.cancelLongCommand()
		}
		c.writeOutcome(record.Outcome{Step: record.Skipped, ID: n.ID, Number: q.next(), Floor: n.Floor}, c.timeMs(r.NowMs, r.Now))
	}
	*g = c.readGate(c.log.Last.Index)
	return skipped, Verdict{}
}
