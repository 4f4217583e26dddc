package session

import (
	"slices"
	"strings"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/multi"
	"example.com/baton/internal/front/relay"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const maxWatchedKeys = 10_000

// transaction is a connection's MULTI and WATCH state.
type transaction struct {
	multi.Builder[*watch]
	steps []exec.Step
	bytes int // of the steps
	// sources has the scripts that the steps bring, by their hashes. They are not cached until EXEC.
	sources map[string][]byte
	// running are the watches of an EXEC that has gone to another thread. It may be undone there, and run again.
	running []*watch
}

// resume is Resume, and ends the watches and listings that the operation has kept.
func (s *session) resume() (ended bool) {
	if ended = s.Resume(); ended && s.multi.running != nil {
		s.multi.endRunning()
	}
	if ended {
		s.passSubscriptions()
	}
	return ended
}

func (t *transaction) endRunning() {
	for _, w := range t.running {
		w.Release()
	}
	t.running = nil
}

func (t *transaction) reset() {
	t.Reset()
	t.dropSteps()
}

func (t *transaction) dropSteps() { t.steps, t.bytes, t.sources = nil, 0, nil }

// watch is one WATCH command. Its keys are watched here, or else by the forwarder at the end of a relay.
type watch struct {
	multi.Watch
	here  []partition.Watch
	relay *relay.Relay
}

// Release implements multi.Watcher.
func (w *watch) Release() {
	for _, key := range w.here {
		key.Close()
	}
	if w.relay != nil {
		w.relay.Write([]byte("UNWATCH"))
	}
	w.here, w.relay = nil, nil
}

// confirm takes the outcome of the command. One that has failed keeps its relay, since the forwarder may remember it too.
func (w *watch) confirm(ok bool) {
	w.Confirmed, w.Ended = ok, w.Ended || !ok
}

// reject answers a request that can neither run nor be queued.
func (s *session) reject(args [][]byte, why string) {
	why, ends := s.multi.Refuse(s.Client, args, why, new(watch))
	if ends {
		s.multi.reset()
		s.Failed = true
	}
	s.Out.Error(why)
}

func (s *session) enqueue(st exec.Step, slot int) (done bool) {
	t := &s.multi
	if st.Spec.ByHash() && !t.Spoiled() && s.Client.Scripts(s.srv.Scripts()).Find(st.Args[1]) == nil {
		source, brought := t.sources[strings.ToLower(string(st.Args[1]))]
		if !brought {
			s.reject(st.Args, t.MissScript())
			return true
		}
		st.Args = slices.Clone(st.Args)
		command.SpellOut(st.Args, source)
		st.Spec, _ = command.Lookup(st.Args)
	}
	size := 64 + exec.ArgBytes(st.Args)
	if why := s.checkQueued(st, size); why != "" {
		s.reject(st.Args, why)
		return true
	}
	if t.bytes+size > exec.SmallBytes && !s.mayHoldInput(size, (*allowance.Claim).Ask) {
		return false
	}
	switch course, why := s.routeQueued(st, slot); course {
	case parked:
		return false
	case refused:
		t.Spoil()
		s.decline(&s.Out, why)
		return true
	}
	t.Add(slot)
	if !t.Spoiled() {
		st.Args = exec.OwnArgs(st.Args)
		t.steps, t.bytes = append(t.steps, st), t.bytes+size
		t.noteSource(st.Spec.Source(st.Args))
	}
	s.Out.Simple("QUEUED")
	return true
}

func (t *transaction) noteSource(source []byte) {
	if source == nil || len(source) > script.MaxSourceBytes {
		return
	}
	if t.sources == nil {
		t.sources = map[string][]byte{}
	}
	t.sources[script.Hash(source)] = source
}

func (s *session) checkQueued(st exec.Step, size int) (why string) {
	switch spec, why := st.Spec, s.multi.Check(st.Spec); {
	case why != "":
		return why
	case spec.NoMulti || spec.Scope == command.Sweep || spec.Scope == command.Session && spec.Name != "unwatch":
		return command.ErrTextNoMulti
	case s.Client.Leaves(st.Args):
		return "ERR " + command.ErrTextOtherDatabase
	case s.multi.bytes+size > record.MaxBytes:
		return "ERR a transaction holds at most 32 MiB"
	}
	return ""
}

// routeQueued refuses a transaction's first command with keys if EXEC could not run here, as Redis does. A watch names
// a slot first, so a watched transaction is never redirected: its client would send it again without the WATCH.
func (s *session) routeQueued(st exec.Step, slot int) (course, string) {
	switch {
	case s.multi.Slot() >= 0:
	case slot >= 0:
		return s.route(slot, false, func(c *partition.Copy) partition.Verdict { return c.Admission(&s.Request) })
	case st.Spec.Write && len(s.unseen) > 0:
		return refused, s.barMessages(noHome)
	}
	return ran, ""
}

func (s *session) startMulti([][]byte) bool {
	s.multi.Multi()
	s.Failed = false
	s.Out.OK()
	return true
}

func (s *session) discard([][]byte) bool {
	switch why := s.multi.Discard(s.Failed); {
	case why != "":
		s.Out.Error(why)
	case s.multi.Open():
		s.unwatch(nil)
	default:
		s.Out.OK()
	}
	s.Failed = false
	return true
}

func (s *session) unwatch([][]byte) bool {
	s.multi.reset()
	s.Out.OK()
	return true
}

func (s *session) exec([][]byte) bool {
	t := &s.multi
	switch why := t.Exec(s.Client.Database()); {
	case !t.Open():
		s.Out.Error(multi.ErrNoMulti)
		return true
	case why != "":
		s.FailJob(why)
	case !s.runTransaction():
		return false
	case s.Busy:
		t.running = t.TakeWatches()
	}
	t.reset()
	return true
}

// runTransaction runs it where its watches are.
func (s *session) runTransaction() (done bool) {
	t := &s.multi
	j := &exec.Job{Steps: t.steps, Slot: t.Slot(), Exec: true, Access: s.Client.Access, Watched: t.Watching()}
	var forwarded, broken bool
	for _, w := range t.Watches() {
		if !w.Confirmed && !w.Ended && !s.Settled() {
			return false
		}
		j.Watches = append(j.Watches, w.here...)
		forwarded = forwarded || w.relay != nil
		broken = broken || w.Ended || w.relay != nil && (w.relay != s.relay || !s.relay.Serves(s.Client))
	}
	switch {
	case !j.FindScripts(&s.Call):
		s.FailJob(multi.ErrNoScript)
		return true
	case broken || forwarded && len(j.Watches) > 0: // the second means that there has been a role change
		s.Out.NullArray()
		return true
	case forwarded:
		return s.forward(j, nil)
	}
	return s.execute(j)
}

func (s *session) watch(args [][]byte) bool {
	spec, _ := command.Lookup(args)
	slot, why := spec.Slot(s.Client.Database(), args)
	keys := args[1:]
	w := &watch{Watch: multi.Watch{Slot: slot, Keys: len(keys), Bytes: exec.ArgBytes(keys) + exec.WatchedKeyBytes*len(keys)}}
	switch watched, bytes := s.multi.Watched(); {
	case watched+len(keys) > maxWatchedKeys || bytes > record.MaxBytes:
		why = "ERR a connection watches at most 10,000 keys"
	case why == "" && !s.MayKeep(w.Bytes):
		why = exec.ErrNoStandingRoom
	}
	if why != "" {
		s.Out.Error(why)
	} else if !s.startWatch(w, exec.Step{Spec: spec, Args: args}) {
		return false
	}
	if w.Confirmed || w.relay != nil {
		s.multi.AddWatch(w)
	} else {
		s.multi.RefuseWatch(w)
	}
	return true
}

func (s *session) startWatch(w *watch, st exec.Step) (done bool) {
	course, why := s.route(w.Slot, false, func(c *partition.Copy) (v partition.Verdict) {
		w.here, v = s.WatchKeys(c, w.Slot, st.Args[1:])
		return v
	})
	switch course {
	case ran:
		w.confirm(true)
		s.Out.OK()
	case refused:
		s.decline(&s.Out, why)
	case elsewhere:
		return s.forward(&exec.Job{Steps: []exec.Step{st}, Slot: w.Slot}, w)
	}
	return course != parked
}
