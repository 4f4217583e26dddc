package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/baton/internal/storage/record"
)

func TestHurriedSnapshotsAgainstModel(t *testing.T) {
	shapes := []struct{ keys, names, steps int }{{4, 6, 1000}, {6, 400, 400}, {4000, 4, 150}}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			shape, a := shapes[seed%uint64(len(shapes))], newTestArena(t)
			w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), arena: a, keys: shape.keys, names: shape.names, now: 1000,
				active: newTestStore(t, a, seed), replica: newTestStore(t, a, ^seed), model: model{}, saved: model{}}
			for range shape.steps {
				if w.step(); w.snapshot != nil {
					w.snapshot.Hurry(w.IntN(4) > 0)
				}
			}
			w.endSnapshot()
		})
	}
}

// The writer sets, adds and deletes keys whenever the snapshot keeps little, as a copy lets it.
func TestAHurriedSnapshotGivesEachKeyOnceAndLetsWritesGoOn(t *testing.T) {
	for _, shape := range []struct{ keys, bytes int }{{200, 200_000}, {10_000, 4000}, {200_000, 100}} {
		for _, layer := range []bool{false, true} {
			dice, s, values := rand.New(rand.NewPCG(1, 2)), newTestStore(t, newTestArena(t), 1), map[string]string{}
			write := func(n int, deletes bool) {
				key := fmt.Sprint("key", n)
				c := record.Change{Op: record.Delete, Key: []byte(key)}
				if delete(values, key); !deletes {
					values[key] = strings.Repeat(fmt.Sprintf("%010d", dice.Uint32()), shape.bytes/10)
					c.Op, c.Type, c.Value = record.Put, record.String, []byte(values[key])
				}
				must(t, s.Apply(c.Append(nil)))
			}
			for n := range shape.keys {
				write(n, false)
			}
			s.TakeChanged()
			for n := range shape.keys {
				write(n/2*2, false)
			}
			changed, want, sn := s.TakeChanged(), maps.Clone(values), s.Snapshot()
			if layer {
				sn.Only(changed)
				maps.DeleteFunc(want, func(key, _ string) bool { return !changed.Has([]byte(key)) })
			}
			sn.Hurry(true)
			const allowed = 2 << 20
			writes, writesByHalf, given, start := 0, 0, map[string]string{}, s.Bytes()
			for done := false; !done; {
				for most, _ := sn.Pinned(); most < allowed && writes < shape.keys; most, _ = sn.Pinned() {
					write(dice.IntN(shape.keys*9/8), dice.IntN(8) == 0)
					writes++
				}
				if grown := s.Bytes() - start; grown > 2*allowed {
					t.Fatalf("%+v: the store has grown by %d bytes", shape, grown)
				}
				var block []byte
				block, done = sn.Next(nil, 64<<10)
				for c := (record.Change{}); len(block) > 0; {
					block, _ = c.Cut(block)
					if _, twice := given[string(c.Key)]; twice {
						t.Fatalf("%+v: %s is given twice", shape, c.Key)
					}
					given[string(c.Key)] = string(c.Value)
				}
				if len(given) < len(want)/2 {
					writesByHalf = writes
				}
			}
			if sn.Close(); !maps.Equal(given, want) {
				t.Errorf("%+v: it gave %d keys, which are not the %d that it began with", shape, len(given), len(want))
			}
			if writesByHalf < shape.keys/5 {
				t.Errorf("%+v: only %d writes ran in the snapshot's first half", shape, writesByHalf)
			}
		}
	}
}

func TestASnapshotLetsGoOfWhatItHasGivenOfALargeCollection(t *testing.T) {
	const members = 50_000
	for _, kind := range []record.Type{record.Hash, record.SortedSet, record.List} {
		s, loaded := newTestStore(t, newTestArena(t), 1), newTestStore(t, newTestArena(t), 2)
		var items []byte
		for i := range members {
			it := Item{Name: fmt.Append(nil, i), Value: fmt.Appendf(nil, "%08d", i)}
			items = it.appendTo(items, kind)
		}
		put, remove := record.Change{Op: record.Put, Type: kind, Key: []byte("k"), Value: items}, record.Change{Op: record.Delete, Key: []byte("k")}
		must(t, s.Apply(put.Append(nil)))
		want, whole, sn := readStore(t, s), s.Bytes(), s.Snapshot()
		must(t, s.Apply(remove.Append(nil)))
		for given, done := 0, false; !done; {
			var block []byte
			block, done = sn.Next(nil, 4<<10)
			must(t, loaded.Apply(block))
			if given += len(block); given > len(items)*3/4 && s.Bytes() > whole/2 {
				t.Fatalf("with three quarters of a %v out, the snapshot keeps %d bytes of %d", kind, s.Bytes(), whole)
			}
		}
		sn.Close()
		requireHolds(t, "snapshot", loaded, want)
	}
}

func TestASnapshotLetsGoOfWhatItHasGivenOfAClearedStore(t *testing.T) {
	const keys = 100_000
	s, loaded := newTestStore(t, newTestArena(t), 1), newTestStore(t, newTestArena(t), 2)
	for i := range keys {
		c := record.Change{Op: record.Put, Type: record.String, Key: fmt.Append(nil, i), Value: make([]byte, 200)}
		must(t, s.Apply(c.Append(nil)))
	}
	want, whole, sn, cleared := readStore(t, s), s.Bytes(), s.Snapshot(), false
	for done := false; !done; {
		var block []byte
		block, done = sn.Next(nil, 64<<10)
		must(t, loaded.Apply(block))
		if !cleared && loaded.Len() > keys/2 {
			must(t, s.Apply((&record.Change{Op: record.Clear}).Append(nil)))
			cleared = true
		}
		if loaded.Len() > keys*3/4 && s.Bytes() > whole/2 {
			t.Fatalf("with three quarters out, the snapshot keeps %d bytes of %d", s.Bytes(), whole)
		}
	}
	sn.Close()
	requireHolds(t, "snapshot", loaded, want)
}
