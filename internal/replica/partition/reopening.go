package partition

import (
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// A failure ends the streams of every epoch that it changes. Hundreds would reopen just as the requests that it held up
// come back, on the same workers, and each open leads to more work than a command. Clients wait for those requests, and
// consumers lose nothing by coming later, so the requests go first. See journal/halving-the-wait.md.
const (
	reopenDelay = 35 * time.Millisecond
	// manyEpochs is how many a node must open at once for their streams to be in the way.
	manyEpochs = 32
)

func (e *Env) putOffStreams(m *partmap.Map, changed []record.PartitionID, now host.Instant) {
	led := 0
	for _, p := range changed {
		if next := m.Entries[p]; next.Active == e.Self && (next.Cause == partmap.Failover || next.Cause == partmap.Shrink) {
			led++
		}
	}
	if led >= manyEpochs {
		e.reopenAt.Store(int64(now.Add(reopenDelay)))
	}
}

// awaitReopening is the verdict on a consumer's request to an active that serves.
func (e *Env) awaitReopening(now host.Instant) Verdict {
	if at := host.Instant(e.reopenAt.Load()); now < at {
		return Verdict{Outcome: Wait, Until: at}
	}
	return Verdict{}
}
