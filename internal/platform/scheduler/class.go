package scheduler

import (
	"math"
	"time"
)

// Class is a kind of work, with one share of the node's time.
type Class uint8

// The classes.
const (
	Urgent     Class = iota // what a partition waits for before it can serve, and what must outrun its writes
	Command                 // commands and scripts that are too long for a worker
	Stream                  // batches of recent changes
	Backfill                // batches for consumers that are far behind
	Heal                    // sending and taking copies of a partition that is short of one
	Move                    // the same for a partition that has them all, and older history
	Expiry                  // removing keys that are due, and freeing large values
	Checkpoint              // emptying the journal
	Snapshot                // for trims, quick restarts and backups
	Compaction              // moving keys out of sparse slabs
	Seed                    // a consumer's snapshots, and the changes after them until it has caught up
	Classes                 // how many there are
)

func (c Class) String() string { return policies[c].name }

// policy is a class's floor and cap. A class has the highest of its floors.
type policy struct {
	name string
	// floor and cap are shares of the time of all the workers. With no cap, only the rates count.
	floor, cap float64
	// floorRate is in bytes a second, and floorWrites a multiple of the rate at which the journal is written.
	floorRate, floorWrites float64
	// routine work goes on all day, so clients' usual latency includes as much of it as its floor allows.
	routine bool
	tolerance
}

const (
	mib = 1 << 20
	// leastStepBytes is what any step counts for, since opening and syncing a file is work too.
	leastStepBytes = 16 << 10
	// uncapped is more than a class can use in its places.
	uncapped = 2
)

var policies = [Classes]policy{
	Urgent:  {name: "urgent", floor: uncapped, cap: uncapped, floorRate: math.MaxInt64},
	Command: {name: "command", floor: 0.5, cap: uncapped, routine: true},
	Stream:  {name: "stream", floor: 0.25, cap: 0.5, routine: true},
	// A third of what a node journals is for its own actives. So at half the journal's rate, a backfill catches up.
	Backfill: {name: "backfill", floor: 0.05, cap: uncapped, floorRate: 32 * mib, floorWrites: 0.5},
	Seed:     {name: "seed", floor: 0.05, cap: uncapped, floorRate: 32 * mib, floorWrites: 0.5, tolerance: forFills},
	// At twice the journal's rate, a fill ends before the history that it pins has grown by half of the data.
	Heal: {name: "heal", floor: 0.02, cap: uncapped, floorRate: 64 * mib, floorWrites: 2, tolerance: forFills},
	Move: {name: "move", floor: 0.01, cap: uncapped, floorRate: 8 * mib, tolerance: forFills},
	// Saving and applying an expiry costs the cluster nine times as much as logging it.
	Expiry: {name: "expiry", floor: 0.05, cap: 0.5, routine: true},
	// A checkpoint gains nothing by ending early, and at full speed each of the journal's syncs would queue behind its writes.
	Checkpoint: {name: "checkpoint", floorRate: 128 * mib, floorWrites: 1.5, routine: true},
	// History grows past its budget while a trim waits for snapshots: at this floor, by an eighth of the data.
	Snapshot: {name: "snapshot", floor: 0.05, cap: uncapped, floorRate: 128 * mib, floorWrites: 8},
	// At this floor compaction keeps up with a refill, which memory's bound depends on. Moving a key costs a twentieth
	// of writing one.
	Compaction: {name: "compaction", floor: 0.15, cap: 0.5},
}

// cost is how long the class must wait from the start of a step until the next: at its present share, and at its floor.
func (p *policy) cost(took time.Duration, bytes, workers int, r *room, level float64) (cost, floorCost time.Duration) {
	at := func(share float64) time.Duration { return time.Duration(float64(took) / (share * float64(workers))) }
	floorCost = math.MaxInt64
	if rate := max(p.floorRate, p.floorWrites*r.journalRate); rate > 0 {
		floorCost = time.Duration(float64(max(bytes, leastStepBytes)) / rate * float64(time.Second))
	}
	if p.cap == 0 {
		return floorCost, floorCost
	}
	floorCost, most := min(floorCost, at(p.floor)), p.cap
	if r.strain == 0 { // caps are for the sake of writes
		most = uncapped
	}
	return min(floorCost, at(p.floor*math.Pow(most/p.floor, level))), floorCost
}
