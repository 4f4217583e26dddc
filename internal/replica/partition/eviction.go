package partition

// The active of a database that evicts keeps it under a ceiling: its own limit, or less if one of its nodes is short of
// memory. Evictions are records of their own, as expiries are. A write that finds the database over its ceiling logs
// some first, and the node's expirers log the rest.

import (
	"math"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/storage/record"
)

const (
	// ceilingTime is how long evictions are given to show in the room that replicas report, before that is believed again.
	ceilingTime = 100 * time.Millisecond
	// mostBatchBytes is how far below the ceiling evictions go, so that few writes need any.
	mostBatchBytes = 64 << 10
)

// cache is an active's state, if its database evicts.
type cache struct {
	policy eviction.Policy
	spare  int64 // the last spareRoom
	// spareIsNew says that the ceiling has yet to follow it, since a long command had the keys.
	spareIsNew bool
	spareAt    host.Instant

	nodesCeiling int64
	asked        int64 // see KeepCacheTo; or 0
	ceiling      int64
	// bar is what a write evicts down to. It follows a ceiling that has fallen only as fast as the keys do, so
	// that a write pays for what writes have added, and no more.
	bar int64

	leaving      []displaced // oldest first
	leavingBytes int64
	counted      record.Index // the last record that leaving has taken in
	txn          Txn
}

// displaced is the memory that will be free once a record's undo is: what it has evicted, replaced or deleted.
type displaced struct {
	index record.Index
	bytes int64
}

func (k *cache) noteLeaving(through record.Index, bytes int64) {
	if bytes > 0 {
		k.leaving, k.leavingBytes, k.counted = append(k.leaving, displaced{through, bytes}), k.leavingBytes+bytes, through
	}
}

// noteCache follows the database's policy and its nodes' room.
func (c *Copy) noteCache(t *Tick) {
	l, policy := c.lead, t.Map.Database(t.Map.DatabaseOf(c.id)).Evicts
	if policy == eviction.None {
		if l.cache = nil; c.keysAtHand() {
			c.keys.Store.SetEviction(policy, 0)
		}
		return
	}
	if l.cache == nil {
		l.cache = &cache{bar: math.MaxInt64}
	}
	k := l.cache
	if k.asked = 0; t.Now < c.askedSize.until {
		k.asked = c.askedSize.bytes
	}
	if k.policy = policy; k.spareAt == 0 || t.Now.Sub(k.spareAt) >= ceilingTime {
		k.spare, k.spareIsNew, k.spareAt = c.spareRoom(t), true, t.Now
	}
}

// askedSize outlasts an epoch, since the fill that it is for begins one.
type askedSize struct {
	bytes int64
	until host.Instant
}

// KeepCacheTo lowers a cache's ceiling for a while, for the sake of a node that is to get a copy.
func (c *Copy) KeepCacheTo(bytes int64, until host.Instant) {
	c.lock()
	defer c.unlock()
	c.askedSize = askedSize{bytes, until}
}

func (c *Copy) keysAtHand() bool { return c.keys.Store != nil && !c.keys.Lent() }

func (c *Copy) mayNeedEvictions() bool { return c.serving() && (!c.keysAtHand() || c.isOverCeiling()) }

// updateCache brings the store and the ceiling up to date with the last tick. It needs the keys.
func (c *Copy) updateCache() *cache {
	k := c.lead.cache
	c.keys.Store.SetEviction(k.policy, c.log.TimeMs)
	live := c.liveBytes()
	if k.spareIsNew {
		k.nodesCeiling, k.spareIsNew = max(live+k.leavingBytes+k.spare, 0), false
	}
	if k.ceiling = k.nodesCeiling; c.lead.limit != 0 {
		k.ceiling = min(k.ceiling, c.lead.limit)
	}
	if k.asked != 0 {
		k.ceiling = min(k.ceiling, k.asked)
	}
	k.bar = max(k.ceiling, min(k.bar, live+1))
	return k
}

func (c *Copy) isOverCeiling() bool { return c.isOver(c.updateCache().ceiling) }

// spareRoom is what the fullest of the copy's nodes has beyond its reserve.
func (c *Copy) spareRoom(t *Tick) int64 {
	spare := c.env.Arena.Room() - t.Reserve(c.env.Self.Node)
	for _, f := range c.lead.required {
		if room := t.Room(f.Node); room != 0 {
			spare = min(spare, room-t.Reserve(f.Node))
		}
	}
	return spare
}

