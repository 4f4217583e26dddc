package scheduler

// How much room clients leave for other work.
//
// Spare cores, disk and network cannot be read off any one counter, and what matters is only whether clients wait. So
// the scheduler watches the mean time from running a write until it is saved. That covers the workers, the journal, the
// links and the replicas, and a long tail moves it too.
//
// It learns the usual time while no work wants more than its floor, and tolerates a little more than that. It keeps a
// level, from 0 for their floors to 1 for their caps. While some work wants more, it compares each
// period's mean with the tolerated time, and moves the level up or down in proportion to the difference. So the mean
// settles at the tolerated time, unless the work reaches its floor or its cap first. If writes stay slow even at the
// floor, the work is not the cause, and their time slowly becomes the usual one.
//
// Fills have a level of their own, which tolerates twice the usual time. They are rare, a partition is at risk until they
// end, and a disk's ordinary noise is more than the other level tolerates.

import (
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/stats"
)

const (
	period = 20 * time.Millisecond
	// Writes may take toleratedRatio times as long as usual, and toleratedExtra more.
	toleratedRatio = 1.15
	toleratedExtra = 150 * time.Microsecond
	// Those are the same for fills.
	fillRatio = 2
	fillExtra = 260 * time.Microsecond
	// gain is how far the level rises in a period without clients. It falls by up to four times that.
	gain = 0.1
	// nearFloor is the level up to which work is too slight to be blamed for slow writes.
	nearFloor = 0.25
	// The usual time follows the real one within about learnTime when no work wants more than its floor, and within
	// about resignTime when work is held at its floor.
	learnTime, resignTime = 2 * time.Second, 20 * time.Second
)

// Strain is how long writes take, in units of the tolerated time. It is 0 if there are none.
type Strain float32

const mostStrain Strain = 5

// tolerance says which level a class goes by.
type tolerance uint8

const (
	forUpkeep tolerance = iota
	forFills
)

type dial struct {
	level  float64 // from 0 for the floors to 1 for the caps
	wanted bool    // some work wanted more than its floor in this period
	// restsUntil is when that work may go on. It wants more in the periods that it sleeps through too.
	restsUntil host.Instant
}

func (d *dial) want(until host.Instant) { d.wanted, d.restsUntil = true, max(d.restsUntil, until) }

// turn ends so many periods, in which writes took that share of the time that the dial tolerates.
func (d *dial) turn(now host.Instant, strain Strain, periods float64) {
	switch {
	case strain == 0:
		d.level += gain * periods
	case d.wanted:
		d.level += gain * float64(1-strain)
	default:
		d.level -= gain * periods // so that new work starts gently
	}
	d.level, d.wanted = min(max(d.level, 0), 1), d.restsUntil > now
}

func (d *dial) mayBeFelt() bool { return d.wanted && d.level > nearFloor }

type room struct {
	dials              [forFills + 1]dial
	usual              time.Duration
	strain, fillStrain Strain // in the last period, by the two tolerances

	heard   Strain // from other nodes in this period, summed
	hearsay int

	journalRate              float64 // in bytes a second
	journalled, journalledAt int64   // now, and when the period began
	at                       host.Instant
	writes                   stats.Counts
}

// Journalled tells the scheduler of a sync, after which the journal has taken so many bytes in all.
// A node with no writes thus never wakes for the scheduler's sake.
func (s *Scheduler) Journalled(bytes int64) {
	s.mu.Lock()
	s.room.journalled = bytes
	s.mu.Unlock()
	s.look(s.host.Now())
}

// Strain returns what this node's clients have just felt, by the tolerance for fills.
func (s *Scheduler) Strain() Strain {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.room.fillStrain
}

// Heed takes another node's Strain into account. A node that is being filled may have no clients,
// but the writes of other nodes' clients wait for it.
func (s *Scheduler) Heed(strain Strain) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.room.heard, s.room.hearsay = s.room.heard+strain, s.room.hearsay+1
}

// look ends the period, if it is time.
func (s *Scheduler) look(now host.Instant) {
	if due := s.lookAt.Load(); int64(now) < due || !s.lookAt.CompareAndSwap(due, int64(now.Add(period))) {
		return
	}
	writes := s.writes()
	s.mu.Lock()
	defer s.mu.Unlock()
	if now > s.room.at && writes.Total >= s.room.writes.Total { // unless this thread was overtaken
		s.room.judge(now, writes)
	}
}

func (r *room) judge(now host.Instant, writes stats.Counts) {
	elapsed := now.Sub(r.at)
	rate := float64(r.journalled-r.journalledAt) / elapsed.Seconds()
	r.journalRate += (rate - r.journalRate) * min(1, float64(elapsed)/float64(3*period))

	var mean time.Duration
	if n := writes.Total - r.writes.Total; n > 0 {
		mean = (writes.Sum - r.writes.Sum) / time.Duration(n)
		r.learn(mean, elapsed)
	}
	r.strain = min(mostStrain, Strain(float64(mean)/(toleratedRatio*float64(r.usual)+float64(toleratedExtra))))
	r.fillStrain = min(mostStrain, Strain(float64(mean)/float64(fillRatio*r.usual+fillExtra)))
	heard := r.heard / Strain(max(1, r.hearsay))
	periods := float64(elapsed) / float64(period)
	r.dials[forUpkeep].turn(now, max(r.strain, heard), periods)
	r.dials[forFills].turn(now, min(max(r.fillStrain, heard), 2), periods) // one stall of the disk costs them one step at most
	r.at, r.writes, r.journalledAt, r.heard, r.hearsay = now, writes, r.journalled, 0, 0
}

func (r *room) learn(mean, elapsed time.Duration) {
	within, upkeep, fills := learnTime, &r.dials[forUpkeep], &r.dials[forFills]
	switch {
	case r.usual == 0:
		r.usual = mean
		return
	case (upkeep.mayBeFelt() || fills.mayBeFelt()) && mean > r.usual:
		return
	case upkeep.wanted || fills.wanted:
		within = resignTime
	}
	mean = min(mean, 4*r.usual) // a failover is not usual
	r.usual += time.Duration(float64(mean-r.usual) * min(1, float64(elapsed)/float64(within)))
}
