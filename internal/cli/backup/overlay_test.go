package backup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// randomChanges replaces, deletes or adds to hashes, some of whose fields have deadlines.
func randomChanges(r *rand.Rand, exists map[string]bool) []byte {
	key, field := fmt.Append(nil, "cart", r.IntN(300)), fmt.Append(nil, "seat", r.IntN(5))
	c := record.Change{Op: record.Patch, Type: record.Hash, Key: key, Value: record.AppendMember(nil, record.Member{Name: field, Value: make([]byte, r.IntN(500))})}
	switch n := r.IntN(1000); {
	case n == 0:
		clear(exists)
		return (&record.Change{Op: record.Clear}).Append(nil)
	case n < 200 || !exists[string(key)]:
		c.Op, exists[string(key)] = record.Put, true
	case n < 300:
		delete(exists, string(key))
		return (&record.Change{Op: record.Delete, Key: key}).Append(nil)
	}
	changes := c.Append(nil)
	if r.IntN(2) == 0 {
		changes = (&record.Change{Op: record.TouchFields, Type: record.Hash, Key: key, Value: record.AppendFieldDeadline(nil, field, 1+r.Int64N(1000))}).Append(changes)
	}
	return changes
}

func TestAnOverlayGivesWhatApplyingEveryChangeGives(t *testing.T) {
	for seed := range uint64(30) {
		r, exists, arena := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}, store.NewArena()
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		old, want, got := store.New(arena, 1), store.New(arena, 1), store.New(arena, 1)
		o, err := newOverlay(t.TempDir())
		must(err)
		for _, to := range []applier{inStore{old}, o} {
			for range 400 {
				changes := randomChanges(r, exists)
				must(to.Apply(changes))
				must(want.Apply(changes))
			}
		}
		_, err = o.layOver(func(add func([]byte) error) error { return addKeys(old, add) }, got.Apply)
		must(err)
		if a, b := listChanges(t, got), listChanges(t, want); !slices.Equal(a, b) {
			t.Errorf("seed %d: its %d changes differ from the %d wanted", seed, len(a), len(b))
		}
		o.close()
		for _, keys := range []*store.Store{old, want, got} {
			keys.Close()
		}
		arena.Close()
	}
}

func listChanges(t *testing.T, keys *store.Store) (all []string) {
	err := addKeys(keys, func(block []byte) error {
		return eachChange(block, func(c *record.Change, _ []byte) {
			for m := range record.Members(c.Value) {
				all = append(all, fmt.Sprintf("%v %s %s %s", c.Op, c.Key, m.Name, m.Value))
			}
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	slices.Sort(all)
	return all
}

func TestKeysThatComeBackAfterAFlushTakeTheirMemoryAgain(t *testing.T) {
	arena := store.NewArena()
	defer arena.Close()
	old := store.New(arena, 1)
	defer old.Close()
	var puts []byte
	for i := range 1000 {
		puts = (&record.Change{Op: record.Put, Type: record.String, Key: fmt.Append(nil, "cart", i), Value: make([]byte, 1000)}).Append(puts)
	}
	o, err := newOverlay(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(old.Apply(puts), o.Apply((&record.Change{Op: record.Clear}).Append(nil)), o.Apply(puts)); err != nil {
		t.Fatal(err)
	}
	growth, err := o.layOver(func(add func([]byte) error) error { return addKeys(old, add) }, func([]byte) error { return nil })
	if got, want := o.memoryAfter(old.Bytes(), growth), old.Bytes(); err != nil || got < want*9/10 || got > want*11/10 {
		t.Errorf("they are said to take %d bytes, and take %d: %v", got, want, err)
	}
}

func TestOnlyARecoveryAfterItExcusesAChangeThatDoesNotFit(t *testing.T) {
	misfit := func(l *testLog) *testLog {
		l.seq++
		change := record.Change{Op: record.Touch, Key: []byte("absent"), Deadline: 1}
		l.records = append(l.records, record.Finish(change.Append(record.Start(nil)), record.KindChanges, l.seq, 100))
		return l
	}
	start, recovery := func() *testLog { return new(testLog).branch(100, record.Branch{}).write(100) }, record.Branch{Lossy: true}
	for l, restores := range map[*testLog]bool{
		misfit(start()).branch(100, recovery).write(100):        true,
		misfit(start()).branch(100, record.Branch{}).write(100): false,
		misfit(start().branch(100, recovery)).write(100):        false,
	} {
		o, err := newOverlay(t.TempDir())
		var base history.Base
		for i := 0; i < len(l.records) && err == nil; i++ {
			err = advance(&base, o, record.Index(i+1), l.records[i], l.branches)
		}
		if err != nil {
			t.Fatal(err)
		}
		keys := 0
		_, err = o.layOver(func(func([]byte) error) error { return nil }, func(block []byte) error {
			return eachChange(block, func(*record.Change, []byte) { keys++ })
		})
		if (err == nil) != restores || restores && keys != 4 {
			t.Errorf("%+v gave %d keys and %v", l.branches, keys, err)
		}
	}
}
