package backup

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"

	"example.com/baton/internal/cli/objects"
)

// versioned counts the markers of deleted objects that listings pass over.
type versioned struct {
	objects.Store
	markers []string
	passed  chan int
}

func (s *versioned) Delete(ctx context.Context, name string) error {
	s.markers = append(s.markers, name)
	return s.Store.Delete(ctx, name)
}

func (s *versioned) List(ctx context.Context, folder, after string) iter.Seq2[string, error] {
	passed := 0
	for _, name := range s.markers {
		if strings.HasPrefix(name, folder) {
			passed++
		}
	}
	s.passed <- passed
	return s.Store.List(ctx, folder, after)
}

func storeMark(t *testing.T, store objects.Store, number int64) markName {
	mark := markName{number, number, number, 1, false}
	if err := objects.Write(t.Context(), store, mark.String(), nil); err != nil {
		t.Fatal(err)
	}
	return mark
}

func TestAMarkInAVersionedBucketPassesOnlyItsOwnThousandsMarkers(t *testing.T) {
	store := &versioned{Store: objects.Folder(t.TempDir()), passed: make(chan int, 3)}
	var last markName
	for number := int64(980); number < 1010; number++ {
		mark := storeMark(t, store, number)
		if err := witness(t.Context(), store, mark, last); err != nil {
			t.Fatal(err)
		}
		passed := 0
		for len(store.passed) > 0 {
			passed += <-store.passed
		}
		if number > 1000 && passed > int(number-1000) {
			t.Errorf("mark %d passed %d markers", number, passed)
		}
		if left, err := listPrefix(t.Context(), store.Store, newestFolder); err != nil || len(left) != 1 {
			t.Fatalf("after mark %d the witnesses are %v: %v", number, left, err)
		}
		last = mark
	}
}

func TestAWitnessInALaterThousandIsSeen(t *testing.T) {
	for _, c := range []struct{ lastIsLeft, itsMarkIsLeft bool }{{true, true}, {false, true}, {false, false}} {
		store := objects.Folder(t.TempDir())
		last, later := storeMark(t, store, 10), storeMark(t, store, 2500)
		err := errors.Join(witness(t.Context(), store, last, markName{}), objects.Write(t.Context(), store, later.in(newestFolder), nil))
		if !c.lastIsLeft {
			err = errors.Join(err, store.Delete(t.Context(), last.in(newestFolder)))
		}
		if !c.itsMarkIsLeft {
			err = errors.Join(err, store.Delete(t.Context(), later.String()))
		}
		if err != nil {
			t.Fatal(err)
		}
		if err := witness(t.Context(), store, storeMark(t, store, 11), last); !errors.Is(err, errOutrun) {
			t.Errorf("with %+v it gives %v", c, err)
		}
	}
}
