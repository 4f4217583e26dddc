package replication

// The plan counts a cache's memory as free, but a fill arrives faster than a cache evicts. So a fill that has come to the
// room which is kept for writes waits, for as long as the node's caches are shrinking.
//
// A node that returns has its caches at their old size, and they shrink only as they catch up. So they are filled first,
// and other fills wait for them too.

import (
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/storage/record"
)

// evictionPatience covers a heartbeat to a cache's active and its first evictions. A cache that takes longer may be out,
// and even be waiting for this fill.
const evictionPatience = time.Second

// shrinking is how far the node's caches have come since it was last seen to have room. It is zero until they are asked.
type shrinking struct {
	fewestKeys int
	at         host.Instant
}

// awaitRoom comes before each step of a fill.
func (f *filler) awaitRoom(p record.PartitionID) {
	for f.Map().HasCaches() && (f.awaitsOldCaches(p) || f.awaitsEvictions()) && !f.stopped.Load() {
		f.noteInflow() // or others would begin, only to wait too
		f.host.Sleep(turnPause)
	}
}

// lacksRoom reports that the node has only what is kept for writes.
func (ls *Links) lacksRoom() bool {
	room := ls.Keeper.Env.Arena.Room()
	return room < eviction.KeptForWrites(room+ls.Copies.DataBytes())
}

func (ls *Links) awaitsEvictions() bool {
	keys := 0
	if ls.lacksRoom() {
		keys = ls.Copies.EvictableKeys(ls.Map())
	}
	ls.mu.Lock()
	defer ls.mu.Unlock()
	s, now := &ls.shrinking, ls.host.Now()
	if s.fewestKeys == 0 || keys < s.fewestKeys {
		*s = shrinking{keys, now}
	}
	return keys > 0 && now.Sub(s.at) < evictionPatience
}

// awaitsOldCaches reports whether a fill should let the node's caches load and catch up first. One that has taken no
// step for a while may be out.
func (ls *Links) awaitsOldCaches(p record.PartitionID) bool {
	m, now := ls.Map(), ls.host.Now()
	if m.IsCache(p) {
		ls.cachesMovedAt.Store(int64(now))
		return false
	}
	if classOf(m, p, ls.Endpoint.Member) == scheduler.Urgent {
		return false
	}
	switch loading, behind := ls.Copies.OldCaches(m); {
	case loading: // the room that the node seems to have is theirs
		ls.cachesMovedAt.Store(0)
		return true
	case !behind || !ls.lacksRoom():
		ls.cachesMovedAt.Store(0)
		return false
	}
	ls.cachesMovedAt.CompareAndSwap(0, int64(now))
	return now.Sub(host.Instant(ls.cachesMovedAt.Load())) < evictionPatience
}
