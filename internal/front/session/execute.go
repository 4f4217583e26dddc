package session

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

var limitErrors = [...]string{
	partition.MemoryLimit:  command.ErrTextOutOfMemory,
	partition.DiskLimit:    "OOM command not allowed when a node's disk is full.",
	partition.HistoryLimit: "OOM command not allowed when the history is full of changes that a named consumer has not read.",
}

type step struct {
	spec *command.Spec
	args [][]byte
	// badKeys is the error for keys that cannot be made out. As in Redis, it waits for EXEC.
	badKeys string
}

// job is what makes one log record: a command, a script or a transaction.
type job struct {
	steps   []step
	slot    int // or -1 if it has no keys
	exec    bool
	access  command.Access // at EXEC, for each attempt to start from
	watched bool
	watches []partition.Watch // until they have been checked
}

func (j *job) traits() (writes, grows, plain bool) {
	plain = true
	for _, st := range j.steps {
		writes, grows, plain = writes || st.spec.Write, grows || st.spec.Grows && st.spec.Scope == command.Keyed, plain && st.spec.Scope == command.Keyed
	}
	return writes, grows, plain
}

// awaitMap parks or refuses a command on a node that is not serving yet, and reports whether it is done with.
func (s *session) awaitMap() (done bool) {
	if s.refusedAll == "" && s.Self() != 0 && s.park(s.request.Now.Add(10*time.Millisecond), partition.ParkTime) {
		return false
	}
	s.refuseAll(errNoMap)
	return true
}

// route returns the copy that holds a slot, or else parks or refuses the command.
func (s *session) route(slot int) (c *partition.Copy, done bool) {
	k := s.Keeper()
	if k == nil {
		return nil, s.awaitMap()
	}
	if t := &s.worker.txn; t.Lane == nil {
		t.Lane = k.Journal.Lane(s.worker.Loop)
	}
	p := k.Env.Settings.PartitionOf(slot)
	if r, barred := s.bar(p); barred {
		s.refuseFrom(p, r, slot)
		return nil, true
	}
	c, v := k.Copies.Find(p)
	return c, c == nil && s.turnAway(v, p, slot)
}

// execute runs a job. Short ones run here, under the partition's lock if they are plain commands.
// One that turns out long is undone, and run again on another thread with the partition marked busy.
func (s *session) execute(j *job) (done bool) {
	if j.slot < 0 {
		return s.executeKeyless(j)
	}
	start := len(s.out.Buf)
	c, done := s.route(j.slot)
	if c == nil {
		return done && s.abortWatch(j, start)
	}
	writes, grows, plain := j.traits()
	t := &s.worker.txn
	if s.slow {
		t = &partition.Txn{}
	}
	if v := c.Begin(t, j.slot, writes, &s.request); v.Outcome != partition.Go {
		return s.turnAway(v, c.ID(), j.slot) && s.abortWatch(j, start)
	}
	var g partition.Gate
	var err error
	switch {
	case grows && t.Full != partition.NoLimit:
		t.Abort(false)
		s.out.Error(limitErrors[t.Full])
		return true
	case !t.Unchanged(j.watches):
		s.out.NullArray()
		err, writes = t.Commit(false, &g), false
	case s.slow:
		t.Detach()
		s.busyOn = c
		s.executeElsewhere(j.clone(), t, writes)
		return true
	default:
		if !plain {
			t.Detach()
		}
		err = finish(t, !plain, j.run(&s.call, t, command.QuickSteps), &g)
	}
	if err == nil {
		s.holdJob(j, &g, start, writes)
		return true
	}
	s.out.Buf = s.out.Buf[:start]
	if overBudget := errors.Is(err, command.ErrOverBudget) || errors.Is(err, errOnlyExpired); overBudget || errors.Is(err, partition.ErrEpochChanged) {
		s.slow = overBudget
		return s.execute(j)
	}
	s.out.Error(jobError(err))
	return true
}

// clone lets a job outlive its caller's stack. Its arguments stay put while the session is busy.
func (j *job) clone() *job {
	return &job{steps: slices.Clone(j.steps), slot: j.slot, exec: j.exec, access: j.access, watched: j.watched}
}

// abortWatch replaces the refusal of a watched transaction by the null that says "look again".
// Clients answer MOVED or TRYAGAIN by resending the transaction without its WATCH.
func (s *session) abortWatch(j *job, start int) (done bool) {
	if j.watched {
		s.out.Buf = s.out.Buf[:start]
		s.out.NullArray()
		s.refusedEnd = min(s.refusedEnd, len(s.out.Buf))
	}
	return true
}

func (s *session) holdJob(j *job, g *partition.Gate, start int, writes bool) {
	s.hold(g, start, writes)
	s.held[len(s.held)-1].watched = j.watched
}

func ownArgs(args [][]byte) [][]byte {
	own, all := make([][]byte, len(args)), bytes.Join(args, nil)
	for i, arg := range args {
		own[i], all = all[:len(arg):len(arg)], all[len(arg):]
	}
	return own
}

