package gateway

import (
	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/platform/host"
)

// Without a controller nobody adds up the cluster's totals, though every partition may serve. A gateway then sends its
// report to all actives, and adds up their counts of keys itself.

// Report is the argument of BATON GATEWAY.
type Report struct {
	admin.Gateway
	WantsCount bool `json:"wants_count,omitempty"`
}

// Figures is the answer to a Report.
type Figures struct {
	admin.Totals
	// Stopped says that the node knows of no controller, so its totals may be of any age.
	Stopped bool   `json:"stopped,omitempty"`
	Count   *Count `json:"count,omitempty"`
}

// Count is the keys of the partitions that one node serves. Its fields are those of admin.Totals.
type Count struct {
	Databases []admin.KeyCount `json:"databases"`
	Covers    uint64           `json:"covers"`
}

// linkCount is what a link knows of its node's.
type linkCount struct {
	Count
	heardAt host.Instant
	// only says that the last report was sent just for that. Nodes' totals may have stopped at different rounds, and would
	// then seem to move.
	only bool
}

// wantsCounts reports that the totals are about to go stale, or that the first have not come for want of a controller.
func (w *worker) wantsCounts() bool {
	if t := w.totals.Load(); t != nil {
		return w.now.Sub(t.heardAt) > staleTime-2*reportTime
	}
	return w.totalsStopped.Load()
}

// addUpCounts keeps the sum of the recent counts, if they have each partition once.
func (a *account) addUpCounts() {
	sum := &totals{heardAt: a.now}
	for _, l := range a.links {
		if a.now.Sub(l.count.heardAt) < 2*reportTime {
			sum.Add(&admin.Totals{Databases: l.count.Databases, Covers: l.count.Covers})
		}
	}
	var all uint64
	for p := range a.queues {
		if !a.queues[p].unused() || p < a.settings.Partitions {
			all += admin.Share(p)
		}
	}
	if sum.Covers == all {
		a.counted.Store(sum)
	}
}
