package simhost

import (
	"iter"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

const (
	maxCallCost  = 200 * time.Nanosecond // of a call that does not block
	maxWakeDelay = 20 * time.Microsecond // from being woken to running
)

type thread struct {
	event
	id      uint64
	process *Process
	resume  func() (struct{}, bool)
	stop    func()
	yield   func(struct{}) bool
	list    *waitList // that it is on, if any
}

// Go implements host.Host.
func (p *Process) Go(f func()) {
	if p.dead {
		return
	}
	w := p.world
	w.threads++
	t := &thread{id: w.threads, process: p}
	t.run = t.step
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer t.recordPanic()
		t.yield = yield
		f()
		rank.AssertNoneHeld()
	})
	p.threads = append(p.threads, t)
	w.wake(t)
	p.call()
}

func (t *thread) recordPanic() {
	w := t.process.world
	if v := recover(); v != nil && w.failure == nil {
		w.failure = &Failure{w.seed, w.now, t.process.machine.name, v, debug.Stack()}
	}
}

func (t *thread) step() {
	p, w := t.process, t.process.world
	if p.paused {
		p.frozen = append(p.frozen, t)
		return
	}
	w.trace(t.id)
	w.current = t
	if w.Switching != nil {
		w.Switching(p.machine)
		defer w.Switching(p.machine)
	}
	_, alive := t.resume()
	w.current = nil
	if !alive {
		p.threads = remove(p.threads, t)
	}
}

func (w *World) wake(t *thread) { w.schedule(&t.event, w.now+1+w.upTo(maxWakeDelay)) }

// call begins a call that does not block: time passes, and other threads may run.
func (p *Process) call() {
	w := p.world
	if p.dead || w.current == nil || w.current.process.dead {
		return
	}
	w.now += 1 + w.upTo(maxCallCost)
	if w.chance(w.Preempt) && !rank.MayHold() {
		p.delay(w.upTo(w.MaxPreempt >> w.dice.IntN(12)))
	}
}

// block begins a call that may block. Other threads always get a turn, so a loop of such calls starves nobody.
func (p *Process) block() { p.delay(time.Microsecond + p.world.upTo(2*time.Microsecond)) }

// delay lets d of true time pass.
func (p *Process) delay(d time.Duration) {
	for until := p.world.now + d; p.world.now < until; {
		p.park(nil, until)
	}
}

// await blocks until ready reports true or the process's clock reaches the deadline, and reports which.
func (p *Process) await(list *waitList, deadline host.Instant, ready func() bool) bool {
	for !ready() {
		if p.now() >= deadline {
			return false
		}
		p.park(list, p.trueTime(deadline))
	}
	return true
}

// park gives way until the list is woken or the time comes. It may return early.
func (p *Process) park(list *waitList, until time.Duration) {
	rank.AssertNoneHeld()
	w := p.world
	t := w.current
	if t == nil {
		t = &w.owner
	} else if t.process.dead {
		t.suspend() // does not return
	}
	if until != never {
		w.schedule(&t.event, until)
	}
	if t.list = list; list != nil {
		*list = append(*list, t)
	}
	if t == &w.owner {
		w.runForOwner()
	} else {
		t.suspend()
	}
	t.leaveList()
	if p.dead {
		panic("simhost: a blocking call on a process that has ended, from outside it")
	}
}

func (t *thread) suspend() {
	if !t.yield(struct{}{}) {
		runtime.Goexit() // unlike a panic, the code under test cannot recover from it
	}
}

func (t *thread) leaveList() {
	if t.list != nil {
		*t.list, t.list = remove(*t.list, t), nil
	}
}

func (w *World) runForOwner() {
	woken := false
	w.owner.run = func() { woken = true }
	if !w.run(func() bool { return woken }, never) {
		if w.failure != nil {
			panic(w.failure)
		}
		panic("simhost: " + describe(w.seed) + ": deadlock: nothing is left that could end this call")
	}
}

// unwindDoomed ends the threads of killed processes. Their deferred calls run,
// but a dead process can change nothing in the world.
func (w *World) unwindDoomed() {
	for len(w.doomed) > 0 {
		t := w.doomed[0]
		w.doomed = w.doomed[1:]
		w.cancel(&t.event)
		t.leaveList()
		w.current = t
		// Goexit passes from a coroutine to whoever stops it, so that must be a goroutine of its own.
		done := make(chan struct{})
		go func() {
			defer close(done)
			t.stop()
		}()
		// A thread that panicked may have left a lock held that this one's deferred calls want.
		var giveUp <-chan time.Time
		if w.failure != nil {
			giveUp = time.After(time.Second)
		}
		select {
		case <-done:
		case <-giveUp:
		}
		w.current = nil
	}
}

// waitList is the threads that wait for something to change.
type waitList []*thread

func (w *World) wakeAll(list waitList) {
	for _, t := range list {
		w.wake(t)
	}
}

type signal struct {
	process  *Process
	notified bool
	waiting  waitList
}

// NewSignal implements host.Host.
func (p *Process) NewSignal() host.Signal { return &signal{process: p} }

func (s *signal) Notify() {
	if s.process.dead {
		return
	}
	s.notified = true
	s.process.world.wakeAll(s.waiting)
	s.process.call()
}

func (s *signal) Wait(timeout time.Duration) bool {
	deadline := s.process.deadline(timeout)
	s.process.block()
	notified := s.process.await(&s.waiting, deadline, func() bool { return s.notified })
	s.notified = false
	return notified
}

func remove[S ~[]T, T comparable](s S, x T) S {
	if i := slices.Index(s, x); i >= 0 {
		return slices.Delete(s, i, i+1)
	}
	return s
}
