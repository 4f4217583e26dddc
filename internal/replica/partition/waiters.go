package partition

import (
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/waits"
)

// Waiter is a blocked command's place in the queues of an active. Package waits says how those are served.
type Waiter struct {
	waits.Waiter
	copy *Copy // nil while it is in no queue
}

// Await is waits.Queues.Await. The partition must be locked by t.
func (t *Txn) Await(w *Waiter) waits.Prospect {
	var roleChangedAt host.Instant
	if t.Epoch() > 1 {
		roleChangedAt = t.lead.began
	}
	p := t.lead.waiters.Await(&w.Waiter, t.Tx, t.began, roleChangedAt)
	if p != waits.OnLoan {
		w.copy = t.copy
	}
	return p
}

// StillCalled is waits.Waiter.StillCalled, under the lock.
func (w *Waiter) StillCalled() bool {
	w.copy.lock()
	defer w.copy.unlock()
	return w.Waiter.StillCalled()
}

// Leave gives up the waiter's places, if it has any, and calls those who are next.
func (w *Waiter) Leave() {
	c := w.copy
	if c == nil {
		return
	}
	c.lock()
	defer c.unlock()
	c.wakes, w.copy = w.Waiter.Leave(c.wakes), nil
}

func (c *Copy) dismissWaiters() {
	if c.lead != nil {
		c.wakes = c.lead.waiters.Dismiss(c.wakes)
	}
}
