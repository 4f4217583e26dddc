package agent

import (
	"testing"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/control/timing"
	"example.com/baton/internal/platform/host"
)

// lucky always draws the first node.
type lucky struct{ host.Host }

func (lucky) Random() uint64 { return 0 }

func TestTwoClocksThatDifferWaitForAThirdThatIsUp(t *testing.T) {
	for _, test := range []struct {
		apart            time.Duration
		thirdDown, start bool
	}{{time.Hour, false, false}, {time.Hour, true, true}, {time.Millisecond, false, true}} {
		a := Agent{host: lucky{}, self: partmap.Member{Node: 1}}
		a.Timing, a.Clock = timing.New(50*time.Millisecond, time.Minute), &Clock{waited: 1}
		a.maps.newest = &partmap.Map{Nodes: []*partmap.Node{{ID: 1}, {ID: 2}, {ID: 3, Down: test.thirdDown}}}
		r := readings{walls: []time.Duration{0, test.apart}}
		if got := a.mayStartClock(&r, false, a.Clock.waited.Add(time.Minute)); got != test.start {
			t.Errorf("%+v: the clock may start: %v", test, got)
		}
	}
}
