package loop

import (
	"container/heap"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/prefetch"
)

// Waker is something that can be told to look for work. Post never blocks, and
// repeated posts merge. Callers release their locks first.
type Waker interface{ Post() }

// Signal makes a Waker of a thread that blocks.
type Signal struct{ host.Signal }

// Post wakes the thread.
func (s Signal) Post() { s.Notify() }

// Task is a function that its loop runs when it is posted, when its timer is due
// or when its socket changes. It must put up with running for no reason.
type Task struct {
	loop   *Loop
	run    func()
	queued atomic.Bool
	due    host.Instant
	place  int // in the loop's timers, or -1
	memory [3]prefetch.Span
}

// Uses names memory that each run of the task will need, so that the loop asks for it while the task before it runs.
// The first few calls count.
func (t *Task) Uses(s prefetch.Span) {
	if i := slices.Index(t.memory[:], prefetch.Span{}); i >= 0 {
		t.memory[i] = s
	}
}

func (t *Task) warm() {
	for i := range t.memory {
		t.memory[i].Write()
	}
}

// NewTask returns a task of this loop.
func (l *Loop) NewTask(run func()) *Task { return &Task{loop: l, run: run, place: -1} }

// Post queues the task. Any thread may call it.
func (t *Task) Post() {
	if t.queued.Swap(true) {
		return
	}
	l := t.loop
	l.mu.Lock()
	l.queue = append(l.queue, t)
	wake := l.asleep
	l.asleep = false
	l.mu.Unlock()
	if wake {
		l.poller.Wake()
	}
}

func (t *Task) claim(round []*Task) []*Task {
	if t.queued.Swap(true) {
		return round
	}
	return append(round, t)
}

// RunBy makes the task run no later than due. A task has one timer, which keeps the earliest time.
func (t *Task) RunBy(due host.Instant) {
	switch {
	case due == host.Never:
	case t.place < 0:
		t.due = due
		heap.Push(&t.loop.timers, t)
	case due < t.due:
		t.due = due
		heap.Fix(&t.loop.timers, t.place)
	}
}

// StopTimer lets a finished task be collected.
func (t *Task) StopTimer() {
	if t.place >= 0 {
		heap.Remove(&t.loop.timers, t.place)
	}
}

type timers []*Task

func (h timers) Len() int           { return len(h) }
func (h timers) Less(i, j int) bool { return h[i].due < h[j].due }

func (h timers) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].place, h[j].place = i, j
}

func (h *timers) Push(x any) {
	t := x.(*Task)
	t.place = len(*h)
	*h = append(*h, t)
}

func (h *timers) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.place = nil, (*h)[:last], -1
	return t
}
