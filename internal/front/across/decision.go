package across

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// decision is a transaction's part in its job at the home, which logs a commit or else only a reply.
type decision struct {
	*transaction
	veto  *grant // says why it is not to commit, if that is known
	again bool   // the job has not run, and wants a new attempt
	// hasChanged says that one of the home's watched keys has.
	hasChanged bool
	// mustAsk says that the job has been undone, since it adds more than the attempt has asked for (room.go).
	mustAsk bool
	// yields says that it has met a loan of one of the home's keys, and may not wait for that.
	yields bool
	// outdated says that a lender's trial is.
	outdated bool
	// earlier is the debts whose changes a shared loan's values may lack.
	earlier []*record.Debt
}

// withReplies returns the plan's steps, with the replies of those that the lenders have tried.
func (d *decision) withReplies(call *command.Call) []exec.Step {
	steps := slices.Clone(d.steps)
	for i := range d.attempt.loans {
		b := &d.attempt.loans[i]
		if b.isShared() {
			continue
		}
		trial := b.trial(call.Tx.Now())
		_, replies, _ := resp.CutElement(b.text)
		for _, place := range b.steps {
			st := &steps[place]
			st.Tried, replies, _ = resp.CutReply(replies)
			st.Tried = trial.Reply(call, st.Spec, st.Args, st.Tried)
		}
	}
	return steps
}

// trial is given the home's time at the commit.
func (b *borrowing) trial(nowMs int64) command.Trial {
	return command.Trial{TriedMs: b.timeMs, EffectMs: nowMs + b.aheadMs, Lifetimes: b.lifetimes}
}

func (d *decision) Class() admit.Class { return d.home.class }

// Begin is called only if the transaction's number is the next.
func (d *decision) Begin(t *partition.Txn) (v partition.Verdict, runs bool) {
	desk, a := t.Desk(), d.attempt
	if desk == nil {
		t.Abort(false)
		return partition.Verdict{Outcome: partition.Down}, false
	}
	o := desk.Obstacle(d.home.locked(), d.Request.Now)
	switch {
	case d.mustAsk:
	case a != nil && a.confirmations != nil: // which are for the moment of a run that has been undone
		d.looksLeft--
	case d.veto != nil && d.veto.ruling == bulky && !o.Exists() && d.outweighs(t.Tx):
		d.req.Final = true
	case d.veto != nil:
		return v, true
	case len(d.lenders) > 0 && (a == nil || !desk.IsOpen(a.Attempt)):
		d.mustRun = true
	case a != nil && !a.looks && o.Outranks(d.age), a != nil && a.looks && o.Exists() && !d.mayAwaitLoan(d.holds):
		d.yields = true
	case o.Exists():
		return d.await(t, desk, o), false
	case a == nil || d.followDebts(t, desk) && d.dateLoans(t):
		if d.hasChanged = !unchanged(t, d.home.watches); a != nil && a.looks && d.Op.Slow {
			mostUs := t.Tx.MostUs()
			a.longRun, d.whileBusy = t, func() { d.askToConfirm(mostUs) }
		}
		return v, true
	}
	d.again = true
	t.Abort(false)
	return v, false
}

// dateLoans compares the lenders' times with the commit's, and reports whether what they have tried still holds. If not,
// another trial could fail on other keys, and so on for ever. So all that are near to that will travel instead.
func (d *decision) dateLoans(t *partition.Txn) (hold bool) {
	const nearDelays = 8
	a, nowMs, lagMs := d.attempt, t.Tx.Now(), t.LagMs()
	var near []string
	for i := range a.loans {
		b := &a.loans[i]
		t.HearTold(b.toldUs)
		b.aheadMs = b.aheadOf(b.askedMs-lagMs, nowMs-(d.Request.NowMs-b.cameMs), lagMs)
		trial := b.trial(nowMs)
		d.outdated, near = d.outdated || trial.Unsettled(1, !d.cannotTravel) != nil, append(near, trial.Unsettled(nearDelays, !d.cannotTravel)...)
	}
	if d.outdated {
		d.unsettled = append(d.unsettled, near...)
	}
	return !d.outdated
}

// outweighs reports whether more would have to travel if the bulky lender were the home.
func (d *decision) outweighs(tx *store.Tx) bool {
	if !d.home.byValue() || removalOf(&d.req.Job) != nil && !d.home.hasDestination(d.req.Job.Steps[0]) {
		return false
	}
	_, bytes := measure(tx, d.home.travelling, true)
	return bytes >= d.veto.bytes
}

