package feed

// How much of a node's time its consumers get.
//
// The time that their batches take is booked with the scheduler, whether a worker builds them or another thread. While
// streams are within their share they go first: a READ goes to the front of its worker's line. So in an overload
// consumers keep up, and writes slow down. Beyond the share, each consumer must wait after a batch for as long as the
// scheduler says, so they take turns and fall behind together. Their batches are then made by other threads, since each
// write passes through a worker five times, and would meet one of them on most passes. No write ever waits for a consumer to read.
//
// A consumer that is far behind is in a class with a smaller share, which grows as long as clients' latency allows.
// One that begins with snapshots is being filled, as a new copy is, and may cost clients as much until it has caught up.

import (
	"cmp"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/scheduler"
)

const (
	// A consumer that is keeping up gets a batch at most every minLinger. Most of a small batch's cost is for
	// visiting each partition, so on a busy node it lingers for lingerRatio times as long as the last one took, up to maxLinger.
	minLinger, maxLinger = 3 * time.Millisecond, 12 * time.Millisecond
	lingerRatio          = 100
	// farBehind is the age of the changes that count as a backfill.
	farBehind = 5 * time.Second
)

// share is what the scheduler has been told of one reader.
type share struct {
	behind scheduler.Class // that of a reader whose last batch was far behind, or 0
	due    host.Instant    // when the scheduler allows its next batch
	took   time.Duration   // the worker's time for its last batch
}

func (s *share) class() scheduler.Class { return cmp.Or(s.behind, scheduler.Stream) }

// gave chooses the class of the next batch by the last.
func (s *share) gave(b *batch) {
	switch {
	case b.snapshots:
		s.behind = scheduler.Seed
	case b.old:
		s.behind = cmp.Or(s.behind, scheduler.Backfill)
	default:
		s.behind = 0
	}
}

func (s *share) leastLinger() time.Duration {
	return min(max(lingerRatio*s.took, minLinger), maxLinger)
}

// streamsCrowded reports whether consumers have used up their share.
func (s *Streams) streamsCrowded(now host.Instant) bool {
	return s.x.Env.Scheduler.Due(scheduler.Stream) > now
}

// BookBatch counts the building or the sending of a batch by the worker.
func (s *Streams) BookBatch(began host.Instant) {
	r := s.reader
	r.took, r.due = r.took+s.x.Host.Now().Sub(began), s.x.Env.Scheduler.Book(scheduler.Stream, began, 0)
}

// step tells the scheduler how much the batch's thread has read, and lets it pause the thread.
func (b *batch) step() {
	if b.thread != nil {
		b.thread.Step(b.read - b.booked)
		b.booked = b.read
	}
}
