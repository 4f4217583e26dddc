package pubsub

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// Poll has each worker act on all the input that has reached it (unconfirmed.go).
type Poll struct {
	Began   host.Instant
	due     host.Instant
	left    atomic.Int32 // workers
	waiting []*loop.Task
}

// Pollster is one worker's. The reads that it finds in one round share a poll.
type Pollster struct {
	Workers int
	Timeout time.Duration // since a worker may hang
	next    *Poll
}

// Join returns a poll that has yet to start, and that posts a task at its end.
func (p *Pollster) Join(task *loop.Task, now host.Instant) *Poll {
	if p.next == nil {
		p.next = &Poll{Began: now, due: now.Add(p.Timeout)}
		p.next.left.Store(int32(p.Workers))
	}
	p.next.waiting = append(p.next.waiting, task)
	return p.next
}

// HoldsUp reports whether a task that has joined the poll must go on waiting.
func (p *Poll) HoldsUp(task *loop.Task, now host.Instant) bool {
	if p.left.Load() == 0 || now >= p.due {
		return false
	}
	task.RunBy(p.due)
	return true
}

// Start returns what each worker is to call once it has acted on its input, or nil if no read is waiting.
func (p *Pollster) Start() (done func()) {
	started := p.next
	if p.next = nil; started == nil {
		return nil
	}
	return func() {
		if started.left.Add(-1) == 0 {
			for _, task := range started.waiting {
				task.Post()
			}
		}
	}
}
