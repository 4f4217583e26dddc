package partition

// The old values that a snapshot keeps count against the node's memory, but must not cause a write to be refused.
// So a snapshot that could take much of the room hurries: it rests no more, and gives those values out first. If writes
// outrun it even then, they wait, and so go at the pace of its disk. A replica has its active hold them back (backlog.go).
//
// The bounds are shares of the room that is left, so however many snapshots are open, some is always left.

import (
	"cmp"
	"time"

	"example.com/baton/internal/storage/store"
)

// holdPatience is how long writes wait for a snapshot that frees too little, as when its old values are at the far end of
// a list. To be refused at the limit is then better than to be left in doubt.
const holdPatience = 300 * time.Millisecond

// leastPinnedBytes is what a snapshot may keep even on a full node, so that deletes do not wait for it one by one.
const leastPinnedBytes = 2 << 20

// weighSnapshot follows whatever may have changed what an open snapshot keeps.
func (c *Copy) weighSnapshot() {
	s := c.care.snapshotting
	if s == nil || c.keys.Lent() || s.keys == nil {
		return
	}
	most, grown := s.keys.Pinned()
	room := c.env.Arena.Room()
	if l := c.lead; l != nil && l.limit != 0 && l.cache == nil { // a cache's limit leaves old values out
		room = min(room, l.limit-c.keys.Store.Bytes())
	}
	hurried, heavy := most > max(room/4, leastPinnedBytes/2), grown > max(2*room, leastPinnedBytes)
	s.hurried.Store(hurried)
	s.keys.Hurry(hurried)
	switch {
	case heavy && s.revocable:
		c.revokeFresh()
	case heavy && c.lead == nil && c.role != replica: // no write waits for this copy
		c.spoilSnapshot()
	default:
		holds := s.mayHold(heavy) || heavy && store.FarPastLimit(room) // where only writes that cannot be refused still run
		if s.holdsWrites.Swap(holds) != holds && c.follow != nil {
			c.follow.tellBacklog()
		}
	}
}

// mayHold reports that the snapshot is heavy, and has not been so for long.
func (s *Snapshotting) mayHold(heavy bool) bool {
	if !heavy {
		s.heavySince = 0
		return false
	}
	now := s.copy.env.Host.Now()
	s.heavySince = cmp.Or(s.heavySince, now)
	return now.Sub(s.heavySince) < holdPatience
}

// outrunsSnapshot reports that writes must wait for the copy's snapshot.
func (c *Copy) outrunsSnapshot() bool {
	if c.care.snapshotting == nil {
		return false
	}
	c.weighSnapshot()
	return c.snapshotHoldsWrites()
}

func (c *Copy) snapshotHoldsWrites() bool {
	return c.care.snapshotting != nil && c.care.snapshotting.HoldsWrites()
}

// Hurried reports that the snapshot should take no rest.
func (s *Snapshotting) Hurried() bool { return s.hurried.Load() }

// HoldsWrites reports that writes are waiting for it.
func (s *Snapshotting) HoldsWrites() bool { return s.holdsWrites.Load() }