func (d *decision) Run(call *command.Call, t *partition.Txn, quick bool, run exec.Runner) error {
	t.Span(slotsOf(d.home.locked()))
	switch {
	case d.hasChanged, d.veto != nil && d.veto.ruling == changed:
		call.Out.NullArray()
		return nil
	case d.veto != nil && d.veto.ruling == bulky:
		call.Out.Buf = appendRehome(call.Out.Buf, d.veto.slot)
		return nil
	case d.veto != nil:
		return errors.New(string(d.veto.text))
	}
	if d.attempt == nil {
		_, err := run(d.steps)
		return err
	}
	if missed := d.catchUp(); quick && (d.attempt.bytes > quickBytes && !d.attempt.hasShared() || d.attempt.bytes+missed > quickSharedBytes) {
		return command.ErrOverBudget
	}
	start := len(call.Out.Buf)
	err := d.runWithLoans(t, func() ([]int, error) { return run(d.withReplies(call)) })
	if err == nil {
		d.joinReplies(call.Out, start, &d.req.Job)
	}
	return err
}

// runWithLoans runs the steps with the lenders' values as guests, and makes a debt of what they do to those.
func (d *decision) runWithLoans(t *partition.Txn, steps func() ([]int, error)) (err error) {
	a, tx, homeFull := d.attempt, t.Tx, t.Full
	guests := store.Guests{AheadMs: make([]int64, len(a.loans))}
	room := int64(math.MaxInt64)
	for i := range a.loans {
		b := &a.loans[i]
		if !b.byValue() && !b.standsIn {
			continue
		}
		room, guests.AheadMs[i] = min(room, b.room), b.aheadMs
		for _, key := range b.keys {
			guests.Add(key, i)
		}
		if t.Full == admit.None { // so that a script adds nothing to a lender that is full
			t.Full = b.full
		}
		values := append(slices.Clip(b.values), b.missed...)
		if b.removes() {
			values = standIn(d.req.Job.Steps[0], b.text)
		}
		if err == nil {
			err = tx.Host(&guests, shiftTimes(values, -b.aheadMs, tx.Now()+1))
		}
	}
	hosted, mustAsk := tx.Growth(), d.weigh(tx, homeFull)
	var starts []int
	if err == nil {
		starts, err = steps()
	}
	if grown := tx.Growth() - hosted; errors.Is(err, store.ErrNoRoom) || err == nil && grown > max(record.MaxBytes, room) {
		err = command.ErrOutOfMemory
	}
	if err == nil && mustAsk() {
		d.mustAsk, err = true, errMustAsk
	}
	made := make([][]byte, len(a.loans))
	var makers [][]int
	if guests.Keys != nil {
		if err == nil {
			makers = makersOf(tx, &guests, starts)
		}
		tx.Evict(made)
	}
	if err != nil || d.reads() {
		return err
	}
	debt := record.Debt{Attempt: a.Attempt, Shares: make([]record.Share, len(a.loans))}
	for i := range a.loans {
		b := &a.loans[i]
		trial := b.trial(tx.Now())
		changes := trial.Changes(b.changes)
		switch moved := len(made[i]) > 0; {
		case b.removes() && !moved:
			changes = nil
		case moved && !b.removes():
			changes = b.interleave(changes, shiftTimes(made[i], b.aheadMs, 1), makers[i])
		}
		if b.onlyReads && guests.Written(i, made[i]) { // a lender tries no script
			return errors.New(command.ErrTextNoKey)
		}
		debt.Shares[i] = record.Share{Lender: b.partition, Recovery: b.recovery, Epoch: b.loan.Epoch, Loan: b.loan.Index, Changes: changes, Shared: b.isShared(), After: b.after}
	}
	if err := checkDebt(&debt); err != nil {
		return err
	}
	t.Tie(debt.Tie())
	return nil
}

// maxChanged bounds the partitions that a transaction changes, its home counted among them. Each logs the list of all, so the cost is its square.
const maxChanged = 4096

var errTooWide = fmt.Errorf("ERR a transaction may change keys in at most %d partitions", maxChanged)

func checkDebt(d *record.Debt) error {
	bytes, changed := 0, 0
	for _, s := range d.Shares {
		bytes, changed = bytes+len(s.Changes), changed+min(len(s.Changes), 1)
	}
	switch {
	case bytes > maxBytes:
		return errTooLarge
	case changed >= maxChanged:
		return errTooWide
	}
	return nil
}
