package replication

import (
	"time"

	"example.com/baton/internal/platform/host"
)

// Each worker publishes its own frames, so a link may send more than once in a beat, and is answered as often. In a large
// cluster that is a packet for every few records. So there a link that has little to say speaks only in every second beat.
// Messages are never held back, so an epoch opens as quickly as ever.

const (
	// With fewer than manyNodes there is less to save, and the writes' 99th percentile rises (journal/sparse-links.md).
	manyNodes = 6
	// A packet below sparseBytes costs both nodes more than its records do.
	sparseBytes = 2 << 10
	// longestGap keeps a link from skipping a long beat.
	longestGap = 900 * time.Microsecond
)

// spoke notes a packet of so many bytes, if there was one.
func (s *sender) spoke(bytes int, now host.Instant) {
	if beat := s.link.Loop.Beat(); beat > 0 && 0 < bytes && bytes < sparseBytes && len(s.Map().Nodes) >= manyNodes {
		s.quietUntil = now.Add(min(beat*3/2, longestGap))
	}
}

// keepsQuiet reports that the next packet must wait, and then has the link run when it may go.
func (s *sender) keepsQuiet(now host.Instant) bool {
	if now >= s.quietUntil || s.link.Queued() > 0 || s.outlet.HasMessages() {
		return false
	}
	s.link.Task.RunBy(s.quietUntil)
	return true
}
