package queue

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
func (a *Account) timeSavesFor(r *Request) {
	if r.Client == nil || !r.Writes() || a.Now.Sub(r.queuedAt) < a.Config.Timeout/10 {
		return
	}
	for _, p := range r.Crossing.Partitions {
		if q := &a.Queues[p]; !q.saves.asked && !q.Late && !q.DiskFull {
			q.saves.asked = true
			q.Add(a.Pool.NewRequest(once.Write))
		}
	}
}

// noteSave is given each request that is answered while a save is asked for.
func (q *Queue) noteSave(r *Request) {
	s, a := &q.saves, q.Account
	if r.Verb != once.Write || !r.withdrawn() {
		s.asked = r.After != nil // or it has gone with its id
		return
	}
	if s.asked = false; r.sentAt < s.answeredAt { // so one stall could have held up both
		return
	}
	took, before := a.Now.Sub(r.sentAt), s.last
	if r.sentAt.Sub(s.answeredAt) > 2*a.Period() {
		before = q.saveTime()
	}
	*s = saves{last: took, usual: min(took, before), answeredAt: a.Now}
}

// saveTime is 0 if it is not known.
func (q *Queue) saveTime() time.Duration {
	if s := &q.saves; q.Account.Now.Sub(s.answeredAt) < q.Account.Config.Timeout {
		return s.usual
	}
	return 0
}

// lateSaveTime is several times the gap between a queue's writes in a crowd.
const lateSaveTime = 250 * time.Millisecond

// SavedLately reports that the partition is likely to take another write at once.
func (q *Queue) SavedLately() bool {
	return q.savedAt != 0 && q.Account.Now.Sub(q.savedAt) < lateSaveTime
}
