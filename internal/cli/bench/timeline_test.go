package bench

import (
	"testing"
	"time"

	"example.com/baton/internal/cli/bench/load"
)

func TestATimelineChargesAnOutageToTheRequestsThatWereDueInIt(t *testing.T) {
	const outage = int64(500 * time.Millisecond)
	f := newFake(t, 3)
	b := open(t, f, func(cfg *Config) { cfg.Probe, cfg.Timeout = false, time.Minute })
	frozen, moved := make(chan int64, 1), make(chan int64, 1)
	// With one request in flight to each node, nearly all of the outage is spent in the client's queue.
	r := runThrough(t, b, load.Shape{Rate: 2000, Connections: 3, Pipeline: 1, Resend: true, Trace: true}, func() {
		f.awaitWrites()
		f.change(func() { f.frozen[0] = true })
		frozen <- load.Now()
		f.awaitStuckLoad()
		time.Sleep(time.Duration(outage))
		moved <- load.Now()
		f.change(func() {
			for p, owner := range f.owners {
				f.owners[p] = max(owner, 1)
			}
		})
		f.awaitWrites()
	})
	if r.GivenUp > 0 || r.Errors["abandoned"] == 0 {
		t.Fatalf("violations %v, errors %v, %d given up", r.Violations, r.Errors, r.GivenUp)
	}
	from, until := <-frozen+load.Step, <-moved
	span := r.Timeline.Between(from, until)
	for what, w := range map[string]load.Wait{"request": span.Request.Wait, "stream": span.Stream} {
		if w.Since < from || w.End < until || w.Length() < outage/2 {
			t.Errorf("the slowest %s waited from %d to %d, in an outage from %d to %d", what, w.Since, w.End, from, until)
		}
	}
	if all := r.Timeline.Between(0, load.Now()); all.Requests != r.Read.Count+r.Write.Count || span.Requests >= all.Requests {
		t.Errorf("%d requests in the outage and %d in all, of %d", span.Requests, all.Requests, r.Read.Count+r.Write.Count)
	}
	if p99 := r.Timeline.Writes(from, until).P99; p99 < 100 {
		t.Errorf("write p99 was %v ms in the outage", p99)
	}
}
