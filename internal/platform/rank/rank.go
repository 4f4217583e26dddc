// Package rank gives every mutex a place in one lock order:
//
//	Connections < Partition < Stream < Journal < Leaf
//
// A goroutine takes locks in rising order, holds at most one of each rank, and
// never blocks while it holds any. Builds with the tag invariants or the race
// detector check that on each acquisition, so a deadlock that needs a rare
// interleaving shows on the first run of either half. Other builds pay nothing.
package rank

import "sync"

// Rank is a place in the lock order.
type Rank interface{ level() level }

// The ranks, outermost first.
type (
	// Connections guards a set of connections.
	Connections struct{}
	// Partition guards one partition's role, log and data.
	Partition struct{}
	// Stream guards a list of the streams that have something for one reader.
	Stream struct{}
	// Journal guards a worker's open frames.
	Journal struct{}
	// Leaf guards anything under which no other lock is taken, such as a worker's queue.
	Leaf struct{}
)

type level uint8

func (Connections) level() level { return 0 }
func (Partition) level() level   { return 1 }
func (Stream) level() level      { return 2 }
func (Journal) level() level     { return 3 }
func (Leaf) level() level        { return 4 }

// spins is about 30 µs of trying.
const spins = 30_000

// lock keeps trying for longer than sync.Mutex would. Nothing blocks under these locks, so the holder
// is seldom more than microseconds from the end. A worker that parks loses its thread, and with it
// up to milliseconds for all its connections: on 8 cores that cost a quarter of the throughput.
func lock(mu *sync.Mutex) {
	if !spin(mu) {
		mu.Lock()
	}
}

func spin(mu *sync.Mutex) (locked bool) {
	for range spins {
		if mu.TryLock() {
			return true
		}
	}
	return false
}
