package simulation

import (
	"reflect"
	"slices"
	"time"

	"example.com/baton/internal/cluster/timing"
)

// withOtherTiming gives half of the seeds durations other than those that ship, since no promise may rest on them.
func (s shape) withOtherTiming(r *run) shape {
	if r.oneIn(2) {
		s.node.Timing = timing.New(s.node.FailureTimeout, s.node.RebuildAfter)
		return s
	}
	return s.withFasterTiming(r, pick[time.Duration](r, 1, 2, 4, 8))
}

// withFasterTiming speeds the whole control plane up, and then moves single durations as far as Check allows.
func (s shape) withFasterTiming(r *run, speed time.Duration) shape {
	chosen := timing.New(s.node.FailureTimeout, s.node.RebuildAfter)
	s.node.Timing = chosen
	for _, d := range durations(chosen) {
		*d /= speed
	}
	for _, d := range durations(chosen) {
		was := *d
		if *d = was * pick[time.Duration](r, 1, 2, 4, 4, 4, 5) / 4; chosen.Check() != nil {
			*d = was
		}
	}
	r.tracef("%+v", *chosen)
	return s
}

// durations lists those that a seed may change. The others must outlast the simulated disks and drift, or are a setting already.
func durations(c *timing.Config) (all []*time.Duration) {
	kept := []*time.Duration{&c.SlowDelay, &c.ClockStep, &c.Candidacy, &c.ElectionStall, &c.Call, &c.Look, &c.Stuck, &c.RebuildAfter}
	for _, field := range reflect.ValueOf(c).Elem().Fields() {
		if d, ok := field.Addr().Interface().(*time.Duration); ok && !slices.Contains(kept, d) {
			all = append(all, d)
		}
	}
	return all
}
