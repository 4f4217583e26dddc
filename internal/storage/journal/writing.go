package journal

import (
	"fmt"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/frame"
)

const (
	// workerBytes is the most backlog that a worker takes on, since building a batch keeps it from its clients.
	workerBytes = 2 << 20
	// threadBatches is how many batches the thread writes once the kernel has declined one from a worker.
	threadBatches = 16
)

// writing decides who writes the next batch. One is on its way to the disk at a time.
//
// Handing a batch to a thread and back costs two wake-ups, and on a busy node each waits for a core. So a worker that
// ends a round starts the write itself, without waiting for it, and whichever worker first sees it end settles the
// frames.
//
// The journal's own thread writes the batches that workers cannot: those that are large, or pass the ring's end, or
// come from no worker. Where the kernel has no asynchronous writes, it writes them all.
type writing struct {
	// Whoever sets turn may build, start or finish a batch. One who finds it taken sets again and leaves, and the
	// holder then looks once more.
	turn, again atomic.Bool
	flying      atomic.Bool  // a worker's write has begun, and is not finished
	threadOwes  atomic.Int32 // how many batches the thread must write before workers try again
	inRound     atomic.Int32 // workers that will look for work before they rest
	failure     atomic.Pointer[error]

	flusher host.Flusher // nil unless workers can write
	observe func(took time.Duration)
	first   *frame.Lane // of some worker
}

// worker is the journal's part in one loop's rounds.
type worker struct {
	*Journal
	lane *frame.Lane
	loop *loop.Loop
}

// Serve gives each worker a lane. Call it before anything is appended.
func (j *Journal) Serve(workers []*loop.Loop) {
	for _, l := range workers {
		j.first = frame.NewLane(l)
		j.lanes[l] = j.first
		l.SetBatcher(&worker{j, j.first, l})
	}
}

func (w *worker) StartRound() {
	w.inRound.Add(1)
	w.look()
	w.lane.StartRound()
}

func (w *worker) EndRound() {
	w.lane.EndRound()
	w.inRound.Add(-1)
	w.look()
}

func (w *worker) look() {
	if w.flying.Load() || w.Backlog() > 0 {
		w.takeTurns(w.loop.Poller())
	}
}

// threadWaker is posted when frames come to an empty queue.
type threadWaker Journal

func (j *threadWaker) Post() {
	if j.inRound.Load() == 0 {
		j.wake.Notify()
	}
}

// Run is the journal's thread. It returns after Close, or once a write or sync fails: nothing can then
// be known about the file, so the node must stop. Each batch is reported to observe, on any thread.
func (j *Journal) Run(observe func(took time.Duration)) error {
	j.withTurn(func() { j.observe = observe; j.useFile(*j.file.Load()) })
	for j.takeTurns(nil); !j.closed.Load() && j.failure.Load() == nil; j.takeTurns(nil) {
		j.wake.Wait(host.Forever)
	}
	if j.withTurn(j.closeFile); j.failure.Load() != nil {
		return fmt.Errorf("write %s: %w", FileName, *j.failure.Load())
	}
	return nil
}

// takeTurns finishes and starts what it can. A worker gives its poller.
func (j *Journal) takeTurns(own host.Poller) {
	for j.again.Store(true); j.again.Load() && j.turn.CompareAndSwap(false, true); j.turn.Store(false) {
		j.again.Store(false)
		if j.observe != nil && !j.closed.Load() && j.failure.Load() == nil && j.finishFlight() {
			j.startNext(own)
		}
	}
}

// finishFlight reports whether no write is on its way, once it has dealt with one that has ended.
func (j *Journal) finishFlight() bool {
	if !j.flying.Load() {
		return true
	}
	if !j.flusher.Ended() {
		return false
	}
	j.flying.Store(false)
	switch durable, err := j.flusher.Result(); {
	case err != nil:
		j.fail(err)
		return false
	case durable:
		j.advance()
		j.finish()
	default:
		j.threadOwes.Store(threadBatches)
	}
	return true
}

func (j *Journal) startNext(own host.Poller) {
	forThread := j.flusher == nil || j.threadOwes.Load() > 0 || j.Backlog() > workerBytes
	switch {
	case own != nil && forThread:
		j.wake.Notify()
	case !j.gather():
	case own != nil:
		j.fly(own)
	default:
		j.syncSince.Store(int64(j.host.Now()))
		if err := j.write(); err != nil {
			j.fail(err)
			return
		}
		j.finish()
		if j.threadOwes.Store(max(0, j.threadOwes.Load()-1)); forThread || j.Backlog() == 0 {
			j.again.Store(true)
		} else {
			j.again.Store(false)
			j.first.Post() // wake a worker to write the next, or under load the thread would keep the job for good
		}
	}
}

func (j *Journal) fly(own host.Poller) {
	data, offset := j.batch.seal(j.anchor.salt, j.End()), int64(j.End())%j.Size()
	j.syncSince.Store(int64(j.host.Now()))
	switch {
	case offset+int64(len(data)) > j.Size():
		j.threadOwes.Store(1)
	case j.flusher.Start(data, ringOffset+offset, own):
		j.flying.Store(true)
		return
	default:
		j.threadOwes.Store(threadBatches)
	}
	j.wake.Notify()
}

func (j *Journal) finish() {
	took := j.host.Now().Sub(host.Instant(j.syncSince.Swap(0)))
	j.syncTook.Store((j.syncTook.Load() + int64(took)) / 2)
	j.settle()
	j.observe(took)
}

func (j *Journal) fail(err error) {
	j.failure.Store(&err)
	j.wake.Notify()
}

// withTurn runs f while no batch is being built or written, and then lets the thread look for work.
func (j *Journal) withTurn(f func()) {
	for !j.turn.CompareAndSwap(false, true) {
		j.host.Sleep(100 * time.Microsecond)
	}
	for !j.closed.Load() && j.failure.Load() == nil && !j.finishFlight() {
		j.host.Sleep(100 * time.Microsecond)
	}
	f()
	j.turn.Store(false)
	j.wake.Notify()
}

func (j *Journal) useFile(file host.File) {
	if j.file.Store(&file); j.first != nil {
		j.flusher = file.NewFlusher()
	}
}

func (j *Journal) closeFile() {
	if j.flusher != nil {
		j.flusher.Close()
		j.flusher = nil
	}
	_ = (*j.file.Load()).Close()
}

// replaceFile returns once every later batch will be written to the new file.
func (j *Journal) replaceFile(file host.File) {
	j.withTurn(func() {
		j.closeFile()
		j.useFile(file)
	})
}
