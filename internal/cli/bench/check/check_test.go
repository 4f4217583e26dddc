package check

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/anishathalye/porcupine"
)

// world is one key in a correct store, and callers whose requests start, take effect and end in random order.
type world struct {
	random   *rand.Rand
	now      int64
	checker  *Checker
	register Register
	applied  []Version
	flights  []*flight
	streamed int
	cursor   Cursor
	lie      int // a read is answered with a recent value, in place of the newest, once in so many
	history  []porcupine.Operation
	found    []Kind
}

type flight struct {
	write, ran bool
	outcome    Outcome
	start      int64
	version    Version
	floor      Floor
}

var streamed = Rules{Changes: 1}

func newWorld(seed uint64, consumers int) *world {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), applied: []Version{Absent}, streamed: 1}
	w.checker = New(func() int64 { return w.now }, consumers)
	return w
}

func (w *world) note(kind Kind) {
	if kind != "" {
		w.found = append(w.found, kind)
	}
}

func (w *world) step(callers int, start bool) {
	w.now++
	oldest := w.now
	for _, f := range w.flights {
		oldest = min(oldest, f.start)
	}
	w.checker.Advance(oldest)
	if w.checker.consumers != 0 && w.streamed < len(w.applied) && w.random.IntN(2) == 0 {
		_, kind := w.register.Deliver(streamed, 0, &w.cursor, w.applied[w.streamed], w.now)
		w.note(kind)
		w.streamed++
	}
	i := w.random.IntN(callers)
	switch {
	case i < len(w.flights) && !w.flights[i].ran:
		w.apply(w.flights[i])
	case i < len(w.flights):
		w.end(w.flights[i])
		w.flights = slices.Delete(w.flights, i, i+1)
	case start && w.random.IntN(2) == 0:
		w.flights = append(w.flights, &flight{start: w.now, floor: w.register.BeginRead()})
	case start:
		w.flights = append(w.flights, &flight{start: w.now, write: true, version: w.register.BeginWrite(w.checker, streamed, w.now)})
	}
}

func (w *world) apply(f *flight) {
	f.ran, f.outcome = true, Applied
	switch newest := len(w.applied) - 1; {
	case !f.write && w.lie > 0 && w.random.IntN(w.lie) == 0:
		f.version = w.applied[max(0, newest-1-w.random.IntN(2))]
	case !f.write:
		f.version = w.applied[newest]
	case w.random.IntN(10) == 0:
		f.outcome = Refused
	default:
		w.applied = append(w.applied, f.version)
	}
}

func (w *world) end(f *flight) {
	if f.write {
		w.note(w.register.EndWrite(streamed, f.version, f.outcome, w.now))
	} else {
		w.note(w.register.EndRead(streamed, f.floor, f.version, f.start, w.now))
	}
	if f.outcome == Applied && w.lie > 0 {
		w.history = append(w.history, porcupine.Operation{Input: f, Call: f.start, Return: w.now})
	}
}

func TestAHotKeyPassesInBoundedMemory(t *testing.T) {
	for consumers := range 2 {
		w := newWorld(1, consumers)
		for range 500_000 {
			w.step(100, true)
		}
		if len(w.found) > 0 || w.checker.Retained() > 5000 {
			t.Errorf("%d writes: found %v, retained %d", len(w.applied), w.found, w.checker.Retained())
		}
	}
}

func TestMemoryComesBackAfterAStall(t *testing.T) {
	w := newWorld(1, 0)
	for n := range int64(100_000) {
		if w.now = 2*n + 1; n > 10_000 {
			w.checker.Advance(w.now)
		}
		w.register.EndWrite(Rules{}, w.register.BeginWrite(w.checker, Rules{}, w.now), Applied, w.now+1)
	}
	if w.checker.Retained() > 16 {
		t.Errorf("retained %d", w.checker.Retained())
	}
}

func TestVerdictsAgreeWithAFullSearch(t *testing.T) {
	model := porcupine.Model{
		Init: func() any { return Absent },
		Step: func(state, input, _ any) (bool, any) {
			f := input.(*flight)
			return f.write || f.version == state, f.version
		},
	}
	var wrong, caught int
	for seed := range uint64(5000) {
		w := newWorld(seed, 0)
		w.lie = 10
		for n := 0; n < 100 || len(w.flights) > 0; n++ {
			w.step(2+int(seed%7), n < 100)
		}
		legal := porcupine.CheckOperations(model, w.history)
		if legal && len(w.found) > 0 {
			t.Fatalf("seed %d: %v in a linearizable history", seed, w.found)
		}
		if !legal {
			wrong++
			caught += min(len(w.found), 1)
		}
	}
	if t.Logf("caught %d of %d", caught, wrong); caught < wrong*95/100 || wrong == 0 {
		t.Error("too few")
	}
}

func TestReadsMustAgreeOnTheOrderOfOverlappingWrites(t *testing.T) {
	c := New(func() int64 { return 1 }, 0)
	var r Register
	a, b := r.BeginWrite(c, Rules{}, 1), r.BeginWrite(c, Rules{}, 2)
	r.EndWrite(Rules{}, a, Applied, 3)
	r.EndWrite(Rules{}, b, Applied, 4)
	got := []Kind{r.EndRead(Rules{}, r.BeginRead(), a, 5, 6), r.EndRead(Rules{}, r.BeginRead(), b, 7, 8)}
	if !slices.Equal(got, []Kind{"", StaleRead}) {
		t.Errorf("got %q", got)
	}
}

func TestAWriteInDoubtMayLandLateButOnlyOnce(t *testing.T) {
	now := int64(0)
	tick := func() int64 { now++; return now }
	c := New(tick, 0)
	var r Register
	read := func(v Version) Kind { return r.EndRead(Rules{}, r.BeginRead(), v, tick(), tick()) }
	write := func(outcome Outcome) Version {
		c.Advance(tick())
		v := r.BeginWrite(c, Rules{}, tick())
		r.EndWrite(Rules{}, v, outcome, tick())
		return v
	}
	doubtful := write(Maybe)
	for range 100 {
		write(Applied)
	}
	first := read(doubtful)
	write(Applied)
	if second := read(doubtful); first != "" || second != StaleRead {
		t.Errorf("got %q, then %q", first, second)
	}
}

func TestSequences(t *testing.T) {
	var s Sequence
	if got := []Kind{s.Next(5), s.Next(6), s.Next(6), s.Next(8)}; !slices.Equal(got, []Kind{"", "", StreamRepeat, StreamGap}) {
		t.Errorf("got %q", got)
	}
}
