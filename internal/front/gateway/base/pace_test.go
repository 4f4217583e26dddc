package base

import (
	"testing"
	"time"

	"example.com/baton/internal/platform/loop"
)

func TestABeatIsLongOnlyWhileRequestsWaitLongAndCallersAreMany(t *testing.T) {
	const us, ms, workers = time.Microsecond, time.Millisecond, 3
	for name, c := range map[string]struct {
		callers, perSecond int
		each, wait         time.Duration // the gateway's time for a request, and the request's in all
		least, most        time.Duration
	}{
		"a moderate rate":           {640, 20_000, 40 * us, 3 * ms, usualBeat, usualBeat},
		"nodes that fall behind":    {1000, 50_000, 25 * us, 15 * ms, loop.LongestBeat, time.Hour},
		"nodes that have caught up": {1000, 50_000, 25 * us, 3 * ms, usualBeat, usualBeat},
		"a few callers of far ones": {16, 500, 40 * us, 30 * ms, 0, 0},
	} {
		requests := c.perSecond * int(loop.BeatWindow) / int(time.Second)
		d := demand{callers: c.callers, inputs: requests, requests: requests, waited: c.wait * time.Duration(requests), busy: c.each * time.Duration(requests)}
		if beat := d.beat(workers, 1, true); beat < c.least || beat > c.most {
			t.Errorf("%s: the beat is %v", name, beat)
		}
	}
}
