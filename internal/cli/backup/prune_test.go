package backup

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/cli/objects/buckettest"
	"example.com/baton/internal/format"
)

// A madeMark is at the hour of its number, and has its snapshots unless it is early.
type madeMark struct {
	number, from int64
	early        bool
}

func madeSnapshot(from int64) string { return numbered(snapshotsFolder, from) + "set/partition-00000" }

func madeArchive(t *testing.T, marks ...madeMark) objects.Store {
	buckettest.Start(t)
	store, err := objects.Open("s3://backups/shop")
	for i := 0; i < len(marks) && err == nil; i++ {
		m, ms := marks[i], marks[i].number*time.Hour.Milliseconds()
		l := link{Name: markName{m.number, ms, ms, uint64(i), m.early}, From: m.from, Cluster: Manifest{Level: format.Level4}}
		if err = l.write(t.Context(), store); err == nil {
			err = objects.Write(t.Context(), store, madeSnapshot(m.from), nil)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// setsAfterPruning returns the numbers of those that are left.
func setsAfterPruning(t *testing.T, store objects.Store, keep time.Duration) (sets []int64) {
	if err := prune(t.Context(), store, "", ArchiveOptions{Keep: keep, Parallel: 1}); err != nil {
		t.Fatal(err)
	}
	for from := range int64(10) {
		if _, err := objects.Read(t.Context(), store, madeSnapshot(from)); err == nil {
			sets = append(sets, from)
		}
	}
	return sets
}

func TestASetThatBeganAmongEarlyMarksOustsNoKeptOne(t *testing.T) {
	store := madeArchive(t, []madeMark{{1, 1, true}, {2, 1, true}, {3, 1, true}, {4, 2, false}, {5, 2, false}, {6, 4, false}}...)
	if sets := setsAfterPruning(t, store, 100*time.Hour); !slices.Equal(sets, []int64{2, 4}) {
		t.Errorf("the sets %v are left", sets)
	}
}

func TestALateBeginningOustsNoKeptSet(t *testing.T) {
	store := madeArchive(t, []madeMark{{1, 1, true}, {2, 1, true}, {3, 2, false}, {3, 3, true}, {4, 3, true}}...)
	if sets := setsAfterPruning(t, store, 100*time.Hour); !slices.Equal(sets, []int64{2, 3}) {
		t.Errorf("the sets %v are left", sets)
	}
}

// A curtStore ends one of its listings after so many names, with no error.
type curtStore struct {
	objects.Store
	listing, names int
}

func (s *curtStore) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	if s.listing--; s.listing != -1 {
		return s.Store.List(ctx, folder, after)
	}
	return func(yield func(string, error) bool) {
		for name, err := range s.Store.List(ctx, folder, after) {
			if s.names--; s.names < 0 || !yield(name, err) {
				return
			}
		}
	}
}

// Its fifth mark has a fork that renewed the snapshots, and that no other follows.
var renewedTwice = []madeMark{{1, 1, true}, {2, 2, false}, {3, 3, false}, {4, 3, false}, {5, 4, false}, {5, 3, false}, {6, 3, false}, {7, 7, false}, {8, 7, false}}

func TestAListingThatEndsTooSoonCostsNoKeptMoment(t *testing.T) {
	for listing := range 6 {
		for names := range len(renewedTwice) {
			store := &curtStore{madeArchive(t, renewedTwice...), listing, names}
			if sets := setsAfterPruning(t, store, 3*time.Hour); !slices.Contains(sets, 3) {
				t.Errorf("with %d names in listing %d, the sets %v are left", names, listing, sets)
			}
			if sets := setsAfterPruning(t, store.Store, 3*time.Hour); sets[len(sets)-1] != 7 || sets[0] < 3 {
				t.Errorf("after a sound listing, the sets %v are left", sets)
			}
		}
	}
}

func TestAPinExpires(t *testing.T) {
	for age, want := range map[time.Duration]int64{23 * time.Hour: 2, 25 * time.Hour: 7} {
		store := madeArchive(t, append(slices.Clone(renewedTwice), madeMark{9, 7, false})...)
		pin := fmt.Sprintf("%s2-%d-x", pinPrefix, time.Now().Add(-age).UnixMilli())
		if err := objects.Write(t.Context(), store, pin, nil); err != nil {
			t.Fatal(err)
		}
		if sets := setsAfterPruning(t, store, time.Hour); sets[0] != want {
			t.Errorf("after %s the sets %v are left", age, sets)
		}
	}
}

func TestALateMarkWithALowNumberIsKept(t *testing.T) {
	store, ms := madeArchive(t, append(slices.Clone(renewedTwice), madeMark{9, 7, false})...), 8*time.Hour.Milliseconds()
	l := link{Name: markName{6, ms, ms, 1, false}, From: 3, Cluster: Manifest{Level: format.Level4}}
	if err := l.write(t.Context(), store); err != nil {
		t.Fatal(err)
	}
	if sets := setsAfterPruning(t, store, 2*time.Hour); sets[0] != 3 {
		t.Errorf("the sets %v are left", sets)
	}
}

// Its third mark is whole, and gaps have cut off the sets 5 and 7.
var cutTwice = []madeMark{{1, 1, true}, {2, 2, false}, {3, 2, false}, {4, 4, true}, {5, 4, true}, {6, 6, true}, {7, 6, true}, {8, 8, true}}

func TestSetsThatGapsCutOffAreDeletedUnlessAStalledMarkMayListOne(t *testing.T) {
	for manifest, want := range map[int64][]int64{2: {2, 4, 9}, 7: {2, 4, 7, 9}, 5: {2, 4, 5, 9}} {
		store := madeArchive(t, cutTwice...)
		for _, name := range []string{madeSnapshot(5), madeSnapshot(7), madeSnapshot(9), numbered(snapshotsFolder, manifest) + "set/manifest-x"} {
			if err := objects.Write(t.Context(), store, name, nil); err != nil {
				t.Fatal(err)
			}
		}
		if sets := setsAfterPruning(t, store, time.Hour); !slices.Equal(sets, want) {
			t.Errorf("with a manifest in set %d, the sets %v are left", manifest, sets)
		}
		for number := manifest - 1; manifest > 2 && number <= 8; number++ {
			if marks, err := listPrefix(t.Context(), store, numbered(marksFolder, number)); len(marks) == 0 {
				t.Errorf("with a manifest in set %d, mark %d is gone: %v", manifest, number, err)
			}
		}
	}
}

func TestAListingThatEndsAmongEarlyMarksCostsNoKeptMoment(t *testing.T) {
	store := madeArchive(t, cutTwice...)
	for names := range len(cutTwice) {
		for _, listing := range []int{1, 0, 2} {
			if sets := setsAfterPruning(t, &curtStore{store, listing, names}, time.Hour); !slices.Contains(sets, 2) {
				t.Fatalf("with %d names in listing %d, the sets %v are left", names, listing, sets)
			}
		}
	}
}

func TestADroppedRenewalWithdrawsItsManifestUnlessAMarkMayListIt(t *testing.T) {
	for _, listed := range []bool{false, true} {
		r := &renewal{plan: plan{Set: Manifest{store: madeArchive(t), Level: format.Level4}, ShareSize: 1}, done: make(chan struct{})}
		r.listed.Store(listed)
		ctx, cancel := context.WithCancelCause(t.Context())
		r.cancel = cancel
		go func() {
			<-r.done
			(&archiver{renewal: r}).dropRenewal()
		}()
		r.run(ctx, newActives(nil, 1, new(Progress)), nil, ArchiveOptions{})
		if _, err := objects.Read(t.Context(), r.Set.store, r.manifestName()); (err == nil) != listed {
			t.Errorf("listed is %t, and reading it gives %v", listed, err)
		}
	}
}
