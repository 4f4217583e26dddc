package session

import (
	"time"

	"example.com/baton/internal/front/command"
)

// dispatch starts one request, and reports false if it has to wait.
func (s *session) dispatch(args [][]byte) (done bool) {
	spec, why := s.client.Lookup(args)
	if spec != nil {
		if why = s.client.Admit(spec, args); s.revoked && !keepsLink(spec) {
			why = errRevoked
		}
	}
	slot, keyed := -1, why == "" && (spec.Scope == command.Keyed || spec.Scope == command.Script)
	if keyed {
		s.worker.tally.Called(spec)
	} else if why == "" {
		s.countKeyless(spec)
	}
	if s.unsent() == 0 {
		s.keyedFirst = keyed && !s.multi.open
	}
	if s.guessed <= greeted {
		s.guessDialect(args[0], keyed)
	}
	if keyed {
		s.call.Args = args
		slot, why = spec.Slot(s.client.Database(), args)
		switch {
		case why == "" && spec.Blocks() && !s.multi.open:
			return s.block(step{spec: spec, args: args}, slot)
		case why == "" && !s.multi.open: // the usual case: what perform would do, without its switch
			return s.executeOne(step{spec: spec, args: args}, slot) || s.postpone(step{spec: spec, args: args}, slot)
		case why != "" && why != command.ErrTextCrossSlot && s.multi.open:
			return s.start(step{spec, args, why}, slot)
		}
	}
	if why != "" {
		s.multi.spoil()
		s.client.Refused(args)
		s.out.Error(why)
		return true
	}
	return s.start(step{spec: spec, args: args}, slot)
}

// executeOne runs a job of one step. A list of its own would cost each request an allocation, and a job that goes on
// elsewhere is cloned.
func (s *session) executeOne(st step, slot int) (done bool) {
	steps := &s.worker.steps
	steps[0] = st
	done = s.execute(&job{steps: steps[:], slot: slot})
	steps[0] = step{} // or it would pin the input
	return done
}

// start runs any request but a plain command on keys. Some of those take milliseconds, so the session's turn may end after one.
func (s *session) start(st step, slot int) (done bool) {
	s.client.Bound = s.bound()
	if !s.perform(st, slot) {
		return s.postpone(st, slot)
	}
	if (st.spec.Scope == command.Local || st.spec.Name == "exec") && s.host.Now().Sub(s.request.Now) > longestTurn {
		s.task.Post()
		return false
	}
	return true
}

const longestTurn = 2 * time.Millisecond

// bound reports whether anything goes on that was allowed to the present user.
func (s *session) bound() bool {
	return s.reader != nil && len(s.reader.feeds) > 0 || s.pushes != nil && s.pushes.listener != nil || s.transfer.copy != nil ||
		!s.link.idle() || s.link != nil && s.link.watchedKeys > 0
}

func (s *session) postpone(st step, slot int) (done bool) {
	s.op.step = func() bool { return s.perform(st, slot) }
	return false
}

// perform is the first step of a request that has been admitted.
func (s *session) perform(st step, slot int) (done bool) {
	spec := st.spec
	switch s.call.Args = st.args; {
	case s.multi.open && !endsTransaction(spec):
		return s.enqueue(st, slot)
	case spec.Scope == command.Keyed || spec.Scope == command.Script:
		return s.executeOne(st, slot)
	case spec.Publishes():
		return s.publish(st.args)
	case spec.Scope == command.Local && givesMap(spec) && (s.Guide() != nil || s.Map() == nil):
		s.refusesWrites = true // the reply is CLUSTERDOWN
		spec.Run(&s.call)
	case spec.Scope == command.Local && spec.Heavy != nil:
		return s.runKeyless(&job{steps: []step{st}, slot: -1})
	case spec.Scope == command.Local:
		spec.Run(&s.call)
	case spec.Scope == command.Sweep:
		return s.sweep(spec, everyPartition)
	default:
		verb, tagged := verbOf(spec)
		if !tagged {
			return handlers[spec.Name](s, st.args)
		}
		s.tagged(verb, st.args)
	}
	return true
}

func givesMap(spec *command.Spec) bool {
	return spec.Name == "cluster|slots" || spec.Name == "cluster|shards" || spec.Name == "cluster|nodes" || spec.Name == "cluster|actives"
}
