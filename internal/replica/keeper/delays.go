package keeper

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// A write waits for its active's disk and for each replica, and nothing notes which came last: that would cost every write.
// Instead a node remembers when each of them was late, and a slow command is put down to whichever was late for most of its time.

const (
	// LeastDelay is the shortest that is remembered.
	LeastDelay = 20 * time.Millisecond
	mostDelays = 256
)

// Delayer is what a node's writes wait for.
type Delayer struct {
	Cause   string
	Replica partmap.NodeID // or 0
}

// The delayers. docs/monitoring.md explains their causes.
var (
	OwnPause    = Delayer{Cause: "paused"}
	OwnDisk     = Delayer{Cause: "disk"}
	AllReplicas = Delayer{Cause: "replicas"}
)

// Replica is the delayer for another node, and the network to it.
func Replica(id partmap.NodeID) Delayer { return Delayer{"replica", id} }

// Delays is a node's latest. It is safe for concurrent use, and its zero value is ready.
type Delays struct {
	mu  rank.Mutex[rank.Leaf]
	all []delay // by their ends; those of one delayer do not overlap
}

type delay struct {
	by       Delayer
	from, to host.Instant
}

// Note takes a wait that began at since, or none if that is 0. It may be given again while it lasts.
func (d *Delays) Note(by Delayer, since, now host.Instant) {
	if since != 0 && now.Sub(since) >= LeastDelay {
		d.add(delay{by, since, now})
	}
}

func (d *Delays) add(next delay) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := len(d.all) - 1; i >= 0 && d.all[i].to >= next.from; i-- {
		if old := d.all[i]; old.by == next.by {
			next.from, next.to, d.all = min(next.from, old.from), max(next.to, old.to), slices.Delete(d.all, i, i+1)
		}
	}
	if d.all = append(d.all, next); len(d.all) > mostDelays {
		d.all = slices.Delete(d.all, 0, 1)
	}
}

// Blame returns what was late for at least half of a time in which a command waited, with these replicas, or else nothing.
func (d *Delays) Blame(from, to host.Instant, replicas []partmap.NodeID) Delayer {
	late := map[Delayer]time.Duration{}
	d.mu.Lock()
	for _, delay := range d.all {
		late[delay.by] += max(min(delay.to, to).Sub(max(delay.from, from)), 0)
	}
	d.mu.Unlock()

	var slowest Delayer
	var longest, second time.Duration
	for _, id := range replicas {
		if took := late[Replica(id)]; took > longest {
			slowest, longest, second = Replica(id), took, longest
		} else {
			second = max(second, took)
		}
	}
	half, paused := max(to.Sub(from)/2, 1), late[OwnPause] // in which the others only seem late
	switch {
	case paused >= half:
		return OwnPause
	case late[OwnDisk]-paused >= half && late[OwnDisk] >= longest*3/4:
		return OwnDisk
	case longest-paused < half:
		return Delayer{}
	case second >= longest*3/4:
		return AllReplicas
	}
	return slowest
}
