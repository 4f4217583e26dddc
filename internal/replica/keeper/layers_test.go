package keeper

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/testing/simhost"
)

// changeAtRandom makes one change of any kind. Each key keeps to one type.
func changeAtRandom(tx *store.Tx, dice *rand.Rand) {
	n := dice.IntN(120)
	key, value := fmt.Append(nil, n), fmt.Appendf(nil, "%*d", 1<<dice.IntN(11), dice.IntN(10))
	switch op := dice.IntN(400); {
	case op == 0:
		tx.Clear()
	case op < 40:
		tx.Delete(key)
	case op < 60:
		tx.SetDeadline(key, tx.Now()+1+dice.Int64N(300))
	case op < 65 && tx.Get(key).Exists():
		tx.RenameByName(key, fmt.Append(nil, (n+2)%120))
	case op < 70:
		tx.Rename(key, fmt.Append(nil, (n+2)%120))
	case op < 80:
		tx.ExpireDue(100)
	case n%2 == 0:
		tx.SetString(key, value, 0)
	default:
		ed := must(tx.Edit(key, record.Hash))
		for i, first := 0, dice.IntN(200); i < 1<<dice.IntN(9); i++ {
			name := fmt.Append(nil, first+i)
			if _, exists := ed.Get(name); exists && op%2 == 0 {
				ed.SetDeadline(name, (tx.Now()+1+dice.Int64N(300))*dice.Int64N(2))
			} else if op%4 != 0 {
				ed.Set(name, value)
			}
		}
		ed.Done()
	}
}

// contentsOf describes each key of a snapshot. It fails if one comes twice, or after the fields' deadlines.
func contentsOf(t *testing.T, next func() ([]byte, error)) map[string][]string {
	keys, deadlines := map[string][]string{}, false
	for block, err := next(); !errors.Is(err, io.EOF); block, err = next() {
		for block = must(block, err); len(block) > 0; {
			var c record.Change
			block = must(c.Cut(block))
			items := keys[string(c.Key)]
			if (c.Op == record.Put) != (items == nil) || deadlines && c.Op != record.TouchFields {
				t.Fatalf("a %v of key %s is out of place", c.Op, c.Key)
			}
			deadlines = c.Op == record.TouchFields
			if c.Op == record.Put {
				items = append(items, fmt.Sprint(c.Type, c.Deadline))
			}
			if c.Type == record.String {
				items = append(items, string(c.Value))
			} else {
				for m := range record.Members(c.Value) {
					items = append(items, fmt.Sprintf("%t %s=%s", deadlines, m.Name, m.Value))
				}
			}
			slices.Sort(items)
			keys[string(c.Key)] = items
		}
	}
	return keys
}

func blocksOf(sn *store.Snapshot) func() ([]byte, error) {
	done := false
	return func() (block []byte, _ error) {
		for len(block) == 0 {
			if done {
				sn.Close()
				return nil, io.EOF
			}
			block, done = sn.Next(nil, 4096)
		}
		return block, nil
	}
}

func TestALayeredSnapshotReadsAsAWholeOneWould(t *testing.T) {
	layers := 0
	for seed := range uint64(12) {
		world, arena := simhost.NewWorld(seed), store.NewArena()
		h, dice := world.NewMachine("m").Boot(), world.Rand()
		// The twin is a replica, which applies the changes that are not undone. Each is the one with layers on half the seeds.
		active, twin, index := store.New(arena, seed), store.New(arena, seed+1), record.Index(0)
		write := func(changes int) {
			for range changes {
				tx := active.Begin(int64(index+1), nil)
				tx.TakeTime()
				changeAtRandom(tx, dice)
				body, _ := tx.Changes()
				if dice.IntN(8) == 0 {
					tx.Abort()
					continue
				}
				index++
				tx.Commit(index)
				check(twin.Apply(body))
				active.Release(index)
			}
		}
		write(200)
		for range 25 {
			keys := []*store.Store{active, twin}[seed%2]
			base, want := history.Base{Point: record.Point{Index: index}}, contentsOf(t, blocksOf(keys.Snapshot()))
			sn, changed, old := keys.Snapshot(), keys.TakeChanged(), must(history.OpenSnapshot(h.Disk(), blockfile.Owner{}, 0))
			var w snapshotWriter
			if changed == nil || dice.IntN(8) == 0 {
				w = history.CreateWhole(h, blockfile.Owner{}, 0, &base, history.Layering{ID: h.Random()})
			} else {
				layers++
				sn.Only(changed)
				w = history.CreateLayer(h, old, &base, changed.Has, func(int) bool { return true })
			}
			write(dice.IntN(20))
			next := blocksOf(sn)
			for block, err := next(); err == nil; block, err = next() {
				w.Block(block)
				write(dice.IntN(8) / 7)
			}
			check(errors.Join(w.Finish(), w.Install()))
			s := must(history.OpenSnapshot(h.Disk(), blockfile.Owner{}, 0))
			if got := contentsOf(t, s.Next); s.Index != base.Index || !maps.EqualFunc(got, want, slices.Equal) {
				t.Fatalf("seed %d: snapshot %+v at record %d differs", seed, s.Layering, base.Index)
			}
		}
		world.Close()
		arena.Close()
	}
	if layers < 150 {
		t.Errorf("only %d layers were written", layers)
	}
}
