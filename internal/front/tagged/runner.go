package tagged

import (
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// maxIdleRunners is how many a link keeps. It needs only one unless requests have to wait.
const maxIdleRunners = 4

// runner is an executor, which a track has only while it has requests to run. Nearly all run as they are read, so the
// tracks of a link pass one runner around, which stays in the cache.
type runner struct {
	exec.Executor
	track *track // or nil

	// header is that of the operation, if one is running. Its verb is the Plain form of sentAs.
	header   once.Header
	sentAs   once.Verb
	arrived  host.Instant
	stamp    record.Stamp
	numbered partition.Numbered
	unlogged bool // it is a Peek that has left its number unused
	expiring bool // it has logged expiries that must come before it, and its gateway can be told so
	running  bool
	holdUp   holdUp
	steps    []exec.Step // room for its job's
	queue    []taggedRequest
	// handedBack counts the requests that were queued behind a job that has been handed back, and go with it.
	handedBack    int
	handedBackFor string
	goesBack      bool // the operation is one of those

	requestBytes, opBytes, charged int
	stalled                        bool
}

// taggedRequest is one that has to wait for those before it.
type taggedRequest struct {
	once.Header
	args    [][]byte
	arrived host.Instant
}

// Run is the runner's task. What its last track waited for may still post it.
func (r *runner) Run() {
	if r.track != nil {
		r.track.run()
	}
}

// Retry implements the executor's owner.
func (r *runner) Retry(j *exec.Job) (done bool) { return r.track.attempt(j) }

func (tr *track) takeRunner() {
	r := pop(&tr.link.idle)
	if r == nil {
		r = tr.link.newRunner()
	}
	tr.runner, r.track = r, tr
}

func (ln *Link) newRunner() *runner {
	r := new(runner)
	r.Init(ln.x.Env, ln.x.Worker, r, ln.client)
	return r
}

// rest is called when the runner has gone as far as it can for now. The track gives it up if it has no more use for it.
func (tr *track) rest() {
	ln, r := tr.link, tr.runner
	r.EndWork()
	if tr.charge(); r.running || len(r.queue) > 0 || r.AwaitsThread {
		tr.goOn()
		return
	}
	tr.runner, r.track, r.queue, r.handedBack, r.stalled = nil, nil, nil, 0, false
	if len(ln.idle) < maxIdleRunners {
		ln.idle = append(ln.idle, r)
	}
}

// goOn sees to it that the queue is run, if nothing is running.
func (tr *track) goOn() {
	switch {
	case tr.running || len(tr.queue) == 0 || tr.stalled:
	case tr.hasRoom():
		tr.Task.Post()
	case !tr.link.conn.TakesAnswers():
		tr.stalled, tr.link.stalled = true, append(tr.link.stalled, tr.runner)
	}
}

// charge counts the requests that the runner holds as the link's memory.
func (tr *track) charge() {
	bytes := tr.requestBytes + tr.opBytes
	tr.link.Bytes, tr.charged = tr.link.Bytes+bytes-tr.charged, bytes
}
