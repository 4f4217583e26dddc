//go:build invariants || race

package rank

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/petermattis/goid"
)

// Checked says whether this build checks the lock order.
const Checked = true

// Mutex is a mutex of rank R. Its zero value is unlocked. The goroutine that locks it unlocks it.
type Mutex[R Rank] struct{ mu sync.Mutex }

// Lock locks m. It panics if the goroutine holds a lock of this rank or a later one.
func (m *Mutex[R]) Lock() {
	m.note()
	lock(&m.mu)
}

// TryLock locks m if it is free, and reports whether it was. It keeps the order too.
func (m *Mutex[R]) TryLock() bool { return m.try((*sync.Mutex).TryLock) }

// LockSoon locks m unless that would mean sleeping, and reports whether it did.
func (m *Mutex[R]) LockSoon() bool { return m.try(spin) }

func (m *Mutex[R]) try(lock func(*sync.Mutex) bool) bool {
	bit, locked := m.note(), lock(&m.mu)
	if !locked {
		update(0, bit)
	}
	return locked
}

func (m *Mutex[R]) note() ranks {
	var r R
	bit := ranks(1) << r.level()
	if held := update(bit, 0); held >= bit {
		update(0, bit&^held)
		panic(fmt.Sprintf("lock order: taking %v while holding %v", bit, held))
	}
	return bit
}

// Unlock unlocks m.
func (m *Mutex[R]) Unlock() {
	var r R
	bit := ranks(1) << r.level()
	if update(0, bit)&bit == 0 {
		panic(fmt.Sprintf("lock order: releasing %v, which this goroutine does not hold", bit))
	}
	m.mu.Unlock()
}

// AssertNoneHeld panics, in a checked build, if the calling goroutine holds a ranked lock.
func AssertNoneHeld() {
	if held := update(0, 0); held != 0 {
		panic(fmt.Sprintf("lock order: blocking while holding %v", held))
	}
}

// MayHold reports whether the calling goroutine may hold a ranked lock. In this build it is exact.
func MayHold() bool { return update(0, 0) != 0 }

// ranks has one bit for each level.
type ranks uint8

func (r ranks) String() string {
	var names []string
	for i, name := range []string{"Connections", "Partition", "Stream", "Journal", "Leaf"} {
		if r&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, " and ")
}

type holder struct {
	goroutine int64
	held      ranks
}

// shards lists the goroutines that hold locks. There are many so that goroutines
// seldom share one: its mutex would order them, and hide races from the detector.
var shards [4093]struct {
	sync.Mutex
	holders []holder
	_       [32]byte // fills the cache line
}

// update changes what the calling goroutine holds, and returns what it held before.
func update(add, drop ranks) ranks {
	id := goid.Get()
	s := &shards[id%int64(len(shards))]
	s.Lock()
	defer s.Unlock()
	var before ranks
	if i := slices.IndexFunc(s.holders, func(h holder) bool { return h.goroutine == id }); i >= 0 {
		before = s.holders[i].held
		s.holders = slices.Delete(s.holders, i, i+1)
	}
	if after := (before | add) &^ drop; after != 0 {
		s.holders = append(s.holders, holder{id, after})
	}
	return before
}
