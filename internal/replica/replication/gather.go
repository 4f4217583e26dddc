package replication

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
)

const (
	// smallFrameBytes is less than is worth a packet of its own, when packets are scarce.
	smallFrameBytes = 32 << 10
	// gatherTime bounds the wait for an answer, which a follower that has moved on never gives.
	gatherTime = 100 * time.Millisecond
)

// gathering lets a queue in the network make a link's frames larger.
//
// A queue for a core or a disk does that by itself: the longer the wait, the more a turn finds to do.
// But a link cannot feel a queue beyond its socket, and goes on feeding it small packets. So while
// the way to a node is congested, a link that has sent a few records sends no more until it has an answer.
// At other times that would only make a write wait for the round trip of the one before.
type gathering struct {
	congestedUntil atomic.Int64
	waitUntil      host.Instant // 0 once an answer has come
}

// Congested says that packets to a node wait in a queue, and may be taken to until some time.
func (ls *Links) Congested(id partmap.NodeID, until host.Instant) {
	if s := ls.sender(id); s != nil {
		s.congestedUntil.Store(int64(until))
	}
}

// sentRecords follows a frame that will be answered.
func (g *gathering) sentRecords(bytes int, now host.Instant) {
	if bytes < smallFrameBytes && now < host.Instant(g.congestedUntil.Load()) {
		g.waitUntil = now.Add(gatherTime)
	}
}
