package admit

import (
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/platform/host"
)

func newTurns() *Turns {
	config := base.Config{Workers: 1, Timeout: base.DefaultTimeout, RefuseAfter: base.DefaultRefuseAfter}
	return &Turns{Thread: &base.Thread{Process: &base.Process{Config: config}, Now: host.Instant(time.Second)}}
}

func TestInACrowdABatchIsRefusedOnlyIfItIsHugeOverdueOrForManyNodes(t *testing.T) {
	for name, c := range map[string]struct {
		bytes, added, nodes int
		waited              time.Duration
		refused             bool
	}{
		"a long batch":        {13 << 10, 0, 4, 300 * time.Millisecond, false},
		"one that is overdue": {13 << 10, 0, 4, 600 * time.Millisecond, true},
		"one for many nodes":  {13 << 10, 0, 60, 300 * time.Millisecond, true},
		"a short one":         {4 << 10, 0, 4, 600 * time.Millisecond, false},
		"a huge one":          {64 << 10, 0, 4, 300 * time.Millisecond, true},
		"a flood":             {4 << 10, 100, 4, 300 * time.Millisecond, true},
	} {
		turns, client := newTurns(), new(Waiter)
		turns.Overload.CrowdedUntil = host.Never
		turns.LinksUp.Store(int64(c.nodes))
		turns.FallsBehind(client, Input{Backlog: c.bytes})
		turns.Now = turns.Now.Add(c.waited)
		if refused := turns.FallsBehind(client, Input{Backlog: c.bytes, Received: int64(c.added), Waited: c.waited}); refused != c.refused {
			t.Errorf("%s: refused is %v", name, refused)
		}
	}
}

// The first of two clients spends some of its turn, something happens, and it joins the line again.
func TestOnlyAClientWhoseTurnWasCutShortKeepsItsPlace(t *testing.T) {
	for name, c := range map[string]struct {
		spent     int
		meanwhile func(*Turns, *Waiter)
		want      []int // the turns that it then has before the other's
	}{
		"cut short":                     {1000, func(*Turns, *Waiter) {}, []int{leastWorkerTurn - 1000}},
		"with its refusals yet to come": {leastWorkerTurn, func(_ *Turns, c *Waiter) { c.Arrears.Refusing = true }, []int{0}},
		"spent":                         {leastWorkerTurn, func(*Turns, *Waiter) {}, nil},
		"out of input":                  {1000, func(t *Turns, c *Waiter) { c.RunDry(t.Now) }, nil},
		"long ago":                      {1000, func(t *Turns, _ *Waiter) { t.Now = t.Now.Add(t.Period()) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			turns := newTurns()
			turns.Overload.refusesUntil = host.Never
			first, other := &Waiter{TakeTurn: func() { turns.Left -= c.spent }}, &Waiter{TakeTurn: func() {}}
			turns.LineUp(&turns.Line, first, leastWorkerTurn, host.Never)
			turns.LineUp(&turns.Line, other, 3*leastWorkerTurn/2, host.Never)
			turns.giveTurn(&turns.Line)
			c.meanwhile(turns, first)

			var got []int
			first.TakeTurn = func() { got = append(got, turns.Left) }
			turns.LineUp(&turns.Line, first, leastWorkerTurn, host.Never)
			if turns.giveTurn(&turns.Line); !slices.Equal(got, c.want) {
				t.Errorf("it had the turns %v, want %v", got, c.want)
			}
		})
	}
}
