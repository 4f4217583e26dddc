package session

import (
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/front/sweep"
	"example.com/baton/internal/replica/partition"
)

// sweep runs a command over the node's partitions, or only one.
// It first waits for the commands before it, since it must not overtake one that is then redirected.
func (s *session) sweep(spec *command.Spec, only int) (done bool) {
	if s.Env.Keeper() == nil {
		return s.awaitServing()
	}
	if !s.Settled() {
		return false
	}
	w := s.srv.sweeps.Start(&s.Executor, spec, only)
	switch {
	case w == nil:
	case w.NeedsCurrentMap() && s.barSweep(w) == "":
		s.checkMap(func(current bool) {
			if !current && spec.Name == "flushall" { // there may be a database that the node has not heard of
				s.decline(&s.Out, exec.Refusal{Text: sweep.ErrUnchecked}.Unavailable())
			} else if w.Restart(current) {
				s.runSweep(w)
			}
		})
	default:
		s.runSweep(w)
	}
	return true
}

// checkMap has another thread catch up with the controller's map, and then says whether it did.
func (s *session) checkMap(then func(current bool)) {
	s.Offload(s.Host.Go, func(*resp.Writer) func() {
		current := s.srv.sweeps.CatchUpWithMap()
		return func() { s.ContinueWith(func() bool { then(current); return true }) }
	})
}

func (s *session) runSweep(w *sweep.Sweep) {
	if why := s.barSweep(w); why != "" {
		s.decline(&s.Out, why)
		return
	}
	s.ContinueWith(func() bool {
		switch {
		case !w.Resume():
			return false
		case w.Failure.Outcome == partition.Go && w.EndsLongScan():
			s.checkMap(func(bool) { s.answerSweep(w) })
		case w.Failure.Outcome == partition.Go:
			s.answerSweep(w)
		case w.Touched:
			s.Out.Error(errUnknown)
			s.wroteTo(0)
		default:
			s.sweepAgain(w)
		}
		return true
	})
}

func (s *session) answerSweep(w *sweep.Sweep) {
	w.Answer()
	s.noteJob(w.Spec.Write)
	if w.Copies > 0 {
		s.wroteTo(w.Copies)
	}
}

// sweepAgain waits out a role change, since no client tries again after UNAVAILABLE. A node that forwards a step does.
func (s *session) sweepAgain(w *sweep.Sweep) {
	if w.Only() || s.Request.Now.Sub(min(w.Began, s.PipelineCame())) >= partition.ParkTime {
		why := exec.ErrChanging
		if s.Op.LoanWait.Waiting() {
			why = once.OnLoan
		}
		s.decline(&s.Out, exec.Refusal{Text: why}.Unavailable())
		return
	}
	due := s.Request.Now.Add(lookAgainTime)
	s.ContinueWith(func() bool {
		if s.Request.Now < due {
			s.Task.RunBy(due)
			return false
		}
		if w.Restart(true) {
			s.runSweep(w)
		}
		return true
	})
}

// barSweep returns the error for a sweep that must not run, or "".
func (s *session) barSweep(w *sweep.Sweep) string {
	if s.Env.Shut.Load() {
		return s.Env.RefusalFor(partition.Verdict{Outcome: partition.Down}).Unavailable()
	}
	for p := range s.unseen {
		if w.Owes(p) {
			return errBehind
		}
	}
	for p, a := range s.absent {
		if s.followsRedirect(a) && !w.Only() && w.CoversHere(p) {
			return errBehind
		}
	}
	return ""
}

// batonSweep serves BATON SWEEP, which is what a node sends to forward a step.
func (s *session) batonSweep(args [][]byte) bool {
	m, w := s.Env.Map(), &exec.Words{Rest: args[2:]}
	if m == nil {
		return s.AwaitMap()
	}
	p := w.Number()
	spec, why := command.Lookup(w.Rest)
	if why == "" && (spec.Scope != command.Sweep || p >= uint64(m.AllPartitions())) {
		why = command.ErrTextSyntax
	} else if why == "" {
		why = s.Client.Readmit(spec, w.Rest)
	}
	if w.Fail(why); w.Why != "" {
		s.Out.Error(w.Why)
		return true
	}
	s.Call.NotePart(spec)
	s.Call.Args = w.Rest
	return s.sweep(spec, int(p))
}
