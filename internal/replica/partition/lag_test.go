package partition

import "testing"

func TestALooseReadingOfTheLastActivesClockCutsNoLagShort(t *testing.T) {
	const nowMs, lagMs = 1_000_000, 656
	for _, tripMs := range []int64{1, 250, 373, 2000} {
		var c Copy
		c.log.Branch.LevelMs = nowMs + lagMs*lagRatio
		least, _, most := c.lagBounds(&Tick{NowMs: nowMs}, Span{nowMs, nowMs + tripMs}, true)
		if least > lagMs || most < lagMs {
			t.Errorf("with a round trip of %d ms, a lag of %d is held between %d and %d", tripMs, lagMs, least, most)
		}
	}
}
