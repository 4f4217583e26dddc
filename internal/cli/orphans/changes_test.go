package orphans

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/baton/changes"
	"example.com/baton/internal/platform/system"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// setAside stores an orphan with some of its changes, and returns its folder. Each change has a key of its own.
func setAside(t *testing.T, o *history.Orphan, holds func(key string) bool) string {
	dir := t.TempDir()
	h, err := system.Open(dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer h.Close()
	w := history.CreateOrphan(h.Disk(), blockfile.Owner{}, o)
	for seq := o.Kept + 1; seq <= o.Last.Seq; seq++ {
		i := record.Index(2 * seq)
		if key := fmt.Sprint(o.Branches.At(i), seq); holds(key) {
			put := record.Change{Op: record.Put, Type: record.String, Key: []byte(key)}
			err = errors.Join(err, w.Records(i, record.Run(record.Finish(put.Append(record.Start(nil)), record.KindChanges, seq, 1))))
		}
	}
	if err := errors.Join(err, w.Commit()); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestEveryChangeThatAnyMemberHasIsPrintedOnce(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var dirs []string
		givenUp, held := map[string]bool{}, map[string]bool{}
		for member := range 3 {
			last := record.Seq(3 + random.IntN(6))
			o := &history.Orphan{Partitions: 1, Kept: 1, Last: record.Point{Index: record.Index(2 * last), Seq: last}, Branches: record.FailoverLog{{ID: 1, Index: 1}}}
			if random.IntN(3) == 0 { // its last change is its own
				o.Branches = append(o.Branches, record.Branch{ID: record.BranchID(2 + member), Index: o.Last.Index - 1, Seq: last - 1})
			}
			dirs = append(dirs, setAside(t, o, func(key string) bool {
				if givenUp[key] = true; random.IntN(3) == 0 {
					return false
				}
				held[key] = true
				return true
			}))
		}
		files, err := Find(dirs, false)
		if err != nil {
			t.Fatal(err)
		}
		var printed []string
		err = Print(io.Discard, files, (*File).Changes, func(line []byte, _ *changes.Event, c *changes.Change) []byte {
			printed = append(printed, string(c.Key))
			return line
		})
		if len(files) > 1 {
			slices.Sort(printed)
		}
		if want := slices.Sorted(maps.Keys(held)); !slices.Equal(printed, want) || (err == nil) != (len(held) == len(givenUp)) {
			t.Fatalf("seed %d: of %d changes the files have %q, and it printed %q: %v", seed, len(givenUp), want, printed, err)
		}
	}
}

func TestATailIsReadOnlyOnRequest(t *testing.T) {
	o := &history.Orphan{Tail: true, Partitions: 1, Kept: 1, Last: record.Point{Index: 4, Seq: 2}, Branches: record.FailoverLog{{ID: 1, Index: 1}}}
	dirs := []string{setAside(t, o, func(string) bool { return true })}
	if files, err := Find(dirs, false); err != nil || len(files) > 0 {
		t.Errorf("it is among %d orphans: %v", len(files), err)
	}
	files, err := Find(dirs, true)
	if err != nil {
		t.Fatal(err)
	}
	printed := 0
	count := func(line []byte, _ *changes.Event, _ *changes.Change) []byte { printed++; return line }
	if err := Print(io.Discard, files, (*File).Changes, count); err != nil || printed != 1 {
		t.Errorf("%d changes were printed: %v", printed, err)
	}
	if err := Print(io.Discard, files, (*File).Keys, count); err == nil {
		t.Error("it passed for a whole copy")
	}
}
