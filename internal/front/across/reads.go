package across

// A transaction that only reads has no number, and as a rule logs and locks nothing.
//
//  1. Look. Each lender answers as for a loan, but only watches the keys.
//  2. The home runs the job, as a read.
//  3. Confirm. Each lender says whether the keys have changed, fallen due or been lent.
//
// If none has, then all had those values when the home began the job. Its own keys stand still from then on, so step 3
// does not wait for a long job to end.
//
// If one has changed, the next look also holds the keys against writes (ledger/holds.go). If one was lent, the read first
// waits for its turn (turns.go). Keys that change even so are borrowed in the end, and given back unchanged. The home
// still logs nothing.

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// maxLooks is how often a read may find its keys changed before it borrows them.
const maxLooks = 5

// largeReadBytes tells a read that is slow by its size from one that is slow in an overload, where loans would add to that.
const largeReadBytes = 4 << 20

// lookName is what a confirmation calls a look.
type lookName struct {
	attempt record.Attempt
	lender  record.PartitionID
}

// looking serves a look, and then its confirmation.
type looking struct {
	lending
	watches    []partition.Watch // of every time that the job has begun; the last len(keys) count
	confirming bool
	toldUs     int64 // the home's latest TIME, by the confirmation
	holds      bool
	hold       *ledger.Stake // once it has one
	heldIn     record.Epoch
}

func (l *looking) start(f *record.Fields) (done bool) {
	if !l.prepare(f, l) {
		return l.refuse(errMalformed)
	}
	l.perform(&l.job, l.deadline(), l.tell)
	return true
}

func (*looking) Class() admit.Class { return admit.Read }

func (l *looking) Begin(t *partition.Txn) (v partition.Verdict, runs bool) {
	desk := t.Desk()
	if desk == nil {
		t.Abort(false)
		return partition.Verdict{Outcome: partition.Down}, false
	}
	o, takesHold := desk.Obstacle(l.keys, l.Request.Now), l.holds && l.hold == nil
	s := &ledger.Stake{Attempt: l.attempt, Age: l.age, Keys: l.keys, Use: ledger.Reads}
	switch {
	case o.Exists() && !l.confirming && l.mayAwaitLoan(l.holds):
		return l.await(t, desk, o), false
	case o.Exists(), takesHold && desk.Staked(s).Exists():
		l.grant = grant{ruling: outranked}
		t.Abort(false)
		return v, false
	case takesHold:
		if until := t.Hold(s, l.Task); until != 0 {
			t.Abort(false)
			return partition.Verdict{Outcome: partition.Wait, Until: until}, false
		}
		l.hold, l.heldIn = s, t.Epoch()
	}
	switch l.grant = (grant{ruling: lent}); {
	case !l.confirming:
		l.clock.lagMs = t.LagMs()
		for _, key := range l.keys {
			l.watches = append(l.watches, t.Watch(key))
		}
	case !t.Unchanged(l.watches[len(l.watches)-len(l.keys):]):
		l.grant.ruling = changed
	}
	return v, true
}

// mayAwaitLoan is for a read. The loan's commit may be waiting for its holds, and a second wait would bar all new loans.
func (r *runner) mayAwaitLoan(holds bool) bool { return !holds && !r.Op.LoanWait.Met() }

func (l *looking) Run(call *command.Call, t *partition.Txn, quick bool, run exec.Runner) error {
	if t.Span(slotsOf(l.keys)); l.confirming {
		t.HearTold(l.toldUs)
		return nil
	}
	return l.gather(call, t, quick, run)
}

// tell answers the look. Values need not wait for their gate, since the confirmation's covers them.
func (l *looking) tell() (done bool) {
	name := lookName{l.attempt, l.copy.ID()}
	if l.verdict.Outcome != partition.Go || l.failed() || l.grant.ruling != lent || l.office.looks[name] != nil {
		return l.end()
	}
	l.office.looks[name] = l
	l.answer(once.Done, l.report())
	l.grant = grant{}
	l.DropWork()
	l.clearOutput()
	l.then(func() bool {
		if !l.confirming && l.waits(host.Never) {
			return false
		}
		if delete(l.office.looks, name); !l.confirming {
			l.unwatch()
			return true
		}
		l.began, l.job = l.Request.Now, exec.Job{Slot: l.job.Slot, Part: l}
		l.perform(&l.job, l.deadline(), l.end)
		return true
	})
	return true
}

func (l *looking) end() (done bool) {
	l.unwatch()
	l.then(l.conclude(l.report))
	return true
}

func (l *looking) unwatch() {
	for _, w := range l.watches {
		w.Close()
	}
	if l.hold != nil {
		l.copy.Loans().Revisit(l.heldIn, func(d *ledger.Desk) { d.Drop(l.hold, l.Request.Now) })
	}
}

// confirm serves that message. A look that this office does not have counts as changed.
func (o *Office) confirm(name lookName, toldUs int64, answer Answerer) {
	l := o.looks[name]
	if l == nil || l.confirming {
		answer(once.Done, (&grant{ruling: changed}).encode())
		return
	}
	l.confirming, l.toldUs, l.answer = true, toldUs, answer
	l.Task.Post()
}

// reads reports whether the transaction is such.
func (t *transaction) reads() bool { return t.req.Job.Numbered == nil }

// askToConfirm begins step 3 at the home, unless that has begun.
func (t *transaction) askToConfirm(toldUs int64) {
	a := t.attempt
	if a.confirmations != nil {
		return
	}
	a.confirmations = make([]borrowing, len(a.loans))
	for i := range a.loans {
		a.confirmations[i].share = a.loans[i].share
		t.send(&a.confirmations[i], encodeConfirmation(a.Attempt, toldUs))
	}
}

func (t *transaction) awaitConfirmations() (done bool) {
	var busy []*share
	for i := range t.attempt.confirmations {
		switch b := &t.attempt.confirmations[i]; {
		case b.lost():
			return t.lose(b)
		case b.ruling == unanswered:
			return !t.waits(host.Never) && t.tryAgain(nil)
		case b.ruling == outranked:
			return t.giveWay(b.share)
		case b.ruling != lent:
			busy = append(busy, b.share)
		}
	}
	switch {
	case len(busy) == 0:
		return t.finish()
	case len(busy) == 1 && !t.holds && !t.req.Final && !t.home.byValue(): // a home's keys may change as often as they like
		t.endAttempt(false)
		return t.answer(once.Rehome, appendRehome(nil, resp.Slot(busy[0].keys[0]))[1:])
	}
	t.looksLeft, t.holds = t.looksLeft-1, true
	t.mindSize(t.attempt)
	return t.tryAgain(nil)
}

// mindSize is given an attempt that has failed. It ends the looks if writes would break the holds of another, whose values
// would then travel in vain.
func (t *transaction) mindSize(a *attempt) {
	if a.bytes > largeReadBytes && t.office.clockMs()-a.loans[0].askedMs >= ledger.HoldPatience.Milliseconds() {
		t.looksLeft = 0
	}
}
