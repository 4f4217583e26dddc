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
		"nodes that fall behind":    {1000, 50_000, 25 * us, 15 * ms, longBeat, longBeat},
		"nodes that have caught up": {1000, 50_000, 25 * us, 3 * ms, usualBeat, usualBeat},
		"a few callers of far ones": {16, 500, 40 * us, 30 * ms, 0, 0},
	} {
		requests := c.perSecond * int(loop.BeatWindow) / int(time.Second)
		d := demand{callers: c.callers, inputs: requests, requests: requests, waited: c.wait * time.Duration(requests), busy: c.each * time.Duration(requests)}
		if beat := d.beat(workers, 1); beat < c.least || beat > c.most {
			t.Errorf("%s: the beat is %v", name, beat)
		}
	}
}

func TestAmongManyLinksABeatFollowsTheQueues(t *testing.T) {
	const us, ms = time.Microsecond, time.Millisecond
	for name, c := range map[string]struct {
		callers, perSecond int
		quickest, spread   time.Duration // of the waits, of which one in a hundred is a second longer
		least, most        time.Duration
	}{
		"short queues":          {100, 25_000, 2 * ms, ms, 0, usualBeat},
		"far nodes":             {100, 25_000, 30 * ms, ms, 0, usualBeat},
		"longer queues":         {100, 25_000, 2 * ms, 5 * ms, 700 * us, 900 * us},
		"very long ones":        {100, 25_000, 20 * ms, 60 * ms, loop.LongestBeat, loop.LongestBeat},
		"links with full beats": {100, 500_000, 20 * ms, 60 * ms, 0, usualBeat},
		"a few callers":         {16, 500, 20 * ms, 60 * ms, 0, 0},
	} {
		var counts Counts
		requests := c.perSecond * int(loop.BeatWindow) / int(time.Second)
		for i := range requests {
			wait := c.quickest + c.spread*time.Duration(i*37%100)/100
			if i%100 == 50 {
				wait += time.Second
			}
			counts.Reads.Add(wait)
		}
		counts.Reads.Publish()
		d := demand{callers: c.callers, inputs: requests, busy: 10 * us * time.Duration(requests), links: 12, queued: counts.queued()}
		counts.Reads.takeInto(&d)
		if beat := d.beat(1, 1); beat < c.least || beat > c.most {
			t.Errorf("%s: the beat is %v", name, beat)
		}
	}
}
