package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"testing"

	"example.com/baton/internal/storage/record"
)

func TestALongTxKeepsFewVersionsOfAPackedHash(t *testing.T) {
	a := newTestArena(t)
	s, replica := newTestStore(t, a, 1), newTestStore(t, a, 2)
	tx := s.Begin(1, nil)
	for i := range 20_000 {
		ed, err := tx.Edit([]byte("stats"), record.Hash)
		must(t, err)
		name := fmt.Append(nil, "a rather long name ", i%100)
		ed.Set(name, fmt.Append(nil, i))
		ed.SetDeadline(name, int64(100+i))
		ed.Done()
		must(t, tx.EndCommand(true))
	}
	changes, _ := tx.Changes()
	must(t, replica.Redo(changes, 1))
	if s.Bytes() > 4<<20 || replica.Bytes() > 4<<20 {
		t.Errorf("a hash of 3 KiB takes %d bytes, and %d where it is redone", s.Bytes(), replica.Bytes())
	}
	tx.Abort()
	requireHolds(t, "after abort", s, model{})
}

func TestLongTxsAgainstModel(t *testing.T) {
	for seed := range uint64(6) {
		a := newTestArena(t)
		w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), arena: a, keys: 4, names: []int{6, 150}[seed%2], now: 1000,
			active: newTestStore(t, a, seed), replica: newTestStore(t, a, ^seed), model: model{}, saved: model{}}
		for range 20 {
			before := maps.Clone(w.model)
			w.tx = w.active.Begin(w.now, nil)
			w.tx.patience = math.MaxInt
			for range 300 {
				w.operate(w.key())
				must(t, w.tx.EndCommand(true))
			}
			if changes, _ := w.tx.Changes(); w.IntN(2) == 0 {
				w.tx.Abort()
				w.model = before
			} else {
				w.tail = append(w.tail, commit{changes, maps.Clone(w.model)})
				w.tx.Commit(w.released + record.Index(len(w.tail)))
			}
			requireHolds(t, "active", w.active, w.model)
			w.promoteBriefly()
			w.step()
		}
		w.endSnapshot()
	}
}

func TestALimitIsPassedByLittleThoughEveryWriteLeavesSomethingToFree(t *testing.T) {
	s := newTestStore(t, newTestArena(t), 1)
	for i := 0; writeUnlessFull(s, func(tx *Tx) {
		tx.SetString(fmt.Append(nil, i), make([]byte, 64<<10), 0)
		ed, err := tx.Edit([]byte("scratch"), record.Set)
		must(t, err)
		for member := range 5000 {
			ed.Set(fmt.Append(nil, member), nil)
		}
		ed.Done()
		tx.Delete([]byte("scratch"))
	}); i++ {
		if s.Bytes() > testLimit*5/4 {
			t.Fatalf("the store has grown to %d bytes", s.Bytes())
		}
	}
}

func TestAListsSizeIsEstimatedWithoutCountingIt(t *testing.T) {
	s, key := newTestStore(t, newTestArena(t), 1), []byte("queue")
	tx := s.Begin(1, nil)
	for range 10_000 {
		must(t, tx.Splice(key, 0, 0, []byte("job")))
	}
	must(t, tx.Splice(key, 0, 200))
	v := tx.Get(key)
	if tx.MemoryBytes(key); v.AboutBytes() != 4*9800 || v.entry.large().encodedBytes != unknownBytes {
		t.Errorf("it is about %d bytes, and was counted as %d", v.AboutBytes(), v.entry.large().encodedBytes)
	}
	tx.Abort()
}

func TestAPushTakesOneStepOfUndoHoweverLongItIs(t *testing.T) {
	s := newTestStore(t, newTestArena(t), 1)
	tx := s.Begin(1, nil)
	for range 10 {
		must(t, tx.Splice([]byte("queue"), 0, 0, make([][]byte, 1000)...))
	}
	if steps := len(s.undo.steps); steps > 20 {
		t.Errorf("ten pushes took %d steps", steps)
	}
	tx.Abort()
	requireHolds(t, "after abort", s, model{})
}

func TestTwoLargeWritesDoNotCountOnTheSameRoom(t *testing.T) {
	const elements = 2_000_000 // which take about 50 MB
	a := newTestArena(t)
	a.SetRoom(func() int64 { return 80 << 20 })
	first, second := newTestStore(t, a, 1).Begin(1, nil), newTestStore(t, a, 2).Begin(1, nil)
	if !first.expect(record.List, elements, elements) || second.expect(record.List, elements, elements) {
		t.Error("there is room for just one")
	}
	first.Abort()
	second.Abort()
	if !second.store.Begin(1, nil).expect(record.List, elements, elements) {
		t.Error("the room was not given back")
	}
}

func TestAStoreThatHasRefusedAWriteStillAppliesChanges(t *testing.T) {
	a, key := newTestArena(t), []byte("list")
	a.SetRoom(func() int64 { return 0 })
	s := newTestStore(t, a, 1)
	tx := s.Begin(1, nil)
	if err := tx.Put(key, record.List, make([]byte, 2_000_000), 0); !errors.Is(err, ErrNoRoom) {
		t.Fatal(err)
	}
	tx.Abort()
	put := record.Change{Op: record.Put, Type: record.List, Key: key, Value: make([]byte, 1000)}
	must(t, s.Apply(put.Append(nil)))
}

func TestASmallCopyKeepsItsFieldsDeadlinesAtTheLimit(t *testing.T) {
	a := newTestArena(t)
	a.SetRoom(func() int64 { return 0 })
	s := newTestStore(t, a, 1)
	for key, nameBytes := range map[string]int{"small": 1, "large": 200_000} {
		tx := s.Begin(1, nil)
		ed, err := tx.Edit([]byte(key), record.Hash)
		must(t, err)
		for i := range 200 {
			name := fmt.Append(make([]byte, nameBytes), i)
			ed.Set(name, nil)
			ed.SetDeadline(name, 100)
		}
		ed.Done()
		tx.Commit(1)
	}
	tx, to := s.Begin(1, nil), []byte("copy")
	tx.Copy([]byte("small"), to)
	if err := tx.EndCommand(true); err != nil || tx.FieldDeadlines(to).Len() != 200 {
		t.Errorf("the copy has %d deadlines; %v", tx.FieldDeadlines(to).Len(), err)
	}
	tx.Abort()
}
