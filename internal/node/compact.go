package node

import (
	"slices"
	"time"

	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
)

const (
	// futileRest is the pause after a pass that freed little, since the next would do no better.
	futileRest = time.Second
)

// compactIfSparse starts a pass over the copies if it would free enough.
func (m *member) compactIfSparse() {
	if m.env.Arena.Sparse() && !m.compacting.Swap(true) {
		m.host.Go(func() {
			arena := m.env.Arena
			before := arena.Slack()
			arena.BeginCompaction()
			m.server.Scheduler.Run(scheduler.Compaction, m.compact)
			if arena.EndCompaction(); arena.Slack() > before/8*7 {
				m.host.Sleep(futileRest)
			}
			m.compacting.Store(false)
		})
	}
}

// compact gives the copies a step each in turn, so that none is held for long.
func (m *member) compact(job *scheduler.Job) {
	for left := slices.Clone(m.keeper.Copies.All()); len(left) > 0 && !m.stopped.Load(); {
		left = slices.DeleteFunc(left, func(c *partition.Copy) bool {
			defer job.Step(0)
			return !c.Compact()
		})
	}
}
