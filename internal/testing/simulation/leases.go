package simulation

import (
	"time"

	"example.com/baton/internal/replica/partition"
)

// leaseFaults leave an active running, and in reach of its clients, while it is replaced.
var leaseFaults = []fault{isolate, isolate, split, cutLink, delay, pause}

// forLeases makes a run in which actives are replaced while they still hold leases, and clients are there to use them.
//
// Other runs seldom get there. A roll call that is not answered holds back every read, right or wrong, and the usual
// lease is over long before a failure is noticed.
func (s shape) forLeases(r *run) shape {
	const ms = time.Millisecond
	s.Nodes = max(s.Nodes, 3)
	s.Copies, s.MinCopies = max(s.Copies, 3), 2
	s = s.withFasterTiming(r, pick[time.Duration](r, 1, 4, 8, 8))
	s.node.ReadLeases, s.node.Timing.Lease = true, partition.MaxLease
	s.faults, s.storm, s.gap, s.longest = leaseFaults, 3*time.Second, 400*ms, 500*ms
	s.clientPause = 20 * ms
	s.faultsWhileFresh, s.ballast, s.siege, s.disaster = false, false, false, false
	return s
}
