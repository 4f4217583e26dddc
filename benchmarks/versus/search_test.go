package versus

import (
	"testing"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
)

// queue is a server with a fixed delay and a fixed cost for each request in flight.
func queue(delay, cost float64) trial {
	return func(s load.Shape) (*bench.Report, error) {
		inFlight := float64(s.Connections * s.Pipeline)
		latency := delay + inFlight*cost
		return &bench.Report{Shape: s, Ops: 1, OpsPerSecond: 1000 * inFlight / latency, Write: load.Latency{P99: latency}}, nil
	}
}

func TestSearchComesNearTheLimitFromEitherSide(t *testing.T) {
	for _, cost := range []float64{0.002, 0.01, 0.5} {
		best, err := search(queue(4, cost), []int{1, 16}, 6)
		if peak := 1000 * (limitMillis - 4) / cost / limitMillis; err != nil || !within(best.Report) || best.OpsPerSecond < 0.9*peak {
			t.Errorf("cost %v: %.0f of %.0f ops/s at %v ms: %v", cost, best.OpsPerSecond, peak, p99(best.Report), err)
		}
	}
}

func TestConfirmBacksOffAndAdmitsAMiss(t *testing.T) {
	shape := load.Shape{Connections: 100, Pipeline: 1}
	if r, _ := confirm(queue(4, 0.1), shape); !within(r) || r.Connections != 56 {
		t.Errorf("%d connections at %v ms", r.Connections, p99(r))
	}
	if r, _ := confirm(queue(11, 0.1), shape); within(r) {
		t.Errorf("%v ms counts as within the limit", p99(r))
	}
}
