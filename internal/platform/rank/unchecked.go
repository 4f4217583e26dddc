//go:build !invariants && !race

package rank

import "sync"

// Checked says whether this build checks the lock order.
const Checked = false

// Mutex is a mutex of rank R. Its zero value is unlocked. The goroutine that locks it unlocks it.
type Mutex[R Rank] struct{ mu sync.Mutex }

// Lock locks m.
func (m *Mutex[R]) Lock() { lock(&m.mu) }

// TryLock locks m if it is free, and reports whether it was.
func (m *Mutex[R]) TryLock() bool { return m.mu.TryLock() }

// LockSoon locks m unless that would mean sleeping, and reports whether it did.
func (m *Mutex[R]) LockSoon() bool { return spin(&m.mu) }

// Unlock unlocks m.
func (m *Mutex[R]) Unlock() { m.mu.Unlock() }

// AssertNoneHeld panics, in a checked build, if the calling goroutine holds a ranked lock.
func AssertNoneHeld() {}

// MayHold reports whether the calling goroutine may hold a ranked lock. This build cannot rule it out.
func MayHold() bool { return true }
