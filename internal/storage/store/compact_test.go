package store

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/baton/internal/storage/record"
)

// keptFreeBytes is what an arena may keep resident beside its slabs: free pages, and the chunks' headers.
const keptFreeBytes = 34 << 20

// finish takes steps until there are no more, and counts them.
func finish(step func() (more bool)) (steps int) {
	for more := true; more; steps++ {
		more = step()
	}
	return steps
}

// compactAll does what a node does when its arena is sparse, and returns the number of steps.
func compactAll(a *Arena, stores ...*Store) (steps int) {
	for passes := 0; a.Sparse() && passes < 3; passes++ {
		a.BeginCompaction()
		for _, s := range stores {
			steps += finish(s.Compact)
		}
		a.EndCompaction()
	}
	finish(a.Reclaim)
	return steps
}

func TestRefillsWithOtherSizesDoNotAddUp(t *testing.T) {
	const limit = 96 << 20
	a, dice := newTestArena(t), rand.New(rand.NewPCG(1, 2))
	d, next := newDriver(t, a, 64), 0
	for _, size := range []int{256, 420, 1000, 3000, 27_000, 100_000, 300} {
		first, value := next, make([]byte, size)
		for ; a.Used() < limit; next++ {
			tx, key := d.begin(next)
			tx.SetString(key, value, 0)
			d.commit(tx)
		}
		if a.Resident() > limit*5/4+keptFreeBytes {
			t.Fatalf("with values of %d bytes, %d MiB are resident for %d in use", size, a.Resident()>>20, a.Used()>>20)
		}
		for i := first; i < next; i++ {
			if tx, key := d.begin(i); dice.IntN(20) > 0 {
				tx.Delete(key)
				d.commit(tx)
			}
		}
		for _, s := range d.stores {
			s.Release(d.index)
		}
		compactAll(a, d.stores...)
	}
}

func TestCompactionReachesIntoLargeCollections(t *testing.T) {
	const items = 120_000
	for _, typ := range []record.Type{record.Hash, record.Set, record.SortedSet, record.List} {
		t.Run(typ.String(), func(t *testing.T) {
			a, dice := newTestArena(t), rand.New(rand.NewPCG(1, 2))
			d, name := newDriver(t, a, 1), make([]byte, 200)
			s := d.stores[0]
			// The items of two keys lie mixed, and the larger is deleted.
			for i := range items {
				key := min(dice.IntN(4), 1)
				switch numbered(name, i); typ {
				case record.List:
					tx, k := d.begin(key)
					must(t, tx.Splice(k, 0, 0, name))
					d.commit(tx)
				case record.SortedSet:
					d.edit(key, typ, func(ed *Editor) { ed.SetScore(name, dice.Float64()) })
				default:
					d.edit(key, typ, func(ed *Editor) { ed.Set(name, nil) })
				}
			}
			tx, key := d.begin(1)
			tx.Delete(key)
			d.commit(tx)
			s.Release(d.index)
			finish(s.Reclaim)
			want, slack, used := dump(s), a.blocks.Slack(), s.Bytes()
			sn := s.Snapshot()
			got, _ := sn.Next(nil, 1) // so that it holds the collection
			steps := compactAll(a, s)
			for done := false; !done; {
				got, done = sn.Next(got, 1<<20)
			}
			sn.Close()
			finish(s.Reclaim)
			loaded := newTestStore(t, a, 0)
			must(t, loaded.Apply(got))
			if !bytes.Equal(dump(s), want) || !slices.Equal(dump(loaded), want) {
				t.Fatal("the collection, or a snapshot of it, has changed")
			}
			loaded.Close()
			finish(a.Reclaim)
			compactAll(a, s)
			if slack < 16<<20 || a.Sparse() || s.Bytes() != used || steps < 20 {
				t.Fatalf("in %d steps the slack went from %d to %d, and the store from %d to %d", steps, slack, a.blocks.Slack(), used, s.Bytes())
			}
		})
	}
}
