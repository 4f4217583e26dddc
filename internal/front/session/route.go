package session

import (
	"time"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// awaitMap parks or refuses a command on a node that is not serving yet, and reports whether it is done with.
func (s *session) awaitMap() (done bool) {
	if s.refusedAll == "" && s.Self() != 0 && s.park(s.request.Now.Add(10*time.Millisecond), partition.ParkTime) {
		return false
	}
	s.refuseAll(errNoMap, true)
	return true
}

// route returns the copy that holds a slot, or else parks or refuses the command.
func (s *session) route(slot int) (c *partition.Copy, done bool) {
	return s.find(slot, s.lingering != nil)
}

// find is route, which may leave out the refusals that linger. Requests for streams and copies have no order to keep.
func (s *session) find(slot int, inOrder bool) (c *partition.Copy, done bool) {
	k := s.Keeper()
	if k == nil {
		return nil, s.awaitMap()
	}
	p := k.Env.Settings.PartitionOf(slot)
	r, barred := s.bar(p)
	if !barred && inOrder {
		r, barred = s.lingeringOn(p, false)
	}
	if barred {
		s.refuseFrom(p, r, slot)
		return nil, true
	}
	c, v := s.locate(k, p)
	return c, c == nil && s.turnAway(v, p, slot)
}

// execute runs a job where it belongs, or else parks or refuses it.
func (s *session) execute(j *job) (done bool) {
	if j.slot < 0 {
		return j.writes() && s.refuseMessages(&s.out, noHome) || s.runKeyless(j)
	}
	start := len(s.out.Buf)
	c, done := s.route(j.slot)
	if c == nil {
		return done && s.abortWatch(j, start)
	}
	if (s.refusesWrites || s.lingering != nil) && j.writes() && s.barsWrite(c.ID()) {
		s.refuseFrom(c.ID(), refusal{text: errBehind}, j.slot)
	} else if v := s.attempt(j, c); v.Outcome == partition.Go {
		return true
	} else if !s.turnAway(v, c.ID(), j.slot) {
		return false
	}
	return s.abortWatch(j, start)
}

// barsWrite reports whether a write would overtake one that has been refused.
func (s *session) barsWrite(p record.PartitionID) bool {
	if s.refusesWrites {
		return true
	}
	_, barred := s.lingeringOn(p, true)
	return barred
}

// retry runs a job again that was undone on another thread. So a planned move costs a long command
// a redirect, like any other.
func (s *session) retry(j *job) (done bool) {
	if j.watched { // its watches have been closed
		s.out.NullArray()
		return true
	}
	if s.op.pop != nil {
		return s.popOrWait(j)
	}
	return s.execute(j)
}

// abortWatch replaces the refusal of a watched transaction by the null that says "look again".
// Clients answer MOVED or TRYAGAIN by resending the transaction without its WATCH.
func (s *session) abortWatch(j *job, start int) (done bool) {
	if j.watched {
		s.out.Buf = s.out.Buf[:start]
		s.out.NullArray()
		s.refusedEnd = min(s.refusedEnd, len(s.out.Buf))
	}
	return true
}
