package store

import (
	"fmt"
	"testing"
)

// Other commands run between a lookahead's steps, so each step may meet a table that has grown, shrunk or gone.
func TestLookaheadFindsItsKeyWhateverHappensBetweenItsSteps(t *testing.T) {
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
	var l Lookahead
	steps := []func(){
		func() { s.PrefetchSelf(true) },
		func() { s.PrefetchDirectory(&l, key(0)); s.PrefetchUndo(&l) },
		func() { s.PrefetchSegment(&l); s.PrefetchBlocks() },
		func() { s.PrefetchSlots(&l) },
		func() { s.PrefetchEntry(&l) },
	}
	for plan := range 1 << (2 * len(steps)) {
		l.Reset()
		for i, step := range steps {
			s.Release(1)
			tx := s.Begin(1, nil)
			changes[plan>>(2*i)%len(changes)](tx)
			tx.Commit(1)
			step()
		}
		if v, _ := s.Glance(key(0), &l, 1); v != s.Look(key(0)) {
			t.Fatalf("plan %d finds another value", plan)
		}
	}
}
