package session

import (
	"slices"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/platform/allowance"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const (
	maxQueuedCommands = 100_000
	maxWatches        = 10_000
)

// transaction is a connection's MULTI and WATCH state.
type transaction struct {
	open, spoiled bool
	steps         []step
	watches       []partition.Watch
	slots         []int // the first two that it names: one is right, and two an error
	bytes         int   // of the steps
	watchBytes    int
}

func (t *transaction) spoil() { t.spoiled = t.open }

func (t *transaction) touch(slot int) {
	if slot >= 0 && len(t.slots) < 2 && (len(t.slots) == 0 || !partmap.Together(t.slots[0], slot)) {
		t.slots = append(t.slots, slot)
	}
}

func (t *transaction) reset() {
	for _, w := range t.watches {
		w.Close()
	}
	*t = transaction{}
}

func endsTransaction(spec *command.Spec) bool {
	return spec.Scope == command.Session && slices.Contains([]string{"exec", "discard", "multi", "watch", "quit", "reset"}, spec.Name)
}

func (s *session) enqueue(st step, slot int) (done bool) {
	t, spec, size := &s.multi, st.spec, 64+argBytes(st.args)
	switch {
	case spec.NoMulti || spec.Scope == command.Sweep || spec.Scope == command.Session && spec.Name != "unwatch":
		t.spoil()
		s.out.Error(command.ErrTextNoMulti)
		return true
	case s.client.Leaves(st.args):
		t.spoil()
		s.client.Refused(st.args)
		s.out.Error("ERR " + command.ErrTextOtherDatabase)
		return true
	case len(t.steps) == maxQueuedCommands || t.bytes+size > record.MaxBytes:
		t.spoil()
		s.out.Error("ERR a transaction holds at most 100,000 commands and 32 MiB")
		return true
	case t.bytes+size > smallBytes && !s.mayHoldInput(size, (*allowance.Claim).Ask):
		return false
	case slot < 0 && len(t.slots) == 0 && spec.Write && s.refuseMessages(&s.out, noHome):
		t.spoil()
		return true
	case slot >= 0 && len(t.slots) == 0:
		// Refuse now what EXEC would, as Redis does: rueidis answers a redirected EXEC by resending
		// it alone. A watch names a slot first, so a watched transaction is left to abortWatch.
		if serves, done := s.serves(slot); !serves {
			t.spoiled = t.spoiled || done
			return done
		}
	}
	if t.touch(slot); !t.spoiled {
		st.args = ownArgs(st.args)
		t.steps, t.bytes = append(t.steps, st), t.bytes+size
	}
	s.out.Simple("QUEUED")
	return true
}

// serves reports whether commands on a slot would run now, and else parks or refuses this one.
func (s *session) serves(slot int) (serves, done bool) {
	c, done := s.route(slot)
	if c == nil {
		return false, done
	}
	if v := c.Admission(&s.request); v.Outcome != partition.Go {
		return false, s.turnAway(v, c.ID(), slot)
	}
	return true, true
}

func (s *session) startMulti([][]byte) bool {
	if s.multi.open {
		s.out.Error("ERR MULTI calls can not be nested")
	} else {
		s.multi.open, s.failed = true, false
		s.out.OK()
	}
	return true
}

// discard is also taken after an EXEC that has failed. phpredis's cluster client sends it then, and cannot read an error to it.
func (s *session) discard([][]byte) bool {
	failed := s.failed
	switch s.failed = false; {
	case s.multi.open:
		return s.unwatch(nil)
	case failed:
		s.out.OK()
	default:
		s.out.Error("ERR DISCARD without MULTI")
	}
	return true
}

func (s *session) unwatch([][]byte) bool {
	s.multi.reset()
	s.out.OK()
	return true
}

func (s *session) exec([][]byte) bool {
	t := &s.multi
	switch {
	case !t.open:
		s.out.Error("ERR EXEC without MULTI")
		return true
	case t.spoiled:
		s.failJob(command.ErrTextExecAbort)
	case len(t.slots) > 1:
		s.failJob(command.ErrTextCrossSlot)
	case !s.execute(&job{steps: t.steps, slot: append(t.slots, -1)[0], exec: true, access: s.client.Access, watched: len(t.watches) > 0, watches: t.watches}):
		return false
	}
	t.reset()
	return true
}

func (s *session) watch(args [][]byte) bool {
	spec, _ := command.Lookup(args)
	slot, why := spec.Slot(s.client.Database(), args)
	size := argBytes(args[1:]) + watchedKeyBytes*len(args[1:])
	switch {
	case s.multi.open:
		why = "ERR WATCH inside MULTI is not allowed"
	case len(s.multi.watches)+len(args)-1 > maxWatches || s.multi.watchBytes > record.MaxBytes:
		why = "ERR a connection watches at most 10,000 keys"
	case why == "" && !s.mayKeep(size):
		why = errNoStandingRoom
	}
	if why != "" {
		s.out.Error(why)
		return true
	}
	c, done := s.route(slot)
	if c == nil {
		return done
	}
	watches, v := s.watchKeys(c, slot, args[1:])
	if v.Outcome != partition.Go {
		return s.turnAway(v, c.ID(), slot)
	}
	s.multi.watches, s.multi.watchBytes = append(s.multi.watches, watches...), s.multi.watchBytes+size
	s.multi.touch(slot)
	s.out.OK()
	return true
}
