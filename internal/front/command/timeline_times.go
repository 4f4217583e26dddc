package command

// A stamp is the time at which a consumer was seen, or an entry delivered. Commands make and read stamps only through
// these functions, so that a transaction across partitions can move them (tried.go).

import "example.com/baton/internal/storage/timeline"

// stamp returns the present, as a stamp for a key.
func (c *Call) stamp(key []byte) int64 {
	c.Lifetimes.add(key, c.Tx.Now())
	return c.Tx.Now()
}

// greet always writes in a trial, whose present is yet to come.
func (c *Call) greet(edit timeline.Edit, key, group, name []byte, groupMoves bool) {
	greet(edit, group, name, c.stamp(key), groupMoves || c.Lifetimes != nil)
}

// isIdle reports whether a stamp of the command's first key is so old.
func (c *Call) isIdle(stamp, leastMs int64) bool {
	idleMs := max(c.Tx.Now()-stamp, 0)
	if idleMs < leastMs {
		c.Lifetimes.holdsFor(c.Args[1], leastMs-idleMs)
	}
	return idleMs >= leastMs
}

// dateOf turns a key's stamp into a time of day, for a reply.
func (c *Call) dateOf(key []byte, stamp int64) int64 {
	if stamp <= 0 {
		return stamp
	}
	c.Lifetimes.show(key, stamp)
	return shift(stamp, c.Tx.AheadMs(key)-c.skewMs())
}
