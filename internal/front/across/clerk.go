package across

import (
	"slices"
	"time"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// reviewTime is how often the clerk looks at a desk that is not idle.
const reviewTime = 20 * time.Millisecond

// clerk does what no transaction is left to do. It repays the debts of earlier actives, asks about loans that may be
// orphans, and has debts settled.
type clerk struct {
	office *Office
	task   *loop.Task // looks at all its copies
	greet  *loop.Task // looks at those that have just been offered
	offers *partition.Ready[*partition.Copy]
	copies []*partition.Copy
}

func (k *clerk) init(o *Office) {
	k.office, k.task, k.greet = o, o.worker.NewTask(k.reviewAll), o.worker.NewTask(k.takeOffers)
	k.offers = partition.NewReady[*partition.Copy](k.greet)
}

func (k *clerk) takeOffers() { k.copies = append(k.copies, k.review(k.offers.Take(nil))...) }

func (k *clerk) reviewAll() { k.copies = k.review(k.copies) }

// review returns the copies that need another.
func (k *clerk) review(copies []*partition.Copy) []*partition.Copy {
	o := k.office
	m, now := o.env.Map(), o.env.Host.Now()
	r := partition.Request{Now: now, NowMs: o.env.ClockMs(now), Waker: k.task}
	copies = slices.DeleteFunc(copies, func(c *partition.Copy) bool {
		if m == nil {
			return false
		}
		chores, again := c.Loans().Review(m, &r)
		for _, debt := range chores.Debts {
			o.repay(c, chores.Epoch, debt)
		}
		for _, loan := range chores.Loans {
			o.inquire(c, chores.Epoch, loan)
		}
		return !again
	})
	if len(copies) > 0 {
		k.task.RunBy(now.Add(reviewTime))
	}
	return copies
}

// repay sends each lender its share of a saved debt, for as long as the copy is the active of an epoch.
func (o *Office) repay(c *partition.Copy, epoch record.Epoch, debt record.Debt) {
	left, changed, recovered := len(debt.Shares), record.PartitionsOf(debt.Changed()), false
	if debt.IsShared() {
		c.Loans().Revisit(epoch, func(d *ledger.Desk) { recovered = d.Recovery != debt.Attempt.Recovery })
	}
	send := func(s record.Share) {
		back := record.Return{Attempt: debt.Attempt, Loan: s.Loan, Commit: debt.Index}
		if len(s.Changes) > 0 { // only a part needs the list, which may be long
			back.Changed = changed
		}
		message := encodeReturn(s.Epoch, &back, s.Changes, c.ToldUs())
		if s.Shared {
			message = order{s.After, recovered}.append(message)
		}
		stillOwed := func() bool { return c.Loans().Revisit(epoch, func(*ledger.Desk) {}) }
		o.insist(s.Lender, message, stillOwed, func() {
			if left--; left == 0 {
				now := o.env.Host.Now()
				c.Loans().Revisit(epoch, func(d *ledger.Desk) { d.Repaid(debt.Index, now) })
			}
		})
	}
	o.inPortions(debt.Shares, send)
}

// inquire asks a loan's home about it, and ends it if it is void.
func (o *Office) inquire(c *partition.Copy, epoch record.Epoch, loan record.Loan) {
	o.call(loan.Attempt.Home, encodeInquiry(c.ID(), &loan), func(status once.Status, fate []byte) {
		now, next := o.env.Host.Now(), host.Never
		c.Loans().Revisit(epoch, func(d *ledger.Desk) {
			next = d.Asked(loan.Index, status == once.Done, now)
		})
		if status == once.Done && string(fate) == void {
			o.Serve(c.ID(), encodeReturn(epoch, &record.Return{Attempt: loan.Attempt, Loan: loan.Index}, nil, 0), func(once.Status, []byte) {})
		} else {
			o.clerk.task.RunBy(next)
		}
	})
}
