package backup

import (
	"testing"

	"example.com/baton/internal/cli/objects"
)

func TestAStalledArchiversMarkHidesNoLaterOne(t *testing.T) {
	store := objects.Folder(t.TempDir())
	for ms, number := range map[int64]int64{10: 1, 20: 2, 30: 2, 40: 3, 50: 2, 60: 4, 70: 4} {
		if err := objects.Write(t.Context(), store, markName{number, ms, ms, 1, false}.String(), nil); err != nil {
			t.Fatal(err)
		}
	}
	if err := witness(t.Context(), store, markName{4, 60, 60, 1, false}, markName{}); err != nil {
		t.Fatal(err)
	}
	c, err := listChain(t.Context(), store)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := c.choose(c.names, nil); err != nil || got.DayMs != 70 {
		t.Errorf("the newest mark is that of %d, and not 70: %v", got.DayMs, err)
	}
	for at := int64(10); at <= 70; at += 5 {
		if got, err := c.choose(c.names, &Moment{Ms: at}); err != nil || got.DayMs != at/10*10 {
			t.Errorf("--at %d goes to the mark of %d: %v", at, got.DayMs, err)
		}
	}
}

func TestOnlyAMarkThatARestoreInsistsOnIsReported(t *testing.T) {
	store := objects.Folder(t.TempDir())
	for _, c := range []struct{ number, ms, wantMs int64 }{{4, 60, 60}, {4, 70, 70}, {4, 65, 70}, {2, 80, 70}, {5, 90, 90}} {
		err := witness(t.Context(), store, markName{c.number, c.ms, c.ms, 1, false}, markName{})
		if w, _ := witnessed(t.Context(), store); w.SteadyMs != c.wantMs || (err == nil) != (c.ms == c.wantMs) {
			t.Errorf("after mark %d of %d, the witness is of %d, with error %v", c.number, c.ms, w.SteadyMs, err)
		}
	}
}

// One archiver's third mark lands after another has reported a later fork of the second.
func TestARestoreGoesToTheLatestMarkWhateverItsNumber(t *testing.T) {
	late, reported := markName{3, 30, 30, 1, false}, markName{2, 40, 40, 2, false}
	c := &chain{names: []markName{late, reported, {2, 20, 20, 1, false}}, witnessed: late}
	if got, err := c.choose(c.names, nil); err != nil || got != reported {
		t.Errorf("it goes to %v: %v", got, err)
	}
}
