package node

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/partition"
)

// A million keys that expire together must not hold up clients: neither on the worker, nor by
// filling the journal and the links faster than they drain.
const (
	recordsPerTurn = 2
	// windowBytes is how much expiry the node's workers may have logged and not saved.
	windowBytes = 256 << 10
	// windowTime is how long a record counts for that, so that a stalled partition delays no other's keys for long.
	windowTime = 25 * time.Millisecond
	// catchUpTime is how long an expirer may be behind before it ignores the scheduler's limit, so that a flood of
	// short-lived keys cannot outrun it.
	catchUpTime = 10 * time.Second
)

// expirer logs the expiry of due keys, on one worker.
type expirer struct {
	node    *Node
	worker  *loop.Loop
	task    *loop.Task
	due     []*partition.Copy
	waiting []*partition.Copy // for their keys, and tried again whenever the task runs
	txn     partition.Txn

	pacedTime time.Duration // for which it keeps to the scheduler's limit
	window    int           // its part of windowBytes

	unsaved      []unsavedExpiry // oldest first
	unsavedBytes int
	behindSince  atomic.Int64 // the host.Instant at which it last had no work, or 0 while it has none
}

type unsavedExpiry struct {
	partition.Gate
	bytes int
	until host.Instant
}

func newExpirer(n *Node, worker *loop.Loop) *expirer {
	e := &expirer{node: n, worker: worker, pacedTime: catchUpTime, window: windowBytes / len(n.workers)}
	e.task = worker.NewTask(e.run)
	return e
}

// newEvictor returns an expirer for the caches that are in a node's reserve. Other databases' writes are refused once that
// is used up, so it waits neither for the scheduler nor behind other copies' keys.
func newEvictor(n *Node, worker *loop.Loop) *expirer {
	e := newExpirer(n, worker)
	e.pacedTime, e.window = 0, windowBytes
	return e
}

// add may be called by any thread.
func (e *expirer) add(c *partition.Copy) {
	e.worker.Do(func() {
		if len(e.due)+len(e.waiting) == 0 {
			e.behindSince.Store(int64(e.node.host.Now()))
		}
		if !slices.Contains(e.due, c) && !slices.Contains(e.waiting, c) {
			e.due = append(e.due, c)
			e.task.Post()
		}
	})
}

func (e *expirer) run() {
	now := e.node.host.Now()
	e.due, e.waiting = slices.Insert(e.due, 0, e.waiting...), e.waiting[:0]
	if share := e.node.server.Scheduler; len(e.due) > 0 && now.Sub(host.Instant(e.behindSince.Load())) < e.pacedTime {
		if due := share.Due(scheduler.Expiry); now < due {
			e.task.RunBy(due)
			return
		}
		defer share.Book(scheduler.Expiry, now, 0)
	}
	r := partition.Request{Now: now, NowMs: e.node.ClockMs(now), Waker: e.task, Overdue: true}
	for n := 0; n < recordsPerTurn && len(e.due) > 0; n++ {
		if !e.hasRoom(now) {
			return
		}
		c, u := e.due[0], unsavedExpiry{until: now.Add(windowTime)}
		var more bool
		var v partition.Verdict
		u.bytes, more, v = c.Expire(&e.txn, &r, &u.Gate)
		switch e.due = e.due[1:]; {
		case v.Outcome == partition.Wait:
			e.waiting, n = append(e.waiting, c), n-1
			e.task.RunBy(v.Until)
		case more:
			e.due = append(e.due, c)
		}
		if u.bytes > 0 {
			e.unsaved, e.unsavedBytes = append(e.unsaved, u), e.unsavedBytes+u.bytes
		}
	}
	if len(e.due) > 0 {
		e.task.Post()
	} else if len(e.waiting) == 0 {
		e.behindSince.Store(0)
	}
}

// hasRoom reports whether more may be logged. If not, the task runs again when that may have changed.
func (e *expirer) hasRoom(now host.Instant) bool {
	for e.unsavedBytes >= e.window {
		u := &e.unsaved[0]
		if now < u.until && u.Poll(e.task, now).Outcome == partition.Wait {
			e.task.RunBy(u.until)
			return false
		}
		e.unsaved, e.unsavedBytes = e.unsaved[1:], e.unsavedBytes-u.bytes
	}
	return true
}
