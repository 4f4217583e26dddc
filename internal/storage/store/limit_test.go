package store

import (
	"fmt"
	"testing"

	"example.com/baton/internal/storage/record"
)

const testLimit = 4 << 20

// writeUnlessFull makes one change as a database with testLimit would.
func writeUnlessFull(s *Store, change func(*Tx)) (written bool) {
	if s.Release(1); s.Exceeds(testLimit) {
		return false
	}
	tx := s.Begin(1, nil)
	change(tx)
	tx.Commit(1)
	return true
}

func TestALimitHoldsThoughEveryWriteLeavesSomethingToFree(t *testing.T) {
	for _, members := range []int{1000, 20_000} {
		s := newTestStore(t, newTestArena(t), 1)
		for i := 0; writeUnlessFull(s, func(tx *Tx) {
			tx.SetString(fmt.Append(nil, i), make([]byte, 256<<10), 0)
			tx.Delete([]byte("scratch"))
			ed, err := tx.Edit([]byte("scratch"), record.Set)
			must(t, err)
			for member := range members {
				ed.Set(fmt.Append(nil, member), nil)
			}
			ed.Done()
		}); i++ {
			if s.Bytes() > 3*testLimit {
				t.Fatalf("with sets of %d, the store has grown to %d bytes", members, s.Bytes())
			}
		}
	}
}

func TestAFullStoreTakesWritesRightAfterAClear(t *testing.T) {
	s, keys := newTestStore(t, newTestArena(t), 1), 0
	add := func(tx *Tx) {
		tx.SetString(fmt.Append(nil, keys), make([]byte, 20), 0)
		ed, err := tx.Edit(fmt.Append(nil, "h", keys), record.Hash)
		must(t, err)
		ed.Set([]byte("f"), []byte("v"))
		ed.SetDeadline([]byte("f"), 100)
		ed.Done()
		keys++
	}
	for writeUnlessFull(s, add) {
		continue
	}
	full := keys
	tx := s.Begin(1, nil)
	tx.Clear()
	if tx.Commit(1); s.Exceeds(testLimit) {
		t.Error("a write that is pipelined behind the Clear would be refused")
	}
	for writeUnlessFull(s, add) {
		continue
	}
	if again := keys - full; again < full*9/10 {
		t.Errorf("it held %d keys before the Clear, and takes %d after it", full, again)
	}
}
