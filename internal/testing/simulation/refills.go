package simulation

import "time"

// refillFaults make epochs slow to open while spares are filled.
var refillFaults = []fault{stallDisk, stallDisk, slowDisk, slowDisk, delay, kill, wipe, move, drain}

// forRefills makes a run in which busy actives refill copies from memory while their epochs are late.
//
// Other runs seldom get there. It takes a spare node, a log that has outgrown its snapshot, and a write between the
// branch record and a slow sync.
func (s shape) forRefills(r *run) shape {
	const ms = time.Millisecond
	s.Nodes, s.Partitions, s.Copies, s.MinCopies = pick(r, 4, 5), 2, pick(r, 2, 2, 3), 2
	s.node.LongBytes, s.node.RebuildAfter = pick(r, 16, 64, 128), time.Second
	s.faults, s.gap, s.longest = refillFaults, pick(r, 150*ms, 400*ms), 3*time.Second
	s.clientPause = 20 * ms
	s.faultsWhileFresh, s.ballast, s.siege, s.disaster = false, false, false, false
	return s
}
