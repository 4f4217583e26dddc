package agent

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/clockfile"
)

// 700 ms have passed. Run 1 stood still for 200 ms, after the peer's last reading of it and before this node's.
func TestAPauseOfAStopwatchIsNoPartOfTheStop(t *testing.T) {
	saved := []clockfile.Stopwatch{{Boot: 1, Ms: 3050}, {Boot: 2, Ms: 3250, TripMs: 60}}
	shown := []clockfile.Stopwatch{{Boot: 1, Ms: 3950, AgeMs: 1010}, {Boot: 2, Ms: 3950, AgeMs: 820}}
	if s, known := timeBetween(saved, shown); !known || s.FromMs > 700 || s.ToMs < 700 {
		t.Errorf("the stop took from %d to %d ms", s.FromMs, s.ToMs)
	}
}

// machine is a host whose clocks stand.
type machine struct {
	host.Host
	wallMs int64
	uptime host.Uptime
}

func (m machine) Wall() time.Time     { return time.UnixMilli(m.wallMs) }
func (m machine) Uptime() host.Uptime { return m.uptime }

// The stop took 500 ms. The saved reading came from a node that had been paused for 200 ms, so a peer says 700.
func TestAReadingThatIsBehindMakesNoStopLonger(t *testing.T) {
	const savedMs, now = 1_000_000, host.Instant(time.Millisecond)
	for name, test := range map[string]struct {
		machine machine
		wantMs  int64
	}{
		"stayed up":           {machine{wallMs: savedMs + 500, uptime: host.Uptime{Origin: "first", Ms: 500}}, 500},
		"restarted":           {machine{wallMs: savedMs + 500, uptime: host.Uptime{Origin: "second"}}, 500},
		"restarted, set back": {machine{wallMs: savedMs - 60_000, uptime: host.Uptime{Origin: "second"}}, 700 - 700/driftRatio},
	} {
		a := Agent{host: test.machine, self: partmap.Member{Node: 1}}
		a.Timing, a.Since, a.maps.newest = timing.New(50*time.Millisecond, time.Minute), now, new(partmap.Map)
		a.Times = &clockfile.Times{WallMs: savedMs, ClockMs: savedMs, Uptime: host.Uptime{Origin: "first"}, Stopwatches: []clockfile.Stopwatch{{Boot: 7, Ms: 2800}}}
		a.peers = map[partmap.NodeID]*contact{2: {heartbeats: heartbeats{lastAt: now, stopwatches: []clockfile.Stopwatch{{Boot: 7, Ms: 3500}}}}}
		got := a.lastRunsClock(offsetOf(savedMs+500, now), []partmap.NodeID{2}, now)
		if gotMs := (got - offsetOf(savedMs, now)).Milliseconds(); gotMs != test.wantMs {
			t.Errorf("%s: the stop counts as %d ms, want %d", name, gotMs, test.wantMs)
		}
	}
}
