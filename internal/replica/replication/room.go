package replication

// The plan counts a cache's memory as free, but a fill arrives faster than a cache evicts. So a fill that has come to the
// room which is kept for writes waits, for as long as the node's caches are shrinking.
//
// A node that returns has its caches at their old size, and they shrink only as they catch up. So they are filled first,
// and other fills wait for them too. They also wait for any fill that is replaying deletes.

import (
	"sync/atomic"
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
	for (f.awaitsOldCopies(p) || f.Map().HasCaches() && f.awaitsEvictions()) && !f.stopped.Load() {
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

// awaitsOldCopies reports whether a fill should let the node's other copies load and shrink first. One that has taken no
// step for a while may be out.
func (f *filler) awaitsOldCopies(p record.PartitionID) bool {
	m, now := f.Map(), f.host.Now()
	recent := func(at *atomic.Int64) bool {
		return at.Load() != 0 && now.Sub(host.Instant(at.Load())) < evictionPatience
	}
	if f.shrinks {
		f.shrankAt.Store(int64(now))
	}
	if m.IsCache(p) {
		f.cachesMovedAt.Store(int64(now))
		return false
	}
	if f.shrinks || classOf(m, p, f.Endpoint.Member) == scheduler.Urgent {
		return false
	}
	loading, cachesBehind := f.Copies.OldDatabases(m)
	lacksRoom := !loading && f.lacksRoom() // while they load, the room that the node seems to have is theirs
	if lacksRoom && cachesBehind {
		f.cachesMovedAt.CompareAndSwap(0, int64(now))
	} else {
		f.cachesMovedAt.Store(0)
	}
	return loading || lacksRoom && (recent(&f.cachesMovedAt) || recent(&f.shrankAt))
}

// noteShrinking says whether the filler's copy is smaller than when its records began to come.
func (f *filler) noteShrinking(shrinks bool) {
	if f.shrinks && !shrinks {
		f.shrankAt.Store(0)
	}
	f.shrinks = shrinks
}
