package versus

import (
	"math"

	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
)

const (
	limitMillis    = 10 // on the p99 of reads and of writes
	maxConnections = 8192
	// minStart gives each shard at least two connections: a WAITAOF with none behind it takes up to a second.
	minStart = 12
)

// A trial runs one shape.
type trial func(load.Shape) (*bench.Report, error)

func p99(r *bench.Report) float64 { return max(r.Read.P99, r.Write.P99) }

func within(r *bench.Report) bool { return p99(r) <= limitMillis && r.GivenUp == 0 && r.Ops > 0 }

// better prefers a run within the limit, then the faster of two within it or the nearer of two outside.
func better(a, b *bench.Report) bool {
	switch {
	case b == nil:
		return true
	case within(a) != within(b):
		return within(a)
	case within(a):
		return a.OpsPerSecond > b.OpsPerSecond
	}
	return p99(a) < p99(b)
}

// A result is a run, and the shape that it was asked for.
type result struct {
	*bench.Report
	asked load.Shape
}

// search looks, in so many steps at each depth of pipeline, for the connections that give
// the most within the limit. Near saturation latency grows in step with the connections,
// so it aims a little past the limit, and bisects once it has been on both sides.
func search(try trial, depths []int, steps int) (best result, _ error) {
	for _, depth := range depths {
		good, bad := 0, maxConnections+1
		for n, step := max(128/depth, minStart), 0; step < steps && good < n && n < bad; step++ {
			shape := load.Shape{Connections: n, Pipeline: depth}
			r, err := try(shape)
			if err == nil && !within(r) && max(r.Read.P50, r.Write.P50) < limitMillis*0.6 {
				r, err = try(shape) // one slow sync should not end the search
			}
			if err != nil {
				return best, err
			}
			if better(r, best.Report) {
				best = result{r, shape}
			}
			if within(r) {
				good = n
			} else {
				bad = n
			}
			if aim := limitMillis / p99(r); good == 0 {
				n = max(1, int(float64(n)*min(max(aim, 0.25), 0.75)))
			} else if bad > maxConnections {
				n = min(maxConnections, int(float64(n)*min(max(aim*aim, 1.5), 4)))
			} else {
				n = int(math.Sqrt(float64(good * bad)))
			}
		}
	}
	return best, nil
}

// confirm runs the shape that a search chose, with fewer connections for as long as it misses the limit.
func confirm(try trial, shape load.Shape) (best *bench.Report, _ error) {
	for range 5 {
		r, err := try(shape)
		if err != nil || within(r) {
			return r, err
		}
		if better(r, best) {
			best = r
		}
		shape.Connections = max(1, shape.Connections*3/4)
	}
	return best, nil
}
