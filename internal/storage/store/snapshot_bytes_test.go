package store

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/storage/record"
)

func TestSnapshotBytesIsNearTheSizeOfASnapshot(t *testing.T) {
	const deadline = 1 << 41
	member := func(kind record.Type, key string, deadline int64) func(*Tx, []byte) {
		return func(tx *Tx, name []byte) {
			ed, err := tx.Edit([]byte(key), kind)
			must(t, err)
			if ed.Set(name, []byte("12345678")); deadline != 0 {
				ed.SetDeadline(name, deadline)
			}
			ed.Done()
		}
	}
	for what, write := range map[string]func(*Tx, []byte){
		"small keys":      func(tx *Tx, key []byte) { tx.SetString(key, []byte("1"), 0) },
		"expiring keys":   func(tx *Tx, key []byte) { tx.SetString(key, []byte("1"), deadline) },
		"larger values":   func(tx *Tx, key []byte) { tx.SetString(key, []byte(strings.Repeat("v", 1000)), deadline) },
		"a hash":          member(record.Hash, "h", 0),
		"expiring fields": member(record.Hash, "h", deadline),
		"a sorted set":    member(record.SortedSet, "z", 0),
	} {
		s := newTestStore(t, newTestArena(t), 1)
		for i := range 20_000 { // each twice
			tx := s.Begin(1, nil)
			write(tx, fmt.Append(nil, "name:", i/2))
			tx.Commit(record.Index(i + 1))
			s.Release(record.Index(i + 1))
		}
		for s.Reclaim() {
		}
		var file []byte
		snapshot := s.Snapshot()
		for done := false; !done; {
			file, done = snapshot.Next(file, 1<<20)
		}
		snapshot.Close()
		if got, size := s.SnapshotBytes(), int64(len(file)); got < size || got > size*3/2 {
			t.Errorf("%s: it says %d bytes, and a snapshot has %d", what, got, size)
		}
	}
}
