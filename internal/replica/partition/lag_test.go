package partition

import "testing"

func TestALooseReadingOfTheLastActivesClockCutsNoLagShort(t *testing.T) {
	const nowMs, lagMs = 1_000_000, 656
	for _, tripMs := range []int64{1, 250, 373, 700, 2000} {
		for _, carriedMs := range []int64{0, 200, lagMs} { // the rest is between the nodes' clocks
			var c Copy
			theirMs := nowMs - (lagMs - carriedMs)
			c.log.Branch.LevelMs = theirMs + carriedMs*lagRatio
			least, _, most := c.lagBounds(&Tick{NowMs: nowMs}, Span{theirMs, theirMs + tripMs}, true)
			if least > lagMs || most < lagMs {
				t.Errorf("with a round trip of %d ms and %d carried, the lag is held between %d and %d", tripMs, carriedMs, least, most)
			}
		}
	}
}

func TestALagDoesNotCreepPastItsLimitWhileClocksAreInStep(t *testing.T) {
	const nowMs, tripMs = 1_000_000, 3
	var c Copy
	c.log.Branch.LevelMs = nowMs - tripMs + mostLagMs*lagRatio
	if _, _, most := c.lagBounds(&Tick{NowMs: nowMs}, Span{nowMs - tripMs, nowMs}, true); most > mostLagMs {
		t.Errorf("the lag may grow to %d", most)
	}
}
