package partition

// Turns on the keys.
//
// A short command uses the keys under the lock, whenever they are not lent. But scripts and long commands borrow them,
// and a few busy connections could keep them lent for ever. So those who wait form a line, which is served in rounds:
//
//   1. The commands that have waited are called: woken, to run in any order. Until all have, nobody may borrow the keys.
//   2. The keys are reserved for the first thread in line: a long command, a snapshot or other upkeep.
//
// So a command or an expiry waits for one long job at most, and a thread for those before it.
// A connection that is called may go on to a few more of its scripts, if it does so at once. With one each, a crowd of
// pipelines would pay a wake-up and a packet for every script, and their waits would never get short again.
// A command that is called and does not come, perhaps because its client has gone, is passed over.
//
// While waits are short there is no line, and the keys go to whoever comes first. Handing them from
// worker to worker in order would leave them idle for a wake-up each time.

import (
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/keys"
)

const (
	// callPatience is how long the keys stay idle for the commands that were called.
	callPatience = 5 * time.Millisecond
	// longestTurn is the most that a snapshot keeps the keys, however long it waited for them.
	longestTurn = 50 * time.Millisecond
)

type line struct {
	called      map[loop.Waker]bool
	calledUntil host.Instant // 0 until somebody has had to wait for them
	next        []loop.Waker // to be called in the next round
	threads     []*Ticket
	reservedFor *Ticket
	threadWent  bool // the last turn was a thread's, so the commands are next

	// The last to answer its call, the time that its request gave, and how many more scripts it may run at that time.
	serving    loop.Waker
	servedAt   host.Instant
	servedLeft int
}

func (c *Copy) joinLine() *line {
	if c.line == nil {
		c.line = &line{}
	}
	return c.line
}

// keysFor says whether a command may use the keys now, and else has it woken.
func (c *Copy) keysFor(r *Request) Verdict {
	if c.line != nil {
		c.redeem(r.Ticket)
		c.passOverAbsent(r.Now)
	}
	switch l := c.line; {
	case c.keys.Lent():
		if c.parked = append(c.parked, r.Waker); r.Overdue && (l == nil || !l.called[r.Waker]) {
			l = c.joinLine()
			l.next = append(l.next, r.Waker)
		}
		if c.longCommand != nil {
			return Verdict{Outcome: Wait, Until: host.Never, Obstacle: Obstacle{LentAt: c.longCommand.began}}
		}
		return Verdict{Outcome: Wait, Until: host.Never}
	case l == nil || len(l.called) == 0:
	case l.called[r.Waker]:
		delete(l.called, r.Waker)
		l.calledUntil, l.serving, l.servedAt, l.servedLeft = 0, r.Waker, r.Now, GroupSize-1
	case l.serving == r.Waker && l.servedAt == r.Now && l.servedLeft > 0 && r.Ticket == nil:
		l.servedLeft--
	case r.Borrows:
		l.next = append(l.next, r.Waker)
		return Verdict{Outcome: Wait, Until: l.calledUntil}
	}
	return Verdict{}
}

func (c *Copy) passOverAbsent(now host.Instant) {
	switch l := c.line; {
	case l == nil || c.keys.Lent() || len(l.called) == 0:
	case l.calledUntil == 0:
		l.calledUntil = now.Add(callPatience)
	case now >= l.calledUntil:
		clear(l.called)
		c.nextTurn()
		c.passOverAbsent(now)
	}
}

// nextTurn follows each use of the keys that others may have waited for.
func (c *Copy) nextTurn() {
	if c.keys.Lent() {
		return
	}
	if l := c.line; l != nil && len(l.called) == 0 {
		if l.threadWent && len(l.threads) > 0 {
			l.next = append(l.next, c.parked...)
		}
		switch {
		case len(l.next) > 0 && (l.threadWent || len(l.threads) == 0):
			l.called = make(map[loop.Waker]bool, len(l.next))
			for _, w := range l.next {
				l.called[w] = true
				c.wake(w)
			}
			l.next, l.calledUntil, l.threadWent = nil, 0, false
		case len(l.threads) > 0:
			t := l.threads[0]
			l.threads = l.threads[1:]
			c.reserve(t)
			c.wake(t.granted)
			return
		default:
			c.line = nil
		}
	}
	c.wakes, c.parked = append(c.wakes, c.parked...), nil
}