// EvictableKeys counts the keys that the caches' actives could evict to give this node room.
func (t *Table) EvictableKeys(m *partmap.Map) (keys int) {
	for database, is := range m.Databases {
		if p := m.PartitionOfDatabase(database); is.Evicts != eviction.None && slices.Contains(m.Entries[p].Set, t.env.Self) {
			keys += t.Peek(p).evictableKeys(is.Evicts)
		}
	}
	return keys
}

// OldDatabases reports whether this node has a database above 0 that is still to be loaded, and a cache that IsOldDatabase.
func (t *Table) OldDatabases(m *partmap.Map) (loading, cachesBehind bool) {
	for database := 1; database < partmap.Databases; database++ {
		if c := t.slots[m.PartitionOfDatabase(database)].Load(); c != nil {
			loading, cachesBehind = loading || c.Loading(), cachesBehind || m.IsCache(c.id) && c.IsOldDatabase(m)
		}
	}
	return loading, cachesBehind
}

// IsOldDatabase reports that the copy has keys of a database above 0, but hears of no deletes until it has caught up.
func (c *Copy) IsOldDatabase(m *partmap.Map) bool {
	return m.DatabaseOf(c.id) != 0 && !slices.Contains(m.Entries[c.id].Set, c.env.Self) && c.evictableKeys(eviction.AllKeysLRU) > 0
}

func (c *Copy) evictableKeys(policy eviction.Policy) int {
	c.lock()
	defer c.unlock()
	if policy.TakesAllKeys() {
		return c.lookAtKeys().Keys
	}
	return c.lookAtKeys().Expiring
}

// passingBytes is the part of a cache's memory that no key holds any more.
func (c *Copy) passingBytes() int64 {
	k := c.lead.cache
	c.keys.Release(c.log.Saved)
	for len(k.leaving) > 0 && !c.keys.Store.HoldsUndo(k.leaving[0].index) {
		k.leaving, k.leavingBytes = k.leaving[1:], k.leavingBytes-k.leaving[0].bytes
	}
	if last := c.log.Last.Index; last > k.counted {
		k.noteLeaving(last, c.keys.Store.DisplacedBytes(k.counted))
		k.counted = last
	}
	return k.leavingBytes + c.keys.Store.PinnedBytes()
}

func (c *Copy) liveBytes() int64 {
	passing := c.passingBytes()
	return c.keys.Store.Bytes() - passing
}

// isOver reports whether a cache should evict to get below a level.
func (c *Copy) isOver(level int64) bool {
	return c.keys.Store.Evictable() && c.keys.Store.Exceeds(level+c.passingBytes())
}

// ownLimit is the size at which the database refuses writes, or 0. A cache has none while it can evict.
func (c *Copy) ownLimit() int64 {
	if c.lead.cache == nil {
		return c.lead.limit
	}
	return c.cacheLimit()
}

func (c *Copy) cacheLimit() int64 {
	if c.updateCache(); c.lead.limit == 0 || c.keys.Store.Evictable() {
		return 0
	}
	return c.lead.limit + c.passingBytes()
}

// mustEvict reports whether a cache's job must wait for evictions.
func (c *Copy) mustEvict(class admit.Class) bool {
	return (class == admit.Grow || class == admit.MayGrow) && c.lead.full <= admit.Memory && c.isOver(c.updateCache().bar)
}

// evictFor logs evictions ahead of a job that has been admitted, and reports whether they were enough.
func (c *Copy) evictFor(job *Txn, r *Request) (enough bool) {
	k := c.lead.cache
	t := &k.txn
	c.start(t, AnySlot, admit.Change, r)
	t.Lane = job.Lane
	t.evictBelow(k.bar)
	if t.Prepare(); t.draft.logs {
		t.endWrite(new(Gate))
	} else {
		t.Tx.Abort()
	}
	t.shedBuffer()
	return !c.isOver(k.bar)
}

// evictBelow adds some evictions to a Txn that has just begun, and that will be the next record.
func (t *Txn) evictBelow(level int64) {
	c, k := t.copy, t.lead.cache
	bytes := t.Tx.EvictKeys(c.liveBytes() - level + min(level/128, mostBatchBytes) + 1)
	k.noteLeaving(c.log.Last.Index+1, bytes)
}
