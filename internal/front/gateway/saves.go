package gateway

// Taking a crossing back needs several saves, so it must begin sooner where disks are slow. A crossing's own time says
// nothing of that, since it may be waiting for others. So while one waits, its partitions are timed with empty writes.

import (
	"time"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
)

// saves is how long a queue's writes take. One slow one may have met a stall, so that takes two in a row.
type saves struct {
	last, usual time.Duration
	answeredAt  host.Instant
	asked       bool // another is queued
}

// timeSavesFor is given a crossing that is unanswered.
func (a *account) timeSavesFor(r *request) {
	if r.client == nil || !r.writes() || a.now.Sub(r.queuedAt) < a.cfg.Timeout/10 {
		return
	}
	for _, p := range r.crossing.partitions {
		if q := &a.queues[p]; !q.saves.asked && !q.late && !q.diskFull {
			q.saves.asked = true
			q.add(a.newRequest(once.Write))
		}
	}
}

// noteSave is given each request that is answered.
func (q *queue) noteSave(r *request) {
	s, w := &q.saves, q.account.worker
	if !s.asked || r.verb != once.Write || !r.withdrawn() {
		s.asked = s.asked && r.after != nil // or it has gone with its id
		return
	}
	if s.asked = false; r.sentAt < s.answeredAt { // so one stall could have held up both
		return
	}
	took, before := w.now.Sub(r.sentAt), s.last
	if r.sentAt.Sub(s.answeredAt) > 2*w.period() {
		before = q.saveTime()
	}
	*s = saves{last: took, usual: min(took, before), answeredAt: w.now}
}

// saveTime is 0 if it is not known.
func (q *queue) saveTime() time.Duration {
	if s := &q.saves; q.account.now.Sub(s.answeredAt) < q.account.cfg.Timeout {
		return s.usual
	}
	return 0
}
