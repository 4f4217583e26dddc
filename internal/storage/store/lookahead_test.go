package store

import (
	"fmt"
	"testing"
)

// Other commands run between a lookahead's steps, so each step may meet a table that has grown, shrunk or gone.
func TestLookaheadEndsWhateverHappensBetweenItsSteps(t *testing.T) {
	const mostSteps = 5
	a := NewArena()
	defer a.Close()
	s, key := New(a, 1), func(i int) []byte { return fmt.Append(nil, "key", i) }
	changes := []func(*Tx){
		func(*Tx) {},
		func(tx *Tx) { tx.Clear() },
		func(tx *Tx) { tx.Delete(key(0)) },
		func(tx *Tx) {
			for i := range 2 * maxSlots {
				tx.SetString(key(i), key(i), 0)
			}
		},
	}
	for plan := range 1 << (2 * mostSteps) {
		var l Lookahead
		for step, more := 0, true; more; step++ {
			if step == mostSteps {
				t.Fatalf("plan %d takes more than %d steps", plan, mostSteps)
			}
			s.Release(1)
			tx := s.Begin(1, nil)
			changes[plan>>(2*step)%len(changes)](tx)
			tx.Commit(1)
			more = s.Prefetch(&l, step, key(0), true)
		}
	}
}
