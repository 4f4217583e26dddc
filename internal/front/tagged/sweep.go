package tagged

import (
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/sweep"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// checkMapFirst has a link's FLUSHALL wait for that. Its gateway goes on to the databases that the nodes have told it of.
// It is not handed back meanwhile: another sending would need a check of its own, which would take as long.
func (tr *track) checkMapFirst(args [][]byte) (done bool) {
	current := false
	args = exec.OwnArgs(args)
	tr.Offload(tr.Host.Go, func(*resp.Writer) func() {
		current = tr.link.sweeps.CatchUpWithMap()
		return nil
	})
	tr.ContinueWith(func() bool {
		if tr.Op.MapChecked = true; current {
			return tr.perform(args)
		}
		tr.RefuseTag(sweep.ErrUnchecked)
		return true
	})
	return true
}

func (tr *track) sweep(st exec.Step) (done bool) {
	tr.Call.Args = st.Args
	if w := tr.link.sweeps.Start(&tr.Executor, st.Spec, int(tr.copy.ID())); w != nil {
		w.MayGoBack = true
		tr.ContinueWith(func() bool {
			if !w.Resume() {
				if !tr.Busy {
					tr.holdUp.lentAt, tr.holdUp.notBefore = w.Parked.LentAt, tr.staysUntil(w)
				}
				return false
			}
			if w.Failure.Outcome == partition.Go {
				w.Answer()
			} else {
				tr.RefuseTag(tr.Env.RefusalFor(w.Failure).Wording(tr.firstSlot))
			}
			return true
		})
	}
	return true
}

// staysUntil is the earliest time to hand a sweep back. One that is sent again waits for newer loans, and newer writes.
func (tr *track) staysUntil(w *sweep.Sweep) host.Instant {
	switch {
	case w.HasRun():
		return host.Never
	case tr.Op.LoanWait.Waiting():
		return w.LoanSince.Add(once.StaleTime)
	}
	return 0
}