func (c *Copy) reserve(t *Ticket) {
	c.lendKeys(keys.Reserved)
	l := c.joinLine()
	l.reservedFor, l.threadWent = t, true
}

func (c *Copy) reservedFor(t *Ticket) bool {
	return t != nil && c.line != nil && c.line.reservedFor == t
}

// redeem gives the copy its keys again if they were reserved for t, which then uses them under the lock or borrows them.
// Applying what was logged meanwhile may lend them once more.
func (c *Copy) redeem(t *Ticket) {
	if c.reservedFor(t) {
		c.line.reservedFor = nil
		c.regainKeys(keys.Reserved)
	}
}

// Ticket is a thread's place in line. Waiting with one blocks, so a worker may only pass it in a Request, or End it.
type Ticket struct {
	copy      *Copy
	granted   loop.Signal
	keepUntil host.Instant
}

// Reserve blocks until the keys are reserved for the caller. End the turn, whether or not a Request has redeemed it.
func (c *Copy) Reserve() *Ticket {
	t := &Ticket{copy: c}
	if c.lock(); c.keys.Lent() || c.line != nil {
		t.wait(host.Never)
	} else {
		c.reserve(t)
	}
	c.unlock()
	return t
}

// wait is called and returns with the copy locked. It leaves the line if its turn does not come in time.
func (t *Ticket) wait(until host.Instant) (reserved bool) {
	c, h := t.copy, t.copy.env.Host
	if t.granted.Signal == nil {
		t.granted.Signal = h.NewSignal()
	}
	l := c.joinLine()
	l.threads = append(l.threads, t)
	began := h.Now()
	for !c.reservedFor(t) {
		if h.Now() >= until {
			l.threads = slices.DeleteFunc(l.threads, func(other *Ticket) bool { return other == t })
			return false
		}
		c.sleep(t.granted, callPatience)
		c.passOverAbsent(h.Now())
	}
	now := h.Now()
	t.keepUntil = now.Add(min(now.Sub(began), longestTurn))
	return true
}

// sleep lets go of the lock until a signal comes. Its callers must not defer the unlock, since a simulated crash ends a thread here.
func (c *Copy) sleep(until loop.Signal, timeout time.Duration) {
	c.unlock()
	until.Wait(timeout)
	c.lock()
}

// End gives up the keys, if they are still reserved.
func (t *Ticket) End() {
	c := t.copy
	c.lock()
	defer c.unlock()
	if c.reservedFor(t) {
		c.redeem(t)
		c.nextTurn()
	}
}

// lock locks the copy once its keys are not lent.
func (t *Ticket) lock() { t.lockBy(host.Never) }

func (t *Ticket) lockBy(until host.Instant) (locked bool) {
	c := t.copy
	c.lock()
	for c.redeem(t); c.keys.Lent(); c.redeem(t) {
		if !t.wait(until) {
			c.unlock()
			return false
		}
	}
	return true
}

// lockWhen is lock for a step that must also wait until ready, which may lend the keys, reports true. It gives up after Deadline.
func (t *Ticket) lockWhen(ready func() bool) (locked bool) {
	c := t.copy
	for t.lock(); !ready() || c.keys.Lent(); t.lock() {
		c.nextTurn()
		inTime := c.await(Deadline, ready)
		if c.unlock(); !inTime {
			return false
		}
	}
	return true
}

func (t *Ticket) mayKeep() bool { return t.keepUntil != 0 && t.copy.env.Host.Now() < t.keepUntil }

// unlock ends the turn, unless it is to be kept for another step.
func (t *Ticket) unlock(keep bool) {
	c := t.copy
	if keep {
		c.reserve(t)
	} else if t.keepUntil = 0; c.line != nil {
		c.nextTurn()
	}
	c.unlock()
}

// await blocks, with the copy locked before and after, until ready reports true or patience runs out.
// Whatever makes it true must move the saved point or call wakeWaiters.
func (c *Copy) await(patience time.Duration, ready func() bool) bool {
	var woken loop.Signal
	var until host.Instant
	for h := c.env.Host; !ready(); {
		if until == 0 {
			woken.Signal, until = h.NewSignal(), h.Now().Add(patience)
		}
		left := until.Sub(h.Now())
		if left <= 0 {
			return false
		}
		c.waiters = append(c.waiters, waiter{waker: woken})
		c.awaitFrames()
		c.sleep(woken, left)
	}
	return true
}
