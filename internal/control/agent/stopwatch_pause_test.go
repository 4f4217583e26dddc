package agent

import (
	"testing"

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
