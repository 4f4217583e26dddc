package partition

// This file joins a copy to its ledger, for transactions across partitions. Package across has the protocol.

import (
	"errors"
	"strconv"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/storage/record"
)

// ErrOnLoan undoes a job that has used a key which is on loan, or changed one that is held. Begin it again, with the
// same LoanWait. It then waits for that to end.
var ErrOnLoan = errors.New("a key is on loan")

// openDesk returns the active's desk, which it makes if need be.
func (c *Copy) openDesk(now host.Instant) *ledger.Desk {
	l := c.lead
	if l.attempts == nil {
		l.attempts = ledger.Attempts{}
	}
	if l.desk == nil {
		l.desk = ledger.NewDesk(&c.tables.Book, l.attempts, c.wake, &c.env.replyBytes, now)
		l.desk.Recovery = c.log.Branches.LastLoss()
	}
	return l.desk
}

// offerDesk has the node's clerk look at the desk from now on, until it is idle.
func (c *Copy) offerDesk() {
	c.env.Desks.add(c, c, &c.deskOffered)
}

// outwaitLoan is the verdict on a job that may have met a loan.
func (l *lead) outwaitLoan(r *Request) Verdict {
	if !l.desk.Admit(r.LoanWait, r.Waker) {
		return Verdict{Outcome: Wait, Until: host.Never}
	}
	if until := l.desk.OutwaitHolds(r.LoanWait, r.Waker, r.Now); until != 0 {
		return Verdict{Outcome: Wait, Until: until}
	}
	return Verdict{}
}

// isHeldUp reports whether a job that has run must wait for the reads that hold its keys. A long one is not worth running
// again, and a return is what others wait for.
func (t *Txn) isHeldUp() bool {
	desk := t.lead.desk
	if desk == nil || !desk.MayHoldUp(t.loanWait) || t.long || !t.class.Writes() || t.slot == AnySlot || t.tied() && t.tie.Role() == record.Returns {
		return false
	}
	buf, _ := t.Tx.Changes()
	for c := range record.Changes(buf[len(buf)-t.Tx.LoggedBytes():]) {
		if desk.HoldsUp(t.loanWait, c.Key, t.began) {
			return true
		}
	}
	return false
}

// Hold is the desk's.
func (t *Txn) Hold(s *ledger.Stake, w loop.Waker) (until host.Instant) {
	t.copy.offerDesk()
	return t.lead.desk.Hold(s, w, t.began)
}

// loanError says why a job that has run may neither commit nor answer. A sweep that only reads is not of one moment anyway.
func (t *Txn) loanError() error {
	loan := t.Tx.Met()
	if loan == 0 || t.slot == AnySlot && t.class != admit.Delete {
		return nil
	}
	if t.loanWait != nil {
		t.loanWait.Meet(loan)
	}
	return ErrOnLoan
}

// Tie has Commit log a tie in t's record.
func (t *Txn) Tie(tie record.Tie) { t.tie, t.reserves, t.shares = tie, 0, false }

// Lend is Tie for a loan, whose return may take so much memory.
func (t *Txn) Lend(loan *record.Loan, reserves int64, shares bool) {
	t.tie, t.reserves, t.shares = loan.Tie(), reserves, shares
}

// TieBytes is how much that adds to it.
func (t *Txn) TieBytes() int {
	if t.tie == nil {
		return 0
	}
	return len(t.tie) + 4
}

// Span says that t uses keys in all of some slots of its partition.
func (t *Txn) Span(slots []int) { t.wide, t.slots = true, slots }

// noteTie follows the logging of t's record.
func (t *Txn) noteTie() {
	t.lead.desk.Note(t.copy.log.Last.Index, t.tie, t.began)
	if t.reserves > 0 {
		t.lead.desk.Reserve(t.copy.log.Last.Index, t.reserves)
	}
	if t.shares {
		t.lead.desk.Share(t.copy.log.Last.Index)
	}
	t.copy.offerDesk()
}

// Desk returns the active's. The partition must be locked by t.
func (t *Txn) Desk() *ledger.Desk { return t.copy.openDesk(t.began) }

// Epoch is the one in which t runs.
func (t *Txn) Epoch() record.Epoch { return t.lead.entry.Epoch }

// Logged returns where the command's record is, if it Wrote one.
func (g *Gate) Logged() Receipt { return Receipt{g.branch.Epoch(), g.index} }

// Format returns the receipt as clients hold it. They do not look inside.
func (r Receipt) Format() []byte {
	b := strconv.AppendUint(make([]byte, 0, 32), uint64(r.Epoch), 10)
	return strconv.AppendUint(append(b, '-'), uint64(r.Index), 10)
}

// Loans is a copy, as transactions across partitions see it outside a Txn.
type Loans struct{ c *Copy }

// Loans returns that view.
func (c *Copy) Loans() Loans { return Loans{c} }

// Visit calls f with the active's desk and what it may need of the copy, under the lock, if the verdict is Go.
func (ls Loans) Visit(r *Request, f func(Active)) Verdict {
	c := ls.c
	c.lock()
	defer c.unlock()
	if v := c.admission(r); v.Outcome != Go {
		return v
	}
	if f(Active{c.openDesk(r.Now), c}); !c.lead.desk.Idle() {
		c.offerDesk()
	}
	return Verdict{}
}

