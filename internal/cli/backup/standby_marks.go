package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/baton/internal/cli/client"
	"example.com/baton/internal/cluster/admin"
)

const (
	markEvery = 500 * time.Millisecond
	// mostMarks bounds those that wait for a standby which is away. Then every other one is dropped.
	mostMarks = 512
)

// A mark is one moment of the primary.
type mark struct {
	places
	timeMs, skewMs int64 // no partition's time was lower
	takenAt        time.Time
}

// marks takes them all the time, even while the standby is away. That holds the records past its mark in memory, and
// would have to hold all that it has missed if there were none in between.
type marks struct {
	cluster string
	stop    func()
	more    chan struct{}

	mu      sync.Mutex
	waiting []*mark
	latest  *admin.Status // of the primary
	trouble error         // with the last try
}

func startMarks(ctx context.Context, c *client.Client, status *admin.Status) *marks {
	ctx, cancel := context.WithCancel(ctx)
	var taking sync.WaitGroup
	q := &marks{cluster: status.Cluster, latest: status, more: make(chan struct{}, 1), stop: func() { cancel(); taking.Wait() }}
	taking.Go(func() {
		k := newMarker(c, status, shipParallel, new(Progress))
		defer k.close()
		for next := time.Now(); client.Pause(ctx, time.Until(next)) == nil; {
			next = time.Now().Add(markEvery)
			s, err := k.take(ctx)
			q.add(&mark{places: s.To, timeMs: s.TimeMs - s.lagMs, skewMs: skewMs(k.latest) - s.lagMs, takenAt: s.resumedAt}, k.latest, err)
		}
	})
	return q
}

func (q *marks) add(m *mark, status *admin.Status, trouble error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.latest, q.trouble = status, trouble; trouble != nil {
		return
	}
	if len(q.waiting) == mostMarks {
		for i := range mostMarks / 2 {
			q.waiting[i] = q.waiting[2*i]
		}
		q.waiting = q.waiting[:mostMarks/2]
	}
	q.waiting = append(q.waiting, m)
	select {
	case q.more <- struct{}{}:
	default:
	}
}

var errNoMark = errors.New("no moment of all the primary's partitions can be marked")

// next returns the oldest mark, or else the latest, and the primary's latest status. The mark stays first until it is dropped.
func (q *marks) next(ctx context.Context, latest bool) (*mark, *admin.Status, error) {
	for giveUp := time.After(4 * markEvery); ; {
		q.mu.Lock()
		if latest {
			q.waiting = q.waiting[max(len(q.waiting)-1, 0):]
		}
		if len(q.waiting) > 0 {
			defer q.mu.Unlock()
			return q.waiting[0], q.latest, nil
		}
		trouble := q.trouble
		q.mu.Unlock()
		select {
		case <-q.more:
		case <-giveUp:
			return nil, nil, errors.Join(errNoMark, trouble)
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
}

// skip drops the first mark and returns the next, if there is one and it has the same databases.
func (q *marks) skip() *mark {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) < 2 || len(q.waiting[1].places) != len(q.waiting[0].places) {
		return nil
	}
	q.waiting = q.waiting[1:]
	return q.waiting[0]
}

// drop removes the first mark.
func (q *marks) drop() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = q.waiting[1:]
}
