// Package simhost is a seeded host.Host for many machines in one process: their
// threads, clocks, network and disks, and the faults of each.
//
// Threads are coroutines that run one at a time, in an order drawn from the seed,
// on a clock that skips idle time. So a seed replays exactly, and a World needs no
// locks. Worlds share nothing, and may run in parallel.
//
// A thread gives way in every blocking call. It may also be preempted in the
// calls that do not block, unless it holds a ranked lock. Only builds that check
// locks can tell (see package rank), so other builds never preempt, and a seed
// replays only in the same kind of build. Search with -tags invariants.
//
// The goroutine that owns a World may call a Process directly, as if it were one
// of its threads. A blocking call then runs the world until the call returns.
package simhost

import (
	"container/heap"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"time"

	"example.com/baton/internal/platform/rank"
)

// never is later than every event.
const never time.Duration = math.MaxInt64

// ErrTimeout says that RunUntil reached its limit.
var ErrTimeout = errors.New("the condition was not met in time")

// World is a set of machines and the network between them. Its exported fields may be changed at any time.
type World struct {
	// Delay is the least time that data takes from one machine to another, and Jitter the most that is added.
	Delay, Jitter time.Duration
	// SocketBytes is how much a connection holds in each direction.
	SocketBytes int
	// WindowBytes, unless 0, is how much of that the reader's machine holds. The rest is undelivered.
	WindowBytes int
	// ShortIO is the chance that a socket reads, writes or delivers only a part of what it could.
	ShortIO float64
	// ResetOnHeal is the chance that a connection whose data a cut held up is reset when the cut heals.
	ResetOnHeal float64
	// BacksOff says that held data is sent again as Linux does it, after 0.2, 0.6, 1.4 s and so on, and not soon after a heal.
	BacksOff bool
	// Preempt is the chance that a thread is preempted in a call that does not
	// block. It is then off the processor for up to MaxPreempt, and mostly far less.
	Preempt    float64
	MaxPreempt time.Duration
	// Switching, if set, is called just before one of a machine's threads runs, and again when that has given way.
	Switching func(*Machine)

	seed       uint64
	dice, rand *rand.Rand // the world's own, and its user's
	now        time.Duration
	queue      eventQueue
	events     uint64
	hash       uint64
	failure    error

	machines    []*Machine
	routes      map[string]*Machine // by address
	bottlenecks map[*link]*Bottleneck
	links       map[[2]*Machine]*link
	held        []*endpoint // whose inbound data waits for a cut to heal

	threads  uint64    // ever started
	current  *thread   // nil between threads
	owner    thread    // stands for the goroutine that owns the world
	stepping bool      // an event or a condition is being run
	doomed   []*thread // killed, and not yet unwound
}

// NewWorld returns an empty world with a fast, healthy network.
func NewWorld(seed uint64) *World {
	return &World{
		Delay: 50 * time.Microsecond, Jitter: 100 * time.Microsecond,
		SocketBytes: 256 << 10, ShortIO: 0.02, ResetOnHeal: 0.25,
		Preempt: 0.05, MaxPreempt: time.Millisecond,
		seed: seed, dice: rand.New(rand.NewPCG(seed, 1)), rand: rand.New(rand.NewPCG(seed, 2)),
		links: map[[2]*Machine]*link{}, routes: map[string]*Machine{},
	}
}

// Rand is for the test's own choices.
func (w *World) Rand() *rand.Rand { return w.rand }

// Now is the true time since the world began.
func (w *World) Now() time.Duration { return w.now }

// Events counts the events so far.
func (w *World) Events() uint64 { return w.events }

// Hash sums up the run so far: which thread ran when, and every byte sent or
// written. If two runs of a seed differ in it, the code under test is not deterministic.
func (w *World) Hash() uint64 { return w.hash }

func (w *World) trace(x uint64) {
	w.hash = (w.hash ^ x) * 0x9e3779b97f4a7c15
	w.hash ^= w.hash >> 32
}

func (w *World) traceBytes(p []byte) { w.trace(uint64(crc32.ChecksumIEEE(p))) }

// After calls f once d has passed, between threads. It must not block.
func (w *World) After(d time.Duration, f func()) { w.schedule(&event{run: f}, w.now+max(d, 0)) }

// Run lets d pass. It stops early, and for good, with a *Failure if a thread panics.
func (w *World) Run(d time.Duration) error {
	w.run(func() bool { return false }, w.now+d)
	return w.failure
}

// RunUntil is like Run, but returns as soon as done does, which it asks after
// each event. It fails with ErrTimeout if limit passes first.
func (w *World) RunUntil(done func() bool, limit time.Duration) error {
	if w.run(done, w.now+limit) || w.failure != nil {
		return w.failure
	}
	return fmt.Errorf("%s, after %v: %w", describe(w.seed), limit, ErrTimeout)
}

func (w *World) run(done func() bool, until time.Duration) bool {
	if w.stepping {
		panic("simhost: the world was run, or a blocking call was made, inside an event or a condition")
	}
	w.stepping = true
	defer func() { w.stepping, w.current = false, nil }()
	for w.failure == nil {
		if done() {
			return true
		}
		if len(w.queue) == 0 || w.queue[0].at > until {
			if until != never {
				w.now = max(w.now, until)
			}
			break
		}
		e := heap.Pop(&w.queue).(*event)
		w.now = max(w.now, e.at)
		w.events++
		w.trace(uint64(w.now))
		e.run()
		w.unwindDoomed()
	}
	return false
}

// Close ends every process, which frees their coroutines.
func (w *World) Close() {
	for _, m := range w.machines {
		if m.process != nil {
			m.process.Kill()
		}
	}
}

// Failure is a panic in a thread.
type Failure struct {
	Seed    uint64
	At      time.Duration
	Machine string
	Value   any
	Stack   []byte
}

func (f *Failure) Error() string {
	return fmt.Sprintf("%s, at %v on %s: panic: %v\n%s", describe(f.Seed), f.At, f.Machine, f.Value, f.Stack)
}

func describe(seed uint64) string {
	if rank.Checked {
		return fmt.Sprintf("seed %d with -tags invariants", seed)
	}
	return fmt.Sprintf("seed %d", seed)
}

func (w *World) chance(p float64) bool { return w.dice.Float64() < p }

// upTo draws a duration from 0 to d.
func (w *World) upTo(d time.Duration) time.Duration {
	return time.Duration(w.dice.Int64N(int64(d) + 1))
}

// event is something that is to happen. It is queued at most once, so threads and connections reuse theirs.
type event struct {
	at    time.Duration
	run   func()
	place int // in the queue, from 1
}

func (e *event) queued() bool { return e.place > 0 }

// schedule makes e happen at the given time, unless it is due sooner.
func (w *World) schedule(e *event, at time.Duration) {
	switch {
	case !e.queued():
		e.at = at
		heap.Push(&w.queue, e)
	case at < e.at:
		e.at = at
		heap.Fix(&w.queue, e.place-1)
	}
}

func (w *World) cancel(e *event) {
	if e.queued() {
		heap.Remove(&w.queue, e.place-1)
	}
}

type eventQueue []*event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].at < q[j].at }

func (q eventQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i+1, j+1
}

func (q *eventQueue) Push(e any) {
	*q = append(*q, e.(*event))
	e.(*event).place = len(*q)
}

func (q *eventQueue) Pop() any {
	last := len(*q) - 1
	e := (*q)[last]
	(*q)[last], *q, e.place = nil, (*q)[:last], 0
	return e
}
