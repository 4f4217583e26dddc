package store_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

func TestAnyRangeCanBeRemovedWithinOneRecord(t *testing.T) {
	const members, nameBytes, deadline = 1200, 64 << 10, 1 << 50 // 75 MiB
	key := []byte("ranking")
	ranks := func(s *store.Store) (scores []int) {
		tx := s.Begin(1, nil)
		defer tx.Abort()
		for it := range tx.Get(key).All() {
			scores = append(scores, int(it.Score()))
		}
		if got := tx.Get(key).Deadline(); got != deadline {
			t.Errorf("the deadline is %d", got)
		}
		return scores
	}
	arena := store.NewArena()
	defer arena.Close()
	for _, c := range []struct {
		from, to int
		ops      []record.Op
	}{
		{10, 400, []record.Op{record.Patch}},
		{10, 1100, []record.Op{record.Put}},
		{300, 900, []record.Op{record.Patch, record.Cut}},
	} {
		active, replica := store.New(arena, 1), store.New(arena, 2)
		for _, s := range []*store.Store{active, replica} {
			tx := s.Begin(1, nil)
			ed, _ := tx.Edit(key, record.SortedSet)
			for i := range members {
				ed.SetScore(fmt.Appendf(make([]byte, nameBytes), "%d", i), float64(i))
			}
			ed.Done()
			tx.SetDeadline(key, deadline)
			tx.Commit(1)
			s.Release(1)
		}
		before := ranks(active)
		want := slices.Delete(slices.Clone(before), c.from, c.to)

		tx := active.Begin(1, record.Start(nil))
		tx.RemoveRanks(key, c.from, c.to)
		buf, count := tx.Changes()
		body := slices.Clone(record.Finish(buf, record.KindChanges, record.Seq(count), 1).Body())
		tx.Commit(2)
		var ops []record.Op
		for rest, change := body, new(record.Change); len(rest) > 0; ops = append(ops, change.Op) {
			rest, _ = change.Cut(rest)
		}
		if len(buf) > record.MaxBytes || !slices.Equal(ops, c.ops) {
			t.Errorf("ranks %d to %d were logged as %v, in %d bytes", c.from, c.to, ops, len(buf))
		}
		if err := replica.Apply(body); err != nil || !slices.Equal(ranks(replica), want) || !slices.Equal(ranks(active), want) {
			t.Errorf("ranks %d to %d were not removed alike from both copies: %v", c.from, c.to, err)
		}
		if active.Undo(1); !slices.Equal(ranks(active), before) {
			t.Errorf("ranks %d to %d did not come back", c.from, c.to)
		}
		active.Close()
		replica.Close()
	}
}
