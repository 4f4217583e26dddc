package tagged

import (
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/sweep"
	"example.com/baton/internal/replica/partition"
)

// checkMapFirst has a link's FLUSHALL wait for that. Its gateway goes on to the databases that the nodes have told it of.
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
		tr.ContinueWith(func() bool {
			if !w.Resume() {
				return w.Parked.Outcome == partition.Wait && tr.handsSweepBack(w)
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

// handsSweepBack is handsBack for a sweep. One that is sent again waits for newer loans, so it stays for those that are young.
func (tr *track) handsSweepBack(w *sweep.Sweep) bool {
	if staleAt := w.LoanSince.Add(once.StaleTime); tr.Op.LoanWait.Waiting() && tr.Request.Now < staleAt {
		tr.Task.RunBy(staleAt)
		return false
	}
	return tr.handsBack(w.Parked)
}
