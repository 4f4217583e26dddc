package pubsub

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
)

// poll has each worker act on all the input that has reached it (unconfirmed.go).
type poll struct {
	left    atomic.Int32 // workers
	waiting []*loop.Task
	began   host.Instant
}

// Pollster is one worker's. The reads that it finds in one round share a poll.
type Pollster struct {
	Workers int
	Timeout time.Duration // since a worker may hang
	next    *poll
}

// Polled is one connection's.
type Polled struct {
	poll *poll // that its reads wait for, or nil
	to   int64 // the offset in its input up to which they need no other
}

// Await reports whether a connection's next command, of so many bytes, has yet to see the end of a poll that began after
// it came. If so its task will run again. If it has just seen that, began is when the poll did.
func (p *Pollster) Await(c *Polled, task *loop.Task, s *loop.Socket, bytes int, now host.Instant) (waits bool, began host.Instant) {
	if at := s.Offset(); at+int64(bytes) > c.to {
		if p.next == nil {
			p.next = &poll{began: now}
			p.next.left.Store(int32(p.Workers))
		}
		c.poll, c.to = p.next, at+int64(s.Buffered())
		c.poll.waiting = append(c.poll.waiting, task)
	}
	if c.poll == nil {
		return false, 0
	}
	if due := c.poll.began.Add(p.Timeout); c.poll.left.Load() > 0 && now < due {
		task.RunBy(due)
		return true, 0
	}
	began, c.poll = c.poll.began, nil
	return false, began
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
