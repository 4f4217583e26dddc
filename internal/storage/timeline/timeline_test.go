package timeline_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/storage/timeline"
)

var key = []byte("k")

// model has each row's value by its name.
type model map[string]string

func (m model) set(r timeline.Row) { m[string(r.AppendName(nil))] = string(r.Value(nil)) }

func (m model) remove(doomed func(r timeline.Row) bool) {
	maps.DeleteFunc(m, func(name, value string) bool { return doomed(timeline.Parse([]byte(name), []byte(value))) })
}

func (m model) check(t *testing.T, when string, s *store.Store) {
	t.Helper()
	v, names, size := s.Look(key), slices.Sorted(maps.Keys(m)), 0
	if v.Len() != len(names) {
		t.Fatalf("%s, it has %d rows, want %d", when, v.Len(), len(names))
	}
	for it := range v.All() {
		if string(it.Name) != names[0] || string(it.Value) != m[names[0]] {
			t.Fatalf("%s, it has %q=%q, want %q=%q", when, it.Name, it.Value, names[0], m[names[0]])
		}
		names, size = names[1:], size+len(record.AppendMember(nil, record.Member{Name: it.Name, Value: it.Value}))
	}
	if v.EncodedBytes() != size {
		t.Fatalf("%s, it says that it has %d bytes, and has %d", when, v.EncodedBytes(), size)
	}
}

// change does one random thing to both. Its numbers lie on either side of those that a row's order keeps.
func change(r *rand.Rand, tx *store.Tx, m model) {
	number := func() uint64 {
		return []uint64{0, 1<<16 - 20, 1<<45 - 20, math.MaxUint64 - 40}[r.IntN(4)] + r.Uint64N(41)
	}
	name := func() []byte { return []byte([]string{"", "a", "a\xff", "\xff\xff", "a long name"}[r.IntN(5)]) }
	v, group, consumer := timeline.View{Value: tx.Get(key)}, name(), name()
	inGroup := func(row timeline.Row) bool { return row.Kind >= timeline.Group && string(row.Group) == string(group) }
	switch entries := v.OfKind(timeline.Entry); r.IntN(12) {
	case 0:
		n := r.IntN(1 + min(entries.Len(), []int{10, 100, 1000}[r.IntN(3)]))
		for _, name := range slices.Sorted(maps.Keys(m))[:n] {
			delete(m, name)
		}
		tx.CutRows(key, 0, n)
	case 1:
		if row, ok := v.Group(group); ok {
			timeline.DestroyGroup(tx, key, &row)
			m.remove(inGroup)
		}
	case 2:
		if row := (timeline.Row{Kind: timeline.Consumer, Group: group, Consumer: consumer}); v.Find(&row) {
			timeline.DismissConsumer(tx, key, &row)
			m.remove(func(row timeline.Row) bool {
				return inGroup(row) && row.Kind > timeline.Group && string(row.Consumer) == string(consumer)
			})
		}
	default:
		edit := timeline.Open(tx, key)
		defer edit.Done()
		for _, row := range []timeline.Row{{Kind: timeline.Head, Count: r.Int64()}, {Kind: timeline.Group, Group: group}, {Kind: timeline.Consumer, Group: group, Consumer: consumer}} {
			edit.Set(&row)
			m.set(row)
		}
		for range r.IntN(100) {
			entry := timeline.Row{ID: timeline.ID{Ms: number(), Seq: number()}, Fields: timeline.AppendFields(nil, [][]byte{name(), name()})}
			pending := timeline.Row{Kind: timeline.Pending, Group: group, ID: timeline.ID{Seq: number()}, Consumer: consumer, Count: r.Int64()}
			pendingName := string(pending.AppendName(nil))
			if old, ok := m[pendingName]; ok {
				index := new(timeline.Parse([]byte(pendingName), []byte(old))).Index()
				delete(m, string(index.AppendName(nil)))
				delete(m, pendingName)
			}
			edit.Set(&entry)
			if m.set(entry); r.IntN(4) == 0 {
				edit.Settle(group, pending.ID)
				continue
			}
			edit.Deliver(&pending)
			m.set(pending)
			m.set(pending.Index())
		}
	}
}

func TestRowsSurviveUndoReplaySnapshotsAndCompaction(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r, arena := rand.New(rand.NewPCG(seed, 0)), store.NewArena()
			defer arena.Close()
			s, replica, m := store.New(arena, 1), store.New(arena, 2), model{}
			var snapshot *store.Snapshot
			var loaded *store.Store
			var atSnapshot model
			for i := range record.Index(400) {
				tx, next := s.Begin(1, nil), maps.Clone(m)
				for range 1 + r.IntN(3) {
					change(r, tx, next)
				}
				changes, _ := tx.Changes()
				if tx.Commit(i + 1); r.IntN(4) == 0 {
					s.Undo(i)
				} else {
					m = next
					must(t, replica.Apply(changes))
					s.Release(i + 1)
				}
				if snapshot == nil {
					snapshot, loaded, atSnapshot = s.Snapshot(), store.New(arena, 3), m
				}
				block, done := snapshot.Next(nil, 8<<10)
				if must(t, loaded.Load(block)); done {
					atSnapshot.check(t, "in a snapshot", loaded)
					snapshot.Close()
					loaded.Close()
					snapshot = nil
				}
				if i%20 == 0 {
					for arena.BeginCompaction(); s.Compact(); {
						continue
					}
					arena.EndCompaction()
					m.check(t, "on the active", s)
					m.check(t, "on a replica", replica)
				}
			}
			if snapshot != nil {
				snapshot.Close()
				loaded.Close()
			}
			s.Close()
			for replica.Close(); arena.Reclaim(); {
				continue
			}
			if arena.Used() != 0 {
				t.Errorf("%d bytes were never freed", arena.Used())
			}
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
