package ledger

import (
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

// A key that has only shared loans may be lent again, to the same home. It stays locked until the last of them has ended.
//
// So that it does end, it closes to newcomers once anybody waits for it. But it always admits them while its first loan
// is open. Otherwise a key that always has a rival would serve one transaction at a time.

// maxSharers bounds a key's loans, since each transaction's work grows with their number.
const maxSharers = 256

// sharing is the loans of a key that has several, or may have.
type sharing struct {
	loans   []*lock      // oldest first
	first   record.Index // or 0 if the active found them in its log
	awaited bool
}

func (s *sharing) admits(a record.Attempt) bool {
	oldest := s.loans[0]
	return oldest.Attempt.HasHomeOf(a) && len(s.loans) < maxSharers && (!s.awaited || oldest.Index == s.first)
}

// lockKey accepts a key that the loan has already.
func (ls *Locks) lockKey(key []byte, l *lock) {
	switch oldest, s := ls.held[string(key)], ls.sharings[string(key)]; {
	case oldest == 0:
		ls.held[string(key)] = l.Index
	case s != nil:
		s.loans = append(s.loans, l)
	case oldest != l.Index:
		ls.sharings[string(key)] = &sharing{loans: []*lock{ls.byIndex[oldest], l}, awaited: true}
	}
}

// unlockKey reports whether the key is free.
func (ls *Locks) unlockKey(key []byte, l *lock) (free bool) {
	if s := ls.sharings[string(key)]; s != nil {
		if s.loans = slices.DeleteFunc(s.loans, func(other *lock) bool { return other == l }); len(s.loans) > 0 {
			ls.held[string(key)] = s.loans[0].Index
			return false
		}
		delete(ls.sharings, string(key))
	}
	delete(ls.held, string(key))
	return true
}

// Share says that the loan which has just been made is shared, and wakes those in line who may join it.
func (ls *Locks) Share(loan record.Index) {
	l := ls.byIndex[loan]
	for _, key := range l.Keys {
		if ls.sharings[string(key)] != nil {
			continue
		}
		s := &sharing{loans: []*lock{l}, first: loan}
		ls.sharings[string(key)] = s
		for _, b := range ls.lines[string(key)] {
			if b.Sharer.HasHomeOf(l.Attempt) {
				ls.wake(b.Waker)
			} else {
				s.awaited = true
			}
		}
	}
}

func (ls *Locks) noteRival(key []byte) {
	if s := ls.sharings[string(key)]; s != nil {
		s.awaited = true
	}
}

// ObstacleToSharing is Obstacle for an attempt that wants a shared loan.
func (ls *Locks) ObstacleToSharing(keys [][]byte, a record.Attempt, now host.Instant) Obstacle {
	return ls.Obstacle(slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		s := ls.sharings[string(key)]
		return s != nil && s.admits(a)
	}), now)
}

// Sharers returns the shared loans of some keys, in order.
func (ls *Locks) Sharers(keys [][]byte) (loans []record.Index) {
	for _, key := range keys {
		if s := ls.sharings[string(key)]; s != nil {
			for _, l := range s.loans {
				loans = append(loans, l.Index)
			}
		}
	}
	slices.Sort(loans)
	return slices.Compact(loans)
}

// Follow reports whether a loan is open, and if so has a return that must follow its end woken then.
func (ls *Locks) Follow(name record.LoanName, w loop.Waker) (open bool) {
	l := ls.byIndex[name.Index]
	if l == nil || l.Attempt.ID != name.Attempt {
		return false
	}
	if !slices.Contains(l.followers, w) {
		l.followers = append(l.followers, w)
	}
	return true
}
