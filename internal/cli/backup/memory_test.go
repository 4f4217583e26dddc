package backup

import (
	"fmt"
	"strings"
	"testing"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

func TestABackupThatGivesNoSizesIsMeasuredByItsElements(t *testing.T) {
	for _, typ := range []record.Type{record.String, record.List, record.Set, record.Hash, record.SortedSet} {
		for _, shape := range [][3]int{{2, 100_000, 0}, {200, 500, 0}, {5000, 10, 0}, {20, 500, 200}} {
			keys, items, padding := shape[0], shape[1], strings.Repeat("x", shape[2])
			arena := store.NewArena()
			s, c := store.New(arena, 1), record.Change{Op: record.Put, Type: typ}
			for i := range items {
				m := record.Member{Name: fmt.Appendf(nil, "%05d%s", i, padding)}
				if typ == record.Hash || typ == record.SortedSet {
					m.Value = make([]byte, 8)
				}
				if typ == record.List {
					c.Value = record.AppendElement(c.Value, m.Name)
				} else {
					c.Value = record.AppendMember(c.Value, m)
				}
			}
			for i := range keys {
				c.Key = fmt.Append(nil, i)
				if err := s.Apply(c.Append(nil)); err != nil {
					t.Fatal(err)
				}
			}
			if got := measureSnapshot(t, s); got < s.Bytes()*8/9 || got > s.Bytes()*5/4 {
				t.Errorf("%d of type %v with %d items take %d bytes, and count as %d", keys, typ, items, s.Bytes(), got)
			}
			arena.Close()
		}
	}
}

func measureSnapshot(t *testing.T, s *store.Store) (memory int64) {
	snapshot, f := s.Snapshot(), File{Keys: int64(s.Len()), Bytes: s.SnapshotBytes()}
	defer snapshot.Close()
	err := f.measure(func(add func([]byte) error) (err error) {
		for done := false; !done && err == nil; {
			var block []byte
			block, done = snapshot.Next(nil, 64<<10)
			err = add(block)
		}
		return err
	}, &memory)(func([]byte) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	return memory
}
