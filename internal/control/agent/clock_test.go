package agent

import (
	"testing"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/control/timing"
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