// Revisit calls f with the desk of an epoch, under the lock, and reports whether the copy is still its active.
func (ls Loans) Revisit(epoch record.Epoch, f func(*ledger.Desk)) (leads bool) {
	c := ls.c
	c.lock()
	defer c.unlock()
	l := c.leads(epoch)
	if l != nil {
		f(l.desk)
	}
	return l != nil
}

// End ends an attempt, as ledger.Attempts does.
func (ls Loans) End(a record.Attempt) (commit record.Index, known bool) {
	c := ls.c
	c.lock()
	defer c.unlock()
	if c.lead == nil {
		return 0, false
	}
	return c.lead.attempts.End(a)
}

// AddTo adds what the copy has open to a survey, if it is the active.
func (ls Loans) AddTo(s *ledger.Survey, now host.Instant) {
	c := ls.c
	c.lock()
	defer c.unlock()
	if c.lead != nil && c.lead.desk != nil {
		c.lead.desk.AddTo(s, now)
	}
}

// Leave takes a borrower out of line, in whatever epoch it joined.
func (ls Loans) Leave(b *ledger.Borrower) {
	if b.InLine() {
		ls.c.lock()
		b.Leave()
		ls.c.unlock()
	}
}

// Reserve is Copy.Reserve for a job that may be long. It first lets the loans end that are younger than patience, since
// their transactions would otherwise commit, and then wait for the job with no answer to give.
func (ls Loans) Reserve(patience time.Duration) *Ticket {
	c := ls.c
	t := c.Reserve()
	c.lock()
	l, since := c.lead, c.env.Host.Now().Add(-patience)
	if l == nil || l.desk == nil || l.desk.Newest(since) == since {
		c.unlock()
		return t
	}
	l.desk.Halt()
	c.unlock()
	t.End()
	c.lock()
	c.await(l.desk.Newest(since).Sub(since), func() bool { return c.lead != l || l.desk.Newest(since) == since })
	c.unlock()
	t = c.Reserve()
	c.lock()
	l.desk.Resume()
	c.unlock()
	return t
}

// MakeWayFor cancels any long script, if a loan is still open. No new one can be made while a script runs, so each run
// is cancelled only for the loans that Reserve had no patience for.
func (ls Loans) MakeWayFor(a record.Attempt, loan record.Index) {
	c := ls.c
	c.lock()
	defer c.unlock()
	if c.lead != nil && c.lead.desk != nil && c.lead.desk.Has(a, loan) {
		c.cancelLongCommand()
	}
}

// Cancel stops the script of a detached Txn, which must not be reused. Any thread may call it.
func (t *Txn) Cancel() { t.cancelled.Store(true) }

// Active is a copy that leads, and is locked.
type Active struct {
	*ledger.Desk
	c *Copy
}

// Epoch is the active's.
func (v Active) Epoch() record.Epoch { return v.c.seal }

// Level is the format level of its epoch.
func (v Active) Level() format.Level { return v.c.formatLevel() }

// Saved is the saved point.
func (v Active) Saved() record.Index { return v.c.log.Saved }

// MayRun guesses whether TakeTurn would let a write run.
func (v Active) MayRun(n *Numbered) bool {
	next := v.c.tables.IDs.Next(n.ID)
	return n.Harmless || next != 0 && n.Number == next
}

// Gate opens once the whole log so far is saved, and the active is known to have had no successor.
func (v Active) Gate() Gate { return v.c.readGate(v.c.log.Last.Index) }

// Chores is what a review of a desk leaves for the node's clerk to do.
type Chores struct {
	Epoch record.Epoch
	Debts []record.Debt // to repay
	Loans []record.Loan // to ask their homes about
}

// Review is for a copy on Env.Desks, and settles the debts that are due. Call it now and then until it reports false.
func (ls Loans) Review(m *partmap.Map, r *Request) (_ Chores, again bool) {
	c := ls.c
	c.lock()
	defer c.unlock()
	if !c.serving() || c.lead.desk == nil || c.lead.desk.Idle() {
		c.deskOffered = false
		return Chores{}, false
	}
	d := c.lead.desk
	if d.SettlementDue(r.Now) && c.maySettle(r) {
		settlement := record.Finish(d.Settle().Append(record.Start(nil)), record.KindChanges, c.log.Last.Seq, c.timeMs(r.NowMs, r.Now))
		settlement.MarkTie()
		c.write(settlement)
	}
	epochOf := func(p record.PartitionID) record.Epoch { return m.Entries[p].Epoch }
	d.Lapse(epochOf, r.Now)
	return Chores{c.seal, d.ClaimAll(c.log.Saved), d.Overdue(epochOf, c.log.Saved, r.Now)}, true
}

// maySettle holds a settlement back as any write, or a mark could have it without its returns.
func (c *Copy) maySettle(r *Request) bool {
	return (c.lead.pause.id == 0 || c.waitOutPause(r).Outcome == Go) && c.roomToLog(admit.Delete, r).Outcome == Go
}
