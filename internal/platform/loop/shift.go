package loop

import (
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
)

// With a beat, a loop needs no thread to wait for its sockets. So as few threads as the load needs take the loops in turn,
// and save the others' naps. No connection moves. That arrangement is a shift, and any change ends it.
//
// Each thread that joins a shift lends it its loop. The first few loops' threads drive: they borrow some of the lent loops,
// a round at a time. The others park. At the end each thread takes a lent loop back, though not always the one that it lent.
// So a task that hangs holds up only its own loop, which is the one that a watchdog then finds busy.

const (
	// busyPercent is the share of their time for which the drivers should work.
	busyPercent = 70
	// A shift ends if a driver has had no nap for surgeTime, or if a lent loop has had no turn for lateTime.
	surgeTime, lateTime = 4 * time.Millisecond, 8 * time.Millisecond
)

// shift is guarded by its crew's lock.
type shift struct {
	driven []bool // for each driver, whether it has joined. A loop's driver is its place, modulo their number.
	parked []host.Signal
}

// member is a loop's place in its crew.
type member struct {
	crew  *Crew // or nil
	place int
	// These are guarded by the crew's lock.
	lentTo *shift // nil while a thread has it
	lentAt host.Instant
}

// resize starts a shift with as many drivers as any recent window has needed.
func (c *Crew) resize(now host.Instant) {
	c.mu.Lock()
	took, all := now.Sub(c.sizedAt), len(c.loops)
	if took < BeatWindow*3/4 {
		c.mu.Unlock()
		return
	}
	need := min(all, 1+int(100*c.busy.Swap(0)/int64(took)/busyPercent))
	if took > beatLife { // there was no beat, so nothing was measured
		need = all
	}
	copy(c.needs[1:], c.needs[:])
	c.needs[0], c.sizedAt = need, now
	old, drivers := c.shift.Load(), slices.Max(c.needs[:])
	var parked []host.Signal
	if old != nil && len(old.driven) != drivers {
		parked, old = old.parked, nil
		c.shift.Store(nil)
	}
	if old == nil && drivers < all {
		c.shift.Store(&shift{driven: make([]bool, drivers)})
	}
	c.mu.Unlock()
	notify(parked)
}

// end gives each loop a thread, for the next few windows at least.
func (c *Crew) end(s *shift) {
	var parked []host.Signal
	c.mu.Lock()
	if c.shift.CompareAndSwap(s, nil) {
		parked, c.needs[0] = s.parked, len(c.loops)
	}
	c.mu.Unlock()
	notify(parked)
}

func notify(threads []host.Signal) {
	for _, t := range threads {
		t.Notify()
	}
}

// workShift has the loop's thread take part in the present shift, if it can. It returns the loop that the thread has
// afterwards, or else nil.
func (l *Loop) workShift(wake host.Signal) *Loop {
	c := l.crew
	s := c.shift.Load()
	if s == nil {
		return nil
	}
	now, driver := c.host.Now(), l.place%len(s.driven)
	drives := driver == l.place
	c.mu.Lock()
	if c.shift.Load() != s || !drives && !s.driven[driver] {
		c.mu.Unlock()
		return nil
	}
	l.lentTo, l.lentAt, s.driven[driver] = s, now, true
	if !drives {
		s.parked = append(s.parked, wake)
	}
	looksOut := len(s.parked) == 1
	c.mu.Unlock()
	if drives {
		c.drive(s, driver)
	} else {
		c.park(s, wake, looksOut)
	}
	return c.takeBack(s, l)
}

// drive gives a driver's loops their rounds, until the shift ends.
func (c *Crew) drive(s *shift, driver int) {
	var yielder host.Yielder
	for restedAt := c.host.Now(); c.shift.Load() == s; {
		length, now := c.Beat(), c.host.Now()
		if length == 0 || now.Sub(restedAt) > surgeTime {
			c.end(s)
			return
		}
		yielder.Yield(now)
		next := now.Add(length)
		more := c.takeTurns(s, driver, now, func(l *Loop) bool {
			l.beat = beat{length: length}
			_, more := l.look(now)
			return more
		})
		for now = c.host.Now(); !more && now < next && c.takeTurns(s, driver, now, (*Loop).runPosted); {
			now = c.host.Now()
		}
		if !more && now < next {
			c.host.Nap(next.Sub(now))
			restedAt = c.host.Now()
		}
	}
}

// takeTurns borrows each of a driver's loops for a call of turn, and reports whether any of those returned true.
func (c *Crew) takeTurns(s *shift, driver int, now host.Instant, turn func(*Loop) bool) (some bool) {
	for place := driver; place < len(c.loops); place += len(s.driven) {
		l := c.loops[place]
		c.mu.Lock()
		borrows := l.lentTo == s && c.shift.Load() == s
		if borrows {
			l.lentTo = nil
		}
		if c.mu.Unlock(); !borrows {
			continue
		}
		if some = turn(l) || some; l.stopped {
			c.end(s)
		}
		c.mu.Lock()
		l.lentTo, l.lentAt = s, now
		c.mu.Unlock()
	}
	return some
}

// park waits for the shift's end. The thread that looks out ends it if a long task keeps other loops waiting.
func (c *Crew) park(s *shift, wake host.Signal, looksOut bool) {
	for c.shift.Load() == s {
		if !looksOut {
			wake.Wait(host.Forever)
			continue
		}
		wake.Wait(lateTime)
		now := c.host.Now()
		c.mu.Lock()
		late := slices.ContainsFunc(c.loops, func(l *Loop) bool { return l.lentTo == s && now.Sub(l.lentAt) > lateTime })
		if c.mu.Unlock(); late {
			c.end(s)
		}
	}
}

// takeBack returns one of an ended shift's loops. It has one for each of its threads that is not in a round.
func (c *Crew) takeBack(s *shift, own *Loop) *Loop {
	c.mu.Lock()
	defer c.mu.Unlock()
	if own.lentTo != s {
		own = c.loops[slices.IndexFunc(c.loops, func(l *Loop) bool { return l.lentTo == s })]
	}
	own.lentTo = nil
	return own
}
