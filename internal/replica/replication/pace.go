package replication

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// Clients come first. A node sends fills at a fixed top rate. It takes them for only a share of
// its time, so they slow down by themselves when its cores or its disk are busy. The floor keeps
// a distant or loaded node from never finishing.
const (
	sendBytesPerSecond  = 200 << 20
	floorBytesPerSecond = 16 << 20
	// moveRest is how much longer than it took a move's step counts for. Healing counts as it is.
	moveRest = 4
)

// pacer spreads work over time, for any number of threads.
type pacer struct{ next atomic.Int64 }

// spend books some time after all that is booked already, and waits for its end.
func (p *pacer) spend(h host.Host, from host.Instant, cost time.Duration) {
	const burst = 2 * time.Millisecond
	if next := p.next.Load(); next < int64(from) {
		p.next.CompareAndSwap(next, int64(from))
	}
	if ahead := host.Instant(p.next.Add(int64(cost))).Sub(h.Now()); ahead > burst {
		h.Sleep(ahead)
	}
}

func transferTime(bytes, bytesPerSecond int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(bytesPerSecond)
}

func (ls *Links) paceSending(bytes int) {
	ls.sending.spend(ls.host, ls.host.Now(), transferTime(bytes, sendBytesPerSecond))
}

// moving reports whether a partition has all its copies, so that filling one more is a move and not healing.
func (ls *Links) moving(p record.PartitionID) bool {
	m := ls.Map()
	return len(m.Entries[p].Set) >= m.Copies
}

// paceTaking follows a step of a fill that began at some time.
func (ls *Links) paceTaking(began host.Instant, bytes int, move bool) {
	cost := min(ls.host.Now().Sub(began), transferTime(bytes, floorBytesPerSecond*moveRest))
	if move {
		cost *= moveRest
	}
	ls.taking.spend(ls.host, began, cost)
}
