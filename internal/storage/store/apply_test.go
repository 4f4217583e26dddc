package store

import (
	"testing"

	"example.com/baton/internal/storage/record"
)

func TestAStringIsWrittenOverOnlyIfNothingNeedsTheOldOne(t *testing.T) {
	a, key := newTestArena(t), []byte("seat")
	s := newTestStore(t, a, 1)
	put := func(value string, deadline int64) []byte {
		c := record.Change{Op: record.Put, Type: record.String, Key: key, Value: []byte(value), Deadline: deadline}
		return c.Append(nil)
	}
	holds := func(what string, s *Store, value string, deadline int64) {
		t.Helper()
		if v := s.find(key).value(); string(v.Bytes()) != value || v.deadline != deadline || s.Expiring() != int(min(deadline, 1)) {
			t.Errorf("%s has %q until %d, with %d keys expiring; want %q until %d", what, v.Bytes(), v.deadline, s.Expiring(), value, deadline)
		}
	}
	must(t, s.Apply(put("ada", 0)))
	block := s.find(key).value().entry
	must(t, s.Apply(put("bob", 7)))
	if holds("the store", s, "bob", 7); s.find(key).value().entry != block {
		t.Error("a value of the same length took a new block")
	}

	must(t, s.Redo(put("cyd", 0), 1))
	s.Undo(0)
	holds("after an undo, the store", s, "bob", 7)

	sn, loaded := s.Snapshot(), newTestStore(t, a, 2)
	defer sn.Close()
	must(t, s.Apply(put("dee", 0)))
	changes, _ := sn.Next(nil, 1<<10)
	must(t, loaded.Apply(changes))
	holds("the snapshot", loaded, "bob", 7)
	holds("beside a snapshot, the store", s, "dee", 0)
}
