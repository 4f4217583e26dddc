package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"example.com/baton/internal/storage/record"
)

// randomChange often repeats a key and a length, and now and then does not fit its key or is cut short.
func randomChange(dice *rand.Rand) []byte {
	value := func() []byte { return []byte(strings.Repeat(fmt.Sprint(dice.IntN(10)), 1+dice.IntN(5)/4)) }
	c := record.Change{Op: record.Put, Type: record.Hash, Key: fmt.Append(nil, "key", dice.IntN(6))}
	for range 1 + dice.IntN(3) {
		c.Value = record.AppendMember(c.Value, record.Member{Name: fmt.Append(nil, dice.IntN(3)), Value: value(), Removed: dice.IntN(20) == 0})
	}
	switch n := dice.IntN(40); {
	case n < 20:
		c.Op = record.Patch
	case n < 25:
		c.Type, c.Value, c.Deadline = record.String, value(), int64(dice.IntN(3))
	case n < 26:
		c = record.Change{Op: record.Delete, Key: c.Key}
	case n < 27:
		c.Op, c.Value = record.Patch, c.Value[:len(c.Value)-1]
	case n < 28:
		return []byte{0}
	}
	return c.Append(nil)
}

func contentsOf(sn *Snapshot) map[string]string {
	defer sn.Close()
	all := map[string]string{}
	changes, _ := sn.Next(nil, 1<<20)
	for c := (record.Change{}); len(changes) > 0; {
		changes, _ = c.Cut(changes)
		all[string(c.Key)] = string(c.Append(nil))
	}
	return all
}

// Redo takes one record at a time, and writes over nothing.
func TestARunHasTheEffectOfItsRecordsAndLeavesASnapshotAlone(t *testing.T) {
	a, dice := newTestArena(t), rand.New(rand.NewPCG(3, 4))
	s, reference := newTestStore(t, a, 1), newTestStore(t, a, 1)
	var index record.Index
	for round := range 2000 {
		before := contentsOf(reference.Snapshot())
		var run record.Run
		var firstErr error
		for range dice.IntN(12) {
			b := record.Start(nil)
			for range dice.IntN(5) {
				b = append(b, randomChange(dice)...)
			}
			r := record.Finish(b, record.KindChanges, 0, 0)
			index++
			if err := reference.Redo(r.Body(), index); firstErr == nil {
				firstErr = err
			}
			reference.Release(index)
			run = append(run, r...)
		}
		var open *Snapshot
		if dice.IntN(2) == 0 {
			open = s.Snapshot()
		}
		if err := s.ApplyRun(run); fmt.Sprint(err) != fmt.Sprint(firstErr) {
			t.Fatalf("round %d: got the error %v, want %v", round, err, firstErr)
		}
		if open != nil && !maps.Equal(contentsOf(open), before) {
			t.Fatalf("round %d: the run changed a snapshot", round)
		}
		if got, want := contentsOf(s.Snapshot()), contentsOf(reference.Snapshot()); !maps.Equal(got, want) {
			t.Fatalf("round %d: got %q, want %q", round, got, want)
		}
	}
}
