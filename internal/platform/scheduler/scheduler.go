// Package scheduler shares a node's time among the work that is not a short request: long commands,
// streams, fills, expiry and upkeep.
//
// Work comes in classes (class.go), and is done in steps. Three things hold it back:
//
//   - A class has a few places, and work waits in line for one. So a crowd of long jobs never becomes a crowd
//     of threads, and heartbeats and workers always find a core.
//   - A class has a share of the node's time. After a step that took 1 ms, a class with a tenth of one core
//     waits until 10 ms have passed. Since time is what is counted, a slow core or disk slows the work by itself.
//   - The share moves between the class's floor and its cap, by how long clients' writes are taking (room.go).
//
// No class waits for another, so each gets its floor whatever the others do.
//
// Priorities of the operating system would be simpler. But a starved thread may hold a partition's lock,
// or keep the collector waiting with the whole node stopped, and they do nothing for the disk. See journal/scheduler.md.
package scheduler

import (
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/platform/stats"
)

const (
	// credit is how much unused time a class may save up.
	credit = 10 * time.Millisecond
	// leastRest is the shortest wait that is worth a sleep.
	leastRest = 500 * time.Microsecond
	// longestRest is the most that one step can add to its class's wait. A longer step was probably a pause of the
	// process or its disk, which every step that was running then has seen.
	longestRest = 100 * time.Millisecond
	// yieldAfter is how long a job works before it offers its core to another thread.
	yieldAfter = 50 * time.Microsecond
	// stepBytes are booked however quickly they went.
	stepBytes = 256 << 10
	// A job that has had its place for tenure gives it to one that waits, and goes on without. Up to mostOverstaying
	// jobs of a class may do so at once.
	tenure          = 50 * time.Millisecond
	mostOverstaying = 6
	// healPause is the longest gap between two steps of one healing.
	healPause = 100 * time.Millisecond
)

// Scheduler is safe for concurrent use.
type Scheduler struct {
	host    host.Host
	workers int
	writes  func() stats.Counts
	lookAt  atomic.Int64 // when the room is next due to be judged

	mu      rank.Mutex[rank.Leaf]
	room    room
	classes [Classes]account
	lanes   map[any][]func(*Job) // for each key with a job in line or running, the jobs behind that

	healsUntil host.Instant
}

// account is what a class has used, and who waits for it.
type account struct {
	placed, overstaying int
	line                []func() // each takes a place that has come free

	paidAt host.Instant // when its share allows its next step
	// floorPaidAt is when its floor alone would allow that. While this is in the future, the class is using more than
	// its floor.
	floorPaidAt host.Instant
	Usage
}

// Usage is what a class has done since the node started.
type Usage struct {
	Worked time.Duration
	Bytes  int64
}

// New returns the scheduler of a node with so many workers. Writes reads how long its clients' writes have taken.
func New(h host.Host, workers int, writes func() stats.Counts) *Scheduler {
	return &Scheduler{host: h, workers: workers, writes: writes, room: room{at: h.Now()}, lanes: map[any][]func(*Job){}}
}

// NoClients is the writes of a node that has none.
func NoClients() stats.Counts { return stats.Counts{} }

// Places is how many jobs of one class work at once, on a node with so many workers.
func Places(workers int) int { return max(2, workers/2) }

// placesOf gives an outage twice the threads. Other fills gain little by them, and clients feel it (journal/fills-in-turn.md).
func (s *Scheduler) placesOf(class Class) int {
	if class == Urgent {
		return 2 * Places(s.workers)
	}
	return Places(s.workers)
}

// Go does some work on another thread, in its turn.
func (s *Scheduler) Go(class Class, work func(*Job)) {
	start := func() { s.host.Go(func() { s.work(class, work) }) }
	if s.takePlace(class, func() func() { return start }) {
		start()
	}
}

// GoInLane is Go for work that would only wait for other work with the same key. Such jobs run one at a
// time, and each joins the line only when the last has ended, so one key cannot crowd out the others.
func (s *Scheduler) GoInLane(class Class, key any, work func(*Job)) {
	s.mu.Lock()
	behind, open := s.lanes[key]
	s.lanes[key] = append(behind, work)
	s.mu.Unlock()
	if !open {
		s.advance(class, key)
	}
}

func (s *Scheduler) advance(class Class, key any) {
	s.mu.Lock()
	lane := s.lanes[key]
	if len(lane) == 0 {
		delete(s.lanes, key)
		s.mu.Unlock()
		return
	}
	work := lane[0]
	lane[0], s.lanes[key] = nil, lane[1:]
	s.mu.Unlock()
	s.Go(class, func(j *Job) {
		work(j)
		s.advance(class, key)
	})
}

// Run does some work on the calling thread, in its turn. The work must not wait for the network.
func (s *Scheduler) Run(class Class, work func(*Job)) {
	var turn host.Signal
	if !s.takePlace(class, func() func() { turn = s.host.NewSignal(); return turn.Notify }) {
		turn.Wait(host.Forever)
	}
	s.work(class, work)
}

