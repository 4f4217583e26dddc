package across

import (
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// errNoGlimpse is never shown to a client.
const errNoGlimpse = "TRYAGAIN The read must go the general way"

// sighting is one node's part in a glimpse (glimpse.go).
type sighting struct {
	service
	name    lookName
	slots   []sightedSlot
	watches []partition.Watch // of their keys, in order
	// asked says that the recheck has come, and wanted that the home has not given up.
	asked, wanted bool
}

type sightedSlot struct {
	copy       *partition.Copy
	slot, keys int
	gate       partition.Gate
}

// start reads the keys. Their values need no gate, since the recheck's cover them.
func (s *sighting) start(f *record.Fields) (done bool) {
	var p petition
	if !p.decode(sight, f) || !areGlimpsed(p.tried) {
		return s.refuse(errMalformed)
	}
	if s.name = (lookName{p.attempt, s.copy.ID()}); s.office.sightings[s.name] != nil {
		return s.refuse(errMalformed)
	}
	s.slots, s.watches, s.Out.Proto = make([]sightedSlot, 0, len(p.keys)), make([]partition.Watch, 0, len(p.keys)), p.proto
	w := resp.Writer{Proto: p.proto}
	for _, st := range p.tried {
		if !s.runStep(st, &w) {
			s.unwatch()
			return s.refuse(errNoGlimpse)
		}
	}
	s.DropWork()
	s.clearOutput()
	s.office.sightings[s.name] = s
	s.answer(once.Done, (&grant{ruling: lent, text: w.Buf}).encode())
	s.then(s.awaitRecheck)
	return true
}

// runStep writes a step's reply, and reports whether it has met nothing unusual.
func (s *sighting) runStep(st exec.Step, w *resp.Writer) (ok bool) {
	p := piecesOf(st, resp.Slot)
	replies, j := make([][]byte, len(p.Commands)), exec.Job{Steps: []exec.Step{st}, Access: s.Client.Access}
	for i, args := range p.Commands {
		start := len(s.Out.Buf)
		if j.Steps[0].Args, j.Slot = args, resp.Slot(args[1]); !s.read(&j) {
			return false
		}
		replies[i] = s.Out.Buf[start:]
	}
	p.join(w, replies)
	return true
}

// read is runStep for the piece of one slot, whose reply goes to Out.
func (s *sighting) read(j *exec.Job) (ok bool) {
	keys := glimpsedKeys(j.Steps[0])
	s.slots = append(s.slots, sightedSlot{slot: j.Slot, keys: len(keys)})
	at := &s.slots[len(s.slots)-1]
	if at.copy, _ = s.Locate(s.Env.Keeper(), s.office.partitionOf(j.Slot)); at.copy == nil {
		return false
	}
	t := s.begin(at)
	if t == nil {
		return false
	}
	defer t.Abort(false)
	if s.RunBriefly(j, t) != nil || isUnusual(t.Tx) || len(s.Out.Buf) > quickBytes {
		return false
	}
	for _, key := range keys {
		s.watches = append(s.watches, t.Watch(key))
	}
	return true
}

// isUnusual reports whether a read has met a loan, or anything that is due.
func isUnusual(tx *store.Tx) bool { return tx.Met() != 0 || tx.PassedMs() != 0 || tx.LeftDue() != nil }

// begin returns nil unless the slot can be read at once.
func (s *sighting) begin(at *sightedSlot) *partition.Txn {
	t, r := &s.Worker.Txn, partition.Request{Now: s.Request.Now, NowMs: s.Request.NowMs, Waker: s.Task}
	if s.Env.Shut.Load() || at.copy.Begin(t, at.slot, admit.Read, &r).Outcome != partition.Go {
		return nil
	}
	return t
}

func (s *sighting) unwatch() {
	for _, w := range s.watches {
		w.Close()
	}
}

func (s *sighting) awaitRecheck() (done bool) {
	if !s.asked && s.waits(host.Never) {
		return false
	}
	delete(s.office.sightings, s.name)
	defer s.unwatch()
	switch {
	case !s.asked:
		return true
	case !s.wanted:
		return s.refuse(errNoGlimpse)
	}
	changes, ok := s.compare()
	switch {
	case !ok:
		return s.refuse(errNoGlimpse)
	case changes > 0:
		s.answer(once.Done, (&grant{ruling: changed, bytes: changes}).encode())
		return true
	}
	s.began = s.Host.Now()
	for i := range s.slots {
		s.slots[i].gate.Stamp(s.began)
	}
	s.then(s.awaitGates)
	return true
}

// compare counts the slots whose keys have changed, fallen due or been lent, and sets the gates of the others.
func (s *sighting) compare() (changes int, ok bool) {
	watches := s.watches
	for i := range s.slots {
		at := &s.slots[i]
		t := s.begin(at)
		if t == nil {
			return 0, false
		}
		if !t.Unchanged(watches[:at.keys]) || isUnusual(t.Tx) {
			t.Abort(false)
			changes++
		} else if t.Commit(false, &at.gate) != nil {
			return 0, false
		}
		watches = watches[at.keys:]
	}
	return changes, true
}

func (s *sighting) awaitGates() (done bool) {
	for ; len(s.slots) > 0; s.slots = s.slots[1:] {
		switch v := s.slots[0].gate.Poll(s.Task, s.Request.Now); {
		case exec.Waits(s.Task, s.began, v, s.Request.Now):
			return false
		case v.Outcome != partition.Go:
			return s.refuse(errNoGlimpse)
		}
	}
	s.answer(once.Done, (&grant{ruling: lent}).encode())
	return true
}

// recheck serves that message.
func (o *Office) recheck(name lookName, wanted bool, answer Answerer) {
	s := o.sightings[name]
	if s == nil {
		answer(once.Retry, []byte(errNoGlimpse))
		return
	}
	s.asked, s.wanted, s.answer = true, wanted, answer
	s.Run()
}
