package partition

import (
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Usage is what an active holds and has done.
type Usage struct {
	Keys, Expiring int
	Bytes          int64
	NextDeadline   int64  // no key is due before it; 0 if none has a deadline
	Commands       uint32 // a count that wraps around, and starts again if the keys are replaced
	Lent           bool   // a script or a long command has the keys, so Commands is not known
	Seq            record.Seq
}

// Usage describes the copy, if it is active.
func (c *Copy) Usage() (u Usage, leads bool) {
	c.lock()
	defer c.unlock()
	if c.lead == nil {
		return u, false
	}
	s := c.lookAtKeys()
	u = Usage{Keys: s.Keys, Expiring: s.Expiring, Bytes: s.Bytes, NextDeadline: s.NextDeadline, Seq: c.log.Last.Seq, Lent: c.keys.Lent()}
	if c.keys.Store != nil && !u.Lent {
		u.Commands = c.keys.Store.Commands()
	}
	return u, true
}

// KeyCount is how many keys a copy has at a point of its history.
type KeyCount struct {
	Keys, Expiring int
	Epoch          record.Epoch // 0 unless the copy is active
	Seq            record.Seq
}

// CountKeys fails unless the copy is a member of the set, and has applied what it knows to apply.
func (c *Copy) CountKeys() (n KeyCount, ok bool) {
	c.lock()
	defer c.unlock()
	switch {
	case c.lead != nil:
		n, ok = KeyCount{Epoch: c.seal, Seq: c.log.Last.Seq}, c.keys.Applied() == c.log.Last.Index
	case c.role == replica:
		n, ok = KeyCount{Seq: c.log.SavedPoint().Seq}, c.keys.Applied() == c.log.Saved
	}
	if !ok || c.keys.OwesUndo() {
		return n, false
	}
	s := c.lookAtKeys()
	n.Keys, n.Expiring = s.Keys, s.Expiring
	return n, true
}

// Inspect lets look read the keys, unless a long command has them. It holds the lock meanwhile, so look must be short.
func (c *Copy) Inspect(look func(*store.Store)) (looked bool) {
	c.lock()
	defer c.unlock()
	if looked = c.lead != nil && c.keys.Store != nil && !c.keys.Lent(); looked {
		look(c.keys.Store)
	}
	return looked
}

// Partition is the one that t has begun on.
func (t *Txn) Partition() record.PartitionID { return t.copy.id }
