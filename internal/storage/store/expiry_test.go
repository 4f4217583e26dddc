package store

import (
	"fmt"
	"testing"

	"example.com/baton/internal/storage/record"
)

func TestATxThatExpiresTooMuchKeepsOnlyWholeExpiries(t *testing.T) {
	const keys, deadline = 1200, 10
	arena := NewArena()
	defer arena.Close()
	s, value := New(arena, 1), make([]byte, 60_000)
	tx := s.Begin(1, nil)
	for i := range keys {
		tx.SetString(fmt.Append(nil, i), value, deadline)
	}
	if tx.KeepOnlyExpiries() {
		t.Fatal("a Tx that is too large by its own writes was rescued")
	}
	tx.Commit(1)
	expired := 0
	for index, again := record.Index(2), true; again; index++ {
		tx = s.Begin(deadline+1, []byte("header"))
		tx.SetString([]byte("written"), []byte("once"), 0)
		for i := range keys {
			tx.Get(fmt.Append(nil, i))
		}
		again = tx.KeepOnlyExpiries()
		buf, _ := tx.Changes()
		if tx.Commit(index); len(buf) > record.MaxBytes || string(buf[:6]) != "header" {
			t.Fatalf("the changes are %d bytes, and start %q", len(buf), buf[:6])
		}
		for rest := buf[6:]; len(rest) > 0; {
			var c record.Change
			if rest, _ = c.Cut(rest); c.Op == record.Expire && len(c.Value) == len(value) {
				expired++
			} else if again || c.Op != record.Put {
				t.Fatalf("%v of %s with %d bytes was logged", c.Op, c.Key, len(c.Value))
			}
		}
	}
	if expired != keys || s.Len() != 1 {
		t.Errorf("%d expiries were logged, and %d keys are left", expired, s.Len())
	}
}
