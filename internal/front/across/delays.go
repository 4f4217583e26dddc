package across

// A long script may outlast a gateway's timeout, and so may the loans that it holds. A transaction that waits for either
// is handed back before it commits, as a track's request is, so that its gateway can refuse it with no doubt. The
// gateway of the script itself is told that it is running. One that has committed cannot go back, so its return has the
// script undone and run again.

import (
	"time"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
)

// delay is an operation's part in that.
type delay struct {
	mayGoBack bool
	extra     time.Duration // by which its deadline is later (large.go)
	loanSince host.Instant  // when the loan that it has just met began, or 0
	backFor   string        // why it is handed back, if it is
	running   func()        // or nil
}

// goesBack is called for a verdict of Wait, and reports whether the operation is to be handed back.
func (r *runner) goesBack(j *exec.Job) bool {
	var due host.Instant
	var why string
	switch {
	case !r.mayGoBack:
		return false
	case j.AwaitsExpiries(): // so its next sending will get further
		due, why = r.began.Add(once.HoldUpTime), once.Expiring
	case r.verdict.LentAt != 0:
		due, why = max(r.began.Add(once.StaleHoldUpTime), r.verdict.LentAt.Add(once.StaleTime)), once.Busy
	case r.loanSince != 0:
		due, why = max(r.began.Add(once.LoanHoldUpTime), r.loanSince.Add(once.StaleTime)), once.OnLoan
	default:
		return false
	}
	if r.Request.Now < due {
		r.Task.RunBy(due)
		return false
	}
	r.backFor = why
	return true
}

func isHandBack(status once.Status, answer []byte) bool {
	return status == once.Retry && (string(answer) == once.Busy || string(answer) == once.OnLoan || string(answer) == once.Expiring)
}

// recallHandBacks is for a transaction that has just come. One that keeps being handed back is the oldest each time, and
// would keep taking other lenders' keys in vain. So it first waits where it was probably held up.
func (t *transaction) recallHandBacks() {
	if t.req.Waited < once.LoanHoldUpTime {
		return
	}
	t.yielded = true
	for _, s := range t.lenders {
		if at := t.office.backAt[s.partition]; at != 0 && t.began < at.Add(once.HoldUpTime) {
			t.first = s
		}
	}
}

// hurry is for a return that waits for a long command.
func (k *taking) hurry() {
	if due := k.began.Add(once.StaleTime); k.Request.Now < due {
		k.Task.RunBy(due)
	} else if r := k.tie.Return(); r.Commit != 0 {
		k.copy.Loans().MakeWayFor(r.Attempt, r.Loan)
	}
}

// reporter returns the task that says that a job is running, for as long as it is on another thread.
func (r *runner) reporter() *loop.Task {
	if r.report == nil {
		r.report = r.Worker.NewTask(func() {
			if r.Busy && r.running != nil {
				r.running()
				r.report.RunBy(r.Host.Now().Add(once.ReportPeriod))
			}
		})
	}
	return r.report
}

// Skip serves a once.Skip, by which a gateway takes back writes that it has sent more than once.
func (o *Office) Skip(c *partition.Copy, n partition.Numbered, answer Answerer) {
	s := service{o.newRunner(), answer}
	s.copy = c
	s.start(func() bool {
		var g partition.Gate
		skipped, v := c.Skip(&n, &s.Request, &g)
		if s.verdict = v; v.Outcome == partition.Wait && s.waits(v.Until) {
			return false
		}
		s.Hold(&g, 0, false)
		s.then(s.conclude(func() []byte { return []byte{'0' + byte(number(skipped))} }))
		return true
	})
}
