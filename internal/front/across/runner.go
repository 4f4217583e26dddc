package across

import (
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/replica/partition"
)

const (
	maxIdleRunners = 1024
	keptBytes      = 4 << 10 // of an idle runner's output
)

// step is the next thing that an operation does. It is called again whenever its runner is woken, until it reports true.
// It names the step that follows with then, and the operation ends if it does not.
type step func() (done bool)

// runner is an executor for one operation. Each operation has its own, since one that waits for a loan must not hold up
// the message that would end it.
type runner struct {
	exec.Executor
	office *Office
	peer   *command.Client // as which other nodes' messages run
	next   step
	began  host.Instant
	place  ledger.Borrower // in line for a key of its copy
	report *loop.Task
	delay

	copy     *partition.Copy
	borrowed allowance.Claim // for what lenders have sent to a home

	// These are of its last job.
	verdict partition.Verdict
	// due is when to give it up even if it only waits for a thread or for memory.
	due host.Instant
	// whileBusy, if set, is called once the job has gone to another thread.
	whileBusy func()
}

func (o *Office) newRunner() (r *runner) {
	if n := len(o.idle); n > 0 {
		r, o.idle = o.idle[n-1], o.idle[:n-1]
	} else {
		r = &runner{office: o, peer: command.NewClient(0, "", "", 0, auth.All)}
		r.Init(o.env, o.worker, r, r.peer)
		r.place.Waker, r.place.Owner, r.Crosses = r.Task, r, true
		r.borrowed = o.env.Allowance.Claim(allowance.Borrowed, r.Task)
	}
	r.began, r.delay = r.Host.Now(), delay{}
	r.Client, r.Call.Client = r.peer, r.peer
	return r
}

func (r *runner) start(first step) {
	r.then(first)
	r.Run()
}

func (r *runner) then(next step) { r.next = next }

// Run takes the operation as far as it goes.
func (r *runner) Run() {
	if r.next == nil {
		return
	}
	for r.SetTime(r.Host.Now()); r.Resume(); {
		next := r.next
		if r.next = nil; !next() {
			r.next = next
			return
		}
		if r.next == nil {
			r.retire()
			return
		}
	}
}

func (r *runner) retire() {
	r.copy.Loans().Leave(&r.place)
	r.Worker.Tally().Publish()
	r.Task.StopTimer()
	r.DropWork()
	r.borrowed.Release()
	r.clearOutput()
	if r.copy = nil; len(r.office.idle) < maxIdleRunners {
		r.office.idle = append(r.office.idle, r)
	}
}

func (r *runner) clearOutput() {
	clear(r.Held)
	if r.Out.Buf, r.Held = r.Out.Buf[:0], r.Held[:0]; cap(r.Out.Buf) > keptBytes {
		r.Out.Buf = nil
	}
}

func (r *runner) deadline() host.Instant { return r.began.Add(partition.Deadline + r.extra) }

// waits has the step called again by until, and reports whether the operation may wait any longer.
func (r *runner) waits(until host.Instant) bool {
	r.Task.RunBy(min(until, r.deadline()))
	return r.Request.Now < r.deadline()
}

// perform runs a job, and then takes a step. The verdict is Go by then if the job has ended, and its reply is in Out.
func (r *runner) perform(j *exec.Job, due host.Instant, then step) {
	if r.awaitRound(j, func() { r.perform(j, due, then) }) {
		return
	}
	r.clearOutput()
	r.due, r.Op.Since = due, r.Request.Now
	r.ContinueWith(func() bool { return r.Retry(j) })
	r.then(then)
}

// Retry is the step of a job.
func (r *runner) Retry(j *exec.Job) (done bool) {
	if !r.Op.LoanWait.Waiting() {
		r.loanSince = 0
	}
	if r.verdict = (partition.Verdict{Outcome: partition.Down}); !r.Env.Shut.Load() {
		r.verdict = r.Attempt(j, r.copy)
	}
	if _, atHome := j.Part.(*decision); atHome {
		r.office.rounds.spend(r.Host.Now().Sub(r.Request.Now))
	}
	if r.Busy && r.whileBusy != nil {
		r.whileBusy()
	}
	if r.whileBusy = nil; r.Busy && r.running != nil {
		r.reporter().RunBy(r.Request.Now.Add(once.HoldUpTime))
	}
	if k, isReturn := j.Part.(*taking); isReturn && r.verdict.LentAt != 0 {
		k.hurry()
	}
	if r.verdict.Outcome == partition.Wait { // perhaps for a loan, whose home may need that memory
		r.EndWork()
	}
	return r.verdict.Outcome != partition.Wait || r.goesBack(j) || !r.Park(min(r.verdict.Until, r.due), partition.Deadline) || r.Request.Now >= r.due
}

// await waits for a loan as any command does.
func (r *runner) await(t *partition.Txn, desk *ledger.Desk, o ledger.Obstacle) partition.Verdict {
	r.loanSince = o.Since
	r.Op.LoanWait.Meet(o.Loan)
	desk.Admit(&r.Op.LoanWait, r.Task)
	t.Abort(false)
	return partition.Verdict{Outcome: partition.Wait, Until: o.Until}
}

// Settle is never called, since operations poll their own gates.
func (*runner) Settle(*exec.HeldReply, host.Instant) bool {
	panic("across: a runner releases no replies")
}

// gate returns that of the last job's reply, or nil if it has none.
func (r *runner) gate() *partition.Gate {
	if len(r.Held) == 0 {
		return nil
	}
	return &r.Held[0].Gate
}

// awaitGate reports whether the wait for the last job's gate is over. The verdict then says whether it has opened.
func (r *runner) awaitGate() (over bool) {
	g := r.gate()
	if g == nil || r.verdict.Outcome != partition.Go {
		return true
	}
	now := r.Host.Now()
	g.Stamp(now)
	v := g.Poll(r.Task, now)
	if r.Waits(&r.Held[0], v, now) {
		return false
	}
	r.verdict = v
	return true
}

// refusal is the text of a Retry for the verdict.
func (r *runner) refusal() []byte {
	r.Worker.Refusals.Add(1)
	if r.backFor != "" {
		return []byte(r.backFor)
	}
	slot, _ := r.Env.Keeper().Env.Settings.SlotsOf(r.copy.ID())
	return []byte(r.Env.RefusalFor(r.verdict).Wording(slot))
}