// takePlace reports whether a place was free. If not, it puts in line what waiter returns.
func (s *Scheduler) takePlace(class Class, waiter func() func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	a := &s.classes[class]
	if a.placed >= s.placesOf(class) {
		a.line = append(a.line, waiter())
		return false
	}
	a.placed++
	return true
}

func (s *Scheduler) leavePlace(class Class) {
	s.mu.Lock()
	a := &s.classes[class]
	if len(a.line) == 0 {
		a.placed--
		s.mu.Unlock()
		return
	}
	next := a.line[0]
	a.line[0], a.line = nil, a.line[1:]
	s.mu.Unlock()
	next()
}

func (s *Scheduler) work(class Class, work func(*Job)) {
	j := &Job{scheduler: s, class: class}
	j.restUntil(s.Due(class), s.host.Now())
	j.began = j.since
	work(j)
	if s.Book(class, j.since, j.bytes); !j.overstays {
		s.leavePlace(class)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.classes[class].overstaying--
}

// Job is work that is running. Only its thread may use it.
type Job struct {
	scheduler    *Scheduler
	class        Class
	began, since host.Instant // the job, and what is still to be booked
	bytes        int
	overstays    bool
}

// Step counts the work since the last step, which handled so many bytes, and returns when it is time for more.
// Call it with no lock held.
func (j *Job) Step(bytes int) {
	s := j.scheduler
	now := s.host.Now()
	if j.bytes += bytes; now.Sub(j.since) < yieldAfter && j.bytes < stepBytes {
		return
	}
	due, aboveFloor := s.book(j.class, j.since, now, j.bytes)
	if j.bytes = 0; !j.overstays && now.Sub(j.began) > tenure {
		j.overstay()
	}
	// Yield the core. Otherwise the kernel would let this thread run for milliseconds while a worker waits.
	if due.Sub(now) < leastRest && aboveFloor {
		s.host.Sleep(0)
		now = s.host.Now()
	}
	j.restUntil(due, now)
}

// Age is how long the job had been running at its last step, rests included.
func (j *Job) Age() time.Duration { return j.since.Sub(j.began) }

// Wait leaves the time that f takes out of the job's account.
func (j *Job) Wait(f func()) {
	began := j.scheduler.host.Now()
	f()
	waited := j.scheduler.host.Now().Sub(began)
	j.began, j.since = j.began.Add(waited), j.since.Add(waited)
}

func (j *Job) restUntil(due, now host.Instant) {
	if j.since = now; due.Sub(now) >= leastRest {
		j.scheduler.host.Sleep(due.Sub(now))
		j.since = j.scheduler.host.Now()
	}
}

// overstay keeps a few very long jobs from holding up all the shorter ones. They still share their class's time.
func (j *Job) overstay() {
	s := j.scheduler
	s.mu.Lock()
	a := &s.classes[j.class]
	if j.overstays = len(a.line) > 0 && a.overstaying < mostOverstaying; j.overstays {
		a.overstaying++
	}
	s.mu.Unlock()
	if j.overstays {
		s.leavePlace(j.class)
	}
}

// Due is when a class may take its next step. Work on a worker, which must not sleep, waits for that with a timer.
func (s *Scheduler) Due(class Class) host.Instant {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.classes[class].paidAt
}

// Book counts a step that was taken outside any Job, from began until now. It returns the new Due.
func (s *Scheduler) Book(class Class, began host.Instant, bytes int) host.Instant {
	due, _ := s.book(class, began, s.host.Now(), bytes)
	return due
}

func (s *Scheduler) book(class Class, began, now host.Instant, bytes int) (due host.Instant, aboveFloor bool) {
	s.look(now)
	s.mu.Lock()
	defer s.mu.Unlock()
	a, p, took := &s.classes[class], &policies[class], now.Sub(began)
	a.Worked, a.Bytes = a.Worked+took, a.Bytes+int64(bytes)
	cost, floorCost := p.cost(took, bytes, s.workers, &s.room, s.levelFor(class, now))
	a.paidAt = min(max(a.paidAt, began.Add(-credit)).Add(min(cost, took+longestRest)), max(a.paidAt, now).Add(longestRest))
	a.floorPaidAt = min(max(a.floorPaidAt, began.Add(-credit)).Add(floorCost), now.Add(2*credit))
	if p.cap > 0 && (!p.routine || a.floorPaidAt > now) {
		s.room.dials[p.tolerance].want(a.paidAt)
	}
	return a.paidAt, a.floorPaidAt > now
}

// levelFor keeps moves at their floor while the node heals. They would else use up the delay that both may cause.
func (s *Scheduler) levelFor(class Class, now host.Instant) float64 {
	switch {
	case class == Heal:
		s.healsUntil = now.Add(healPause)
	case class == Move && now < s.healsUntil:
		return 0
	}
	return s.room.dials[policies[class].tolerance].level
}

// Usage returns what each class has done, and how much of the way from their floors to their caps they are given.
func (s *Scheduler) Usage() (classes [Classes]Usage, room float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.classes {
		classes[i] = s.classes[i].Usage
	}
	return classes, s.room.dials[forUpkeep].level
}
