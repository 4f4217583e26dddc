package ledger

import (
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// A hold is a read's stake that also keeps commands from changing its keys, for the moment until it is confirmed. Any
// number of reads may hold a key. Their watches are what makes them right, so a hold may be broken.
//
// Reads and writes take turns. Once a write waits, only reads that are older than some holder may join, so every wait is
// for an older read, and none is in a circle. When the last hold has ended, the writes have the partition for a while.

const (
	// HoldPatience is how long writes wait before they break the holds.
	HoldPatience = 200 * time.Millisecond
	// Their turn then lasts a quarter as long as they have waited, and at least leastWritesTurn.
	leastWritesTurn = time.Millisecond
)

type holds struct {
	count       int
	youngest    uint64       // the age of any that began before a write waited
	awaitedAt   host.Instant // when one began to, or 0
	writesUntil host.Instant
	waiters     []loop.Waker // of both kinds
}

func (h *holds) await(w loop.Waker) (until host.Instant) {
	if !slices.Contains(h.waiters, w) {
		h.waiters = append(h.waiters, w)
	}
	return h.awaitedAt.Add(HoldPatience)
}

// Hold places a stake that holds its keys, and returns 0. If it is the writes' turn, it returns when to try again at the latest.
func (ls *Locks) Hold(s *Stake, w loop.Waker, now host.Instant) (until host.Instant) {
	h := &ls.holds
	switch ls.breakStaleHolds(now); {
	case now < h.writesUntil:
		return h.writesUntil
	case h.awaitedAt != 0 && s.Age > h.youngest:
		return h.await(w)
	}
	s.holds, h.count, h.youngest = true, h.count+1, max(h.youngest, s.Age)
	ls.Place(s, nil, now)
	return 0
}

func (ls *Locks) endHold(s *Stake, now host.Instant) {
	h := &ls.holds
	if !s.holds {
		return
	}
	if s.holds, h.count = false, h.count-1; h.count > 0 {
		return
	}
	if h.awaitedAt != 0 {
		h.writesUntil = now.Add(max(leastWritesTurn, now.Sub(h.awaitedAt)/4))
	}
	ls.wakeAll(h.waiters)
	*h = holds{writesUntil: h.writesUntil}
}

func (ls *Locks) breakStaleHolds(now host.Instant) {
	if at := ls.holds.awaitedAt; at != 0 && now >= at.Add(HoldPatience) {
		for _, s := range ls.stakes.byAge {
			ls.endHold(s, now)
		}
	}
}

// MayHoldUp reports whether any key is held, and the command has yet to wait for that. It waits only once.
func (ls *Locks) MayHoldUp(w *Wait) bool { return ls.holds.count > 0 && w != nil && w.heldAt == 0 }

// HoldsUp reports whether a key is held, and if so has a command that changes it wait in OutwaitHolds.
func (ls *Locks) HoldsUp(w *Wait, key []byte, now host.Instant) bool {
	if !slices.ContainsFunc(ls.stakes.byKey[string(key)], func(s *Stake) bool { return s.holds }) {
		return false
	}
	if ls.holds.awaitedAt == 0 {
		ls.holds.awaitedAt = now
	}
	w.heldAt = ls.holds.awaitedAt
	return true
}

// OutwaitHolds returns 0 if a command may begin, and else when to try again at the latest.
func (ls *Locks) OutwaitHolds(w *Wait, waker loop.Waker, now host.Instant) (until host.Instant) {
	if w == nil || w.heldAt == 0 {
		return 0
	}
	if ls.breakStaleHolds(now); w.heldAt != ls.holds.awaitedAt {
		return 0
	}
	return ls.holds.await(waker)
}