func (s *session) executeElsewhere(j *job, t *partition.Txn, writes bool) {
	s.offload(s.host.Go, func(out *resp.Writer) func() {
		var g partition.Gate
		err := j.run(&command.Call{Out: out, Client: s.client, Server: s.Server}, t, command.FullSteps)
		if t != nil {
			err = finish(t, true, err, &g)
		}
		if err != nil {
			out.Buf = out.Buf[:0]
		}
		switch undone := errors.Is(err, partition.ErrEpochChanged) || errors.Is(err, command.ErrCancelled) || errors.Is(err, errOnlyExpired); {
		case undone && j.watched:
			out.NullArray()
		case undone: // so a planned move costs a long command a redirect, like any other
			for i := range j.steps {
				j.steps[i].args = ownArgs(j.steps[i].args)
			}
			return func() { s.again = j }
		case err != nil:
			out.Error(jobError(err))
		}
		if err != nil || t == nil {
			return nil
		}
		return func() {
			s.request.Now = s.host.Now()
			s.holdJob(j, &g, s.replyStart, writes)
		}
	})
}

func (s *session) executeKeyless(j *job) (done bool) {
	start := len(s.out.Buf)
	switch err := j.run(&s.call, nil, command.QuickSteps); {
	case errors.Is(err, command.ErrOverBudget):
		s.out.Buf = s.out.Buf[:start]
		s.executeElsewhere(j.clone(), nil, false)
	case err != nil:
		s.out.Buf = s.out.Buf[:start]
		s.out.Error(jobError(err))
	}
	return true
}

// errOnlyExpired says that a job met so many due keys that only their expiry was logged. It must run again.
var errOnlyExpired = errors.New("only expiries were logged")

func finish(t *partition.Txn, detached bool, err error, g *partition.Gate) error {
	if t.Tx.KeepOnlyExpiries() {
		return cmp.Or(t.Commit(detached, g), errOnlyExpired)
	}
	if err != nil {
		t.Abort(detached)
		return err
	}
	return t.Commit(detached, g)
}

func jobError(err error) string {
	if errors.Is(err, partition.ErrTooLarge) {
		return command.ErrTextTooLarge
	}
	return err.Error()
}

var errReplyTooLarge = errors.New("ERR the transaction's reply would be larger than 512 MiB")

// run writes the job's reply. After an error, its changes and what it wrote must be dropped.
func (j *job) run(call *command.Call, t *partition.Txn, steps int) error {
	const quickCommands = 256
	quick, start := steps == command.QuickSteps, len(call.Out.Buf)
	if quick && len(j.steps) > quickCommands {
		return command.ErrOverBudget
	}
	if call.Tx = nil; t != nil {
		call.Tx = t.Tx
	}
	if j.exec {
		call.Client.Restore(j.access)
		call.Out.Array(len(j.steps))
	}
	for _, st := range j.steps {
		why := st.badKeys
		if j.exec {
			why = cmp.Or(call.Client.Readmit(st.spec), why)
		}
		switch call.Args = st.args; {
		case why != "":
			call.Out.Error(why)
		case st.spec.Scope == command.Script:
			b := command.Budget{Steps: steps, OutOfMemory: t != nil && t.Full == partition.MemoryLimit}
			if t != nil && !b.OutOfMemory {
				b.OutOfDisk = limitErrors[t.Full]
			}
			if t != nil && !quick {
				b.Cancelled = t.Cancelled
			}
			access := call.Client.Access // a script's SELECT lasts only as long as the script
			err := command.RunScript(call, b)
			if call.Client.Restore(access); err != nil {
				return err
			}
		case st.spec.Scope == command.Session:
			call.Out.OK() // UNWATCH, which EXEC implies
		case quick && st.spec.Heavy != nil && st.spec.Heavy(call):
			return command.ErrOverBudget
		default:
			st.spec.Run(call)
		}
		if !j.exec {
			continue
		}
		if len(call.Out.Buf)-start > bufferBudgetBytes {
			return errReplyTooLarge
		}
		if t != nil {
			if changes, _ := t.Tx.Changes(); len(changes) > record.MaxBytes {
				return partition.ErrTooLarge
			}
		}
	}
	return nil
}

// waiter lets a thread other than the worker wait for a copy.
type waiter struct {
	*session
	signal loop.Signal
}

func (s *session) newWaiter() waiter { return waiter{s, loop.Signal{Signal: s.host.NewSignal()}} }

// until repeats a step while its verdict is to wait, up to the deadline.
func (w waiter) until(try func(*partition.Request) partition.Verdict) partition.Verdict {
	now := w.host.Now()
	for deadline := now.Add(partition.Deadline); ; now = w.host.Now() {
		v := try(&partition.Request{Now: now, NowMs: w.ClockMs(now), Waker: w.signal})
		if v.Outcome != partition.Wait || now >= deadline {
			return v
		}
		w.signal.Wait(max(0, min(v.Until, deadline).Sub(now)))
	}
}

func (w waiter) pass(g *partition.Gate) partition.Verdict {
	g.Stamp(w.host.Now())
	return w.until(func(r *partition.Request) partition.Verdict { return g.Poll(w.signal, r.Now) })
}
