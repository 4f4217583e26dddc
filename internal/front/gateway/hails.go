package gateway

import (
	"time"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
)

// hail is what a bare write needs to know of a partition before it crosses (bare.go).
type hail struct {
	awaited  bool // any sign that it serves
	servedAt host.Instant

	timing  bool // the answer to any write is awaited
	timedAt host.Instant
	// slow says that its last write took so long that a crossing might neither end nor be taken back in time.
	slow bool
}

// hail asks for a sign that the partition serves.
func (q *queue) hail() {
	h := &q.lanes.news
	if h.awaited || q.diskFull {
		return
	}
	r := q.account.newRequest(once.Read)
	r.addCommand([][]byte{[]byte("PING")})
	h.awaited = true
	q.add(r)
}

// noteService is called for each answer, and for a request that is only handed back.
func (q *queue) noteService() {
	all := &q.account.bareWrites
	h := &q.lanes.news
	if h.awaited {
		all.task.Post()
	}
	h.awaited, h.servedAt = false, q.account.now
}

// savesQuickly reports whether a recent write has shown that. If not, it has an empty one find out.
func (q *queue) savesQuickly() bool {
	a := q.account
	h := &q.lanes.news
	if h.timedAt != 0 && a.now.Sub(h.timedAt) < a.cfg.Timeout && !h.slow {
		return true
	}
	if !h.timing && !q.diskFull {
		h.timing = true
		q.add(a.newRequest(once.Write))
	}
	return false
}

// notePace is given a request that has been answered.
func (q *queue) notePace(r *request) {
	const syncsInCrossing = 3
	switch a, took := q.account, q.account.now.Sub(r.sentAt); {
	case r.verb != once.Write && r.verb != once.Open && r.verb != once.Skip:
	case r.crossing == nil:
		a.expectOfCrossing(q.partition, syncsInCrossing*took)
	case r.crossing.bare != nil:
		for _, p := range r.crossing.partitions {
			a.expectOfCrossing(p, took)
		}
	}
}

func (a *account) expectOfCrossing(partition int, takes time.Duration) {
	h := &a.queues[partition].lanes.news
	if h.timing {
		a.bareWrites.task.Post()
	}
	h.timing, h.timedAt, h.slow = false, a.now, takes >= a.patience()
}
