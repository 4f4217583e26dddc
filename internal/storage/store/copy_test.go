package store

import (
	"fmt"
	"testing"

	"example.com/baton/internal/storage/record"
)

// Limits on memory are checked on the active, so it must hold as much as those who apply its changes.
func TestACopyTakesAsMuchMemoryAsItDoesOnAReplica(t *testing.T) {
	active, replica := newTestStore(t, newTestArena(t), 1), newTestStore(t, newTestArena(t), 1)
	write := func(change func(*Tx)) {
		tx := active.Begin(1, nil)
		change(tx)
		changes, _ := tx.Changes()
		tx.Commit(1)
		must(t, replica.Apply(changes))
		active.Release(1)
	}
	write(func(tx *Tx) {
		ed, err := tx.Edit([]byte("template"), record.Hash)
		must(t, err)
		for i := range 20_000 {
			ed.Set(fmt.Append(nil, i), []byte("free"))
			ed.SetDeadline(fmt.Append(nil, i), 1000)
		}
		ed.Done()
	})
	for i := range 10 {
		write(func(tx *Tx) { tx.Copy([]byte("template"), fmt.Append(nil, i)) })
	}
	if ours, theirs := active.Bytes(), replica.Bytes(); ours < theirs*9/10 {
		t.Errorf("the active holds %d bytes, and the replica %d", ours, theirs)
	}
}
