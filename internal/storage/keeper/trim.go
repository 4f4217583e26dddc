package keeper

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/history"
)

const longestRest = 20 * time.Millisecond

// trim removes the oldest segments while the history is over its budget. It keeps at least half
// as much as the data, since each turn of the history rewrites every snapshot.
//
// A copy that cannot take a snapshot pins its segments, for as long as its partition is down. They are passed
// over, and count as gone unless the disk is full: otherwise the other copies would pay with their newer history.
func (k *Keeper) trim(dataBytes int64) {
	budget, full := max(k.HistoryBudget, dataBytes/2), k.Full() == partition.DiskLimit
	// Deletes and expiry add history too. On a full disk they may use half of the room that is left.
	if full {
		k.fullHistory = cmp.Or(k.fullHistory, k.Shelf.Bytes()+k.Journal.Size()/2)
		budget = min(budget, k.fullHistory)
	} else {
		k.fullHistory = 0
	}
	var pinned int64
	hold := partition.Free
	for _, segment := range k.Shelf.Segments() {
		choked := k.outOfSpace.Load() && k.Journal.Used() > k.Journal.Size()*3/4 && k.free.Load() < k.Journal.Used()
		if k.Shelf.Bytes()-pinned <= budget && !choked || k.stopped.Load() {
			break
		}
		if hold = k.remove(segment); hold == partition.Unread {
			break
		}
		if hold != partition.Free && !full {
			pinned += segment.Bytes
		}
		k.measure()
	}
	k.unread.Store(hold == partition.Unread)
}

// remove takes the snapshots that a segment needs and removes it, or says what still holds it.
func (k *Keeper) remove(segment history.Segment) (hold partition.Hold) {
	var needy []*partition.Copy
	for _, c := range k.Copies.All() {
		switch c.Holds(segment.Number) {
		case partition.Unread:
			return partition.Unread
		case partition.NeedSnapshot:
			needy = append(needy, c)
		}
	}
	for _, c := range needy {
		k.trySnapshot(c)
	}
	// No copy gives up history for a segment that stays.
	if slices.ContainsFunc(needy, func(c *partition.Copy) bool { return c.Holds(segment.Number) == partition.NeedSnapshot }) {
		return partition.NeedSnapshot
	}
	for _, c := range k.Copies.All() {
		hold = max(hold, c.Trim(segment.Number))
	}
	if hold != partition.Free {
		return hold
	}
	// The snapshots that stand in for the segment must be durable first.
	if k.failed(k.disk.Sync()) {
		return partition.NeedSnapshot
	}
	k.Log.Debug("trimming history", "segment", segment.Number)
	// Freeing a segment's blocks can hold the disk for 10 ms. Rest as long, so that no write waits for two.
	began := k.Host.Now()
	k.failed(k.Shelf.Remove(segment))
	k.Host.Sleep(min(k.Host.Now().Sub(began), longestRest))
	return partition.Free
}
