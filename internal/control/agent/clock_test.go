package agent

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
)

func TestTwoClocksThatDifferWaitForAThirdThatIsUp(t *testing.T) {
	for _, test := range []struct {
		apart            time.Duration
		thirdDown, start bool
	}{{time.Hour, false, false}, {time.Hour, true, true}, {time.Millisecond, false, true}} {
		a := Agent{self: partmap.Member{Node: 1}}
		a.Timing, a.Clock = timing.New(50*time.Millisecond, time.Minute), &Clock{waited: 1}
		a.maps.newest = &partmap.Map{Nodes: []*partmap.Node{{ID: 1}, {ID: 2}, {ID: 3, Down: test.thirdDown}}}
		r := readings{walls: []time.Duration{0, test.apart}}
		if got := a.mayStartClock(&r, false, a.Clock.waited.Add(time.Minute)); got != test.start {
			t.Errorf("%+v: the clock may start: %v", test, got)
		}
	}
}

func TestASavedTimeThatIsOutOfDateStartsTheClockNoLater(t *testing.T) {
	const ahead, savedMs = 900 * time.Millisecond, 1_000_000
	for name, test := range map[string]struct {
		last     *lastRun
		loggedMs int64
		want     time.Duration
	}{
		"current":                 {&lastRun{ClockMs: savedMs}, savedMs - 5000, ahead},
		"ten seconds old":         {&lastRun{ClockMs: savedMs}, savedMs + 10_000, ahead - 100*time.Millisecond},
		"an hour old":             {&lastRun{ClockMs: savedMs}, savedMs + 3_600_000, 0},
		"from under another skew": {&lastRun{ClockMs: savedMs, SkewMs: 5000}, savedMs, 0},
		"from level 3":            {nil, savedMs, 0},
	} {
		if got := (resumption{offset: ahead, last: test.last}).believed(0, 0, test.loggedMs); got != test.want {
			t.Errorf("%s: the clock starts %v ahead of the wall clocks, want %v", name, got, test.want)
		}
	}
}
