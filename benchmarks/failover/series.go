package failover

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/baton/benchmarks/rig"
	"example.com/baton/internal/cli/bench"
	"example.com/baton/internal/cli/bench/load"
)

// A series is all the trials on one cluster.
type series struct {
	setup   setup
	system  rig.System
	cluster rig.Cluster
	bench   *bench.Bench
	dir     string
	record  io.Writer

	peak, rate float64
	idleCores  float64
	turn       int // chooses the next victim
	results    []*result
}

// calm is the event in which nothing happens.
var calm = event{name: "calm", target: limits{30 * ms, 50 * ms}}

func (s *series) run(ctx context.Context, events []event) (err error) {
	if err := s.fill(ctx, s.setup.nodeBytes()); err != nil {
		return err
	}
	if s.idleCores, err = s.idle(ctx); err != nil {
		return err
	}
	if s.rate = *rate; s.rate == 0 {
		if s.peak, err = rig.Peak(ctx, s.system.Name, s.bench, s.shape); err != nil {
			return err
		}
		s.rate = *share * s.peak
	}
	for _, e := range events {
		if !s.system.IsBaton && !e.anySystem {
			continue
		}
		for i := range e.trials() {
			if i%*calmEvery == 0 {
				err = s.try(ctx, &calm)
			}
			if err == nil {
				err = s.try(ctx, &e)
			}
			if err != nil {
				return fmt.Errorf("%s, trial %d: %w", e.name, i+1, err)
			}
		}
	}
	if err = rig.Audit(ctx, s.bench); err != nil && !s.system.IsBaton {
		rig.Logf("%s: %.2000v", s.system.Name, err) // without durability, it is expected to lose writes
		return nil
	}
	return err
}

func (s *series) try(ctx context.Context, e *event) error {
	t := &trial{series: s, event: e}
	if err := t.run(ctx); err != nil {
		return err
	}
	r, err := t.judge()
	if err != nil {
		return err
	}
	s.results = append(s.results, r)
	rig.Logf("%s, %s", s.system.Name, r)
	if *timelines == "all" || *timelines == "misses" && !r.met() {
		for _, line := range r.Timeline {
			rig.Logf("  %s", line)
		}
	}
	return json.NewEncoder(s.record).Encode(r)
}

func (s *series) shape(rate float64, d time.Duration) load.Shape {
	return load.Shape{Rate: rate, Connections: *connections, Pipeline: *pipeline, Warmup: warmup, Duration: d, Resend: true}
}

// fill gives each node about so many bytes of keys that the load never touches.
func (s *series) fill(ctx context.Context, nodeBytes int64) error {
	const valueBytes, copies = 4000, 3
	if nodeBytes == 0 {
		return nil
	}
	cfg := bench.Defaults()
	cfg.Target.Addrs, cfg.Workload, cfg.Skew = s.cluster.Addrs(), bench.KV{Family: "string"}, 0
	cfg.Keys, cfg.ValueSize = int(nodeBytes)*len(s.cluster.Processes())/copies/valueBytes, valueBytes
	cfg.Lifetime, cfg.Timeout = s.bench.Lifetime, s.bench.Timeout
	rig.Logf("%s: filling each node with %s", s.system.Name, humanize.Bytes(uint64(nodeBytes)))
	ballast, err := bench.Open(cfg)
	if err != nil {
		return err
	}
	defer ballast.Close()
	return errors.Join(ballast.Preload(ctx), s.cluster.WaitSettled(ctx))
}

// idle returns the cores that the nodes use at rest: the least of several looks, since they first tidy up after the preload.
func (s *series) idle(ctx context.Context) (float64, error) {
	var least float64
	for i := range 4 {
		cores, err := rig.BusyCores(ctx, s.cluster, time.Second)
		if err != nil {
			return 0, err
		}
		if i == 0 || cores < least {
			least = cores
		}
	}
	return least, nil
}
