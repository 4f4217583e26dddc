package clock

import (
	"testing"

	"example.com/baton/internal/replica/log"
)

func TestALooseReadingOfTheLastActivesClockCutsNoLagShort(t *testing.T) {
	const nowMs, lagMs = 1_000_000, 656
	for _, tripMs := range []int64{1, 250, 373, 700, 2000} {
		for _, carriedMs := range []int64{0, 200, lagMs} { // the rest is between the nodes' clocks
			var l log.Log
			theirMs := nowMs - (lagMs - carriedMs)
			l.Branch.LevelMs = theirMs + carriedMs*lagRatio
			least, _, most := new(Clock).lagBounds(&l, Moment{NowMs: nowMs}, 0, Span{theirMs, theirMs + tripMs}, true)
			if least > lagMs || most < lagMs {
				t.Errorf("with a round trip of %d ms and %d carried, the lag is held between %d and %d", tripMs, carriedMs, least, most)
			}
		}
	}
}

func TestALagLeavesRoomForALateNodesClock(t *testing.T) {
	const nowMs, tripMs = 1_000_000, 3
	var l log.Log
	l.Branch.LevelMs = nowMs - tripMs + (MostLagMs-inStepMs)*lagRatio
	if _, _, most := new(Clock).lagBounds(&l, Moment{NowMs: nowMs}, 0, Span{nowMs - tripMs, nowMs}, true); most+inStepMs > MostLagMs {
		t.Errorf("the lag may grow to %d", most)
	}
}

func TestALagDoesNotCreepPastItsLimitWhileClocksAreInStep(t *testing.T) {
	const nowMs, tripMs = 1_000_000, 3
	var l log.Log
	l.Branch.LevelMs = nowMs - tripMs + MostLagMs*lagRatio
	if _, _, most := new(Clock).lagBounds(&l, Moment{NowMs: nowMs}, 0, Span{nowMs - tripMs, nowMs}, true); most > MostLagMs {
		t.Errorf("the lag may grow to %d", most)
	}
}
