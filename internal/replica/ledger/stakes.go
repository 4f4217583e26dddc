package ledger

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

// StakeTime is how long a stake lasts unless it is placed again.
const StakeTime = 500 * time.Millisecond

// Use is what a transaction wants a partition's keys for.
type Use uint8

// The uses.
const (
	Borrows Use = iota
	Reads
	Commits // as their home
	Shares  // with the other transactions of its home. This needs format level 5.
)

// A Stake keeps younger transactions from some keys, and no command. It is only in memory, and only saves wasted
// attempts, so it may be lost at any time.
type Stake struct {
	Attempt record.Attempt // of which only the home and its epoch matter
	Age     uint64         // which also names it
	Keys    [][]byte
	Use

	lapsesAt host.Instant
	waker    loop.Waker // that waits for the older ones, if any
	holds    bool       // see holds.go
}

func (s *Stake) excludes(other *Stake) bool {
	return s.Use != other.Use || s.Use == Borrows || s.Use == Shares && s.Attempt.Home != other.Attempt.Home
}

type stakes struct {
	byAge map[uint64]*Stake
	byKey map[string][]*Stake // oldest first
}

func placeOf(line []*Stake, age uint64) (place int, found bool) {
	return slices.BinarySearchFunc(line, age, func(s *Stake, age uint64) int { return cmp.Compare(s.Age, age) })
}

// Place adds a stake, in place of any that its transaction has. The waker, if any, is woken when it may be first.
// Given the same one again, it reports whether that still stands.
func (ls *Locks) Place(s *Stake, w loop.Waker, now host.Instant) (stands bool) {
	old := ls.stakes.byAge[s.Age]
	if s.waker = w; s.lapsesAt != 0 {
		return old == s
	}
	s.lapsesAt, ls.stakes.byAge[s.Age] = now.Add(StakeTime), s
	for _, key := range s.Keys {
		line := ls.stakes.byKey[string(key)]
		if place, found := placeOf(line, s.Age); found {
			line[place] = s
		} else {
			ls.stakes.byKey[string(key)] = slices.Insert(line, place, s)
		}
	}
	ls.Drop(old, now)
	return true
}

// StakeOf returns that of the transaction of an age, or nil.
func (ls *Locks) StakeOf(age uint64) *Stake { return ls.stakes.byAge[age] }

// Drop ends a stake. It accepts nil, and one that has ended.
func (ls *Locks) Drop(s *Stake, now host.Instant) {
	if s == nil {
		return
	}
	if ls.stakes.byAge[s.Age] == s {
		delete(ls.stakes.byAge, s.Age)
	}
	for _, key := range s.Keys {
		line := ls.stakes.byKey[string(key)]
		place, found := placeOf(line, s.Age)
		switch {
		case !found || line[place] != s:
		case len(line) == 1:
			delete(ls.stakes.byKey, string(key))
		default:
			line = slices.Delete(line, place, place+1)
			if ls.stakes.byKey[string(key)] = line; s.excludes(line[0]) {
				ls.wakeFirst(line)
			}
		}
	}
	ls.wake(s.waker)
	ls.endHold(s, now)
	ls.unbar()
}

func (ls *Locks) wakeFirst(line []*Stake) {
	for i, s := range line {
		if i > 0 && s.excludes(line[0]) {
			return
		}
		ls.wake(s.waker)
		s.waker = nil
	}
}

// Staked returns any older transaction's stake that is in the way of one, which need not have been placed.
func (ls *Locks) Staked(wish *Stake) Obstacle {
	for _, key := range wish.Keys {
		for _, s := range ls.stakes.byKey[string(key)] {
			if s.Age >= wish.Age {
				break
			}
			if s.excludes(wish) {
				return Obstacle{Until: host.Never}
			}
		}
	}
	return Obstacle{}
}

// A convoy is the transactions of a home that begin to wait for their turn before the first of them has got its own. They
// take ages in a row, so that they get one turn together. By their own ages two homes would alternate, and share nothing.
type convoy struct {
	age, members uint64
	until        host.Instant
}

// Convoy returns the age with which a transaction that may share its loans is to wait for its turn. That may be
// younger than its own: those that have stood in a gateway's line would otherwise each take a turn alone, and so keep the line long.
func (as *Accounts) Convoy(age uint64, now host.Instant) uint64 {
	c := &as.convoy
	if now >= c.until || c.members == maxSharers {
		*c = convoy{age: age, until: now.Add(StakeTime)}
	}
	c.members++
	return c.age + c.members - 1
}

// CloseConvoy is given the age of a transaction that has got its turn.
func (as *Accounts) CloseConvoy(age uint64) {
	if c := &as.convoy; age-c.age < c.members {
		c.until = 0
	}
}

// Lapse ends the stakes that are too old, or whose homes have had a role change.
func (ls *Locks) Lapse(epochOf func(record.PartitionID) record.Epoch, now host.Instant) {
	var ages []uint64
	for age, s := range ls.stakes.byAge {
		if now >= s.lapsesAt || epochOf(s.Attempt.Home) > s.Attempt.Epoch {
			ages = append(ages, age)
		}
	}
	slices.Sort(ages)
	for _, age := range ages {
		ls.Drop(ls.StakeOf(age), now)
	}
}
