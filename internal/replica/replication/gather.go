package replication

import (
	"sync/atomic"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
)

// smallPacketBytes is less than is worth a packet of its own, when packets are scarce.
const smallPacketBytes = 32 << 10

// gathering lets a queue in the network make a link's packets larger.
//
// A queue for a core or a disk does that by itself: the longer the wait, the more a turn finds to do.
// But a link cannot feel a queue beyond its socket, and goes on feeding it small packets. So while
// the way to a node is congested, a link that has sent a few records sends no more until it has an answer.
// At other times that would only make a write wait for the round trip of the one before.
// Messages are never held back, so an epoch opens as quickly as ever.
type gathering struct {
	congestedUntil atomic.Int64
	unanswered     bool // a small packet of records has gone since the last answer
}

// Congested says that packets to a node wait in a queue, and may be taken to until some time.
func (ls *Links) Congested(id partmap.NodeID, until host.Instant) {
	if s := ls.sender(id); s != nil {
		s.congestedUntil.Store(int64(until))
	}
}

// gathers reports that frames should wait for the next answer.
func (g *gathering) gathers(now host.Instant) bool {
	return g.unanswered && now < host.Instant(g.congestedUntil.Load())
}
