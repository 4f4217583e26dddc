package session

import (
	"cmp"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

const (
	// maxLaneReplyBytes is how far a lane runs ahead of a reply that is held.
	maxLaneReplyBytes = 1 << 20
	// keptLaneBytes is the buffer that an idle lane keeps.
	keptLaneBytes = 8 << 10

	errInDoubt   = "TRYAGAIN The write may or may not have been saved"
	errElsewhere = "ERR the keys are not in the partition that the request names"
	errNotTagged = "ERR the command cannot run in a tagged request"
	errReadOnly  = "ERR ONCE.READ cannot run a command that may write"
)

// lane runs one link's requests on one partition, in order.
//
// Unlike a session it repeats no refusal: the client sends its whole queue again after one, and numbers keep writes in order.
type lane struct {
	executor
	session   *session
	copy      *partition.Copy
	firstSlot int

	// header is that of the operation, if one is running.
	header   once.Header
	numbered partition.Numbered
	running  bool
	steps    []step // room for its job's
	queue    []taggedRequest

	watches map[uint64]namedWatch

	requestBytes, opBytes, charged int
	touched, stalled, closed       bool
}

// taggedRequest is one that has to wait for those before it.
type taggedRequest struct {
	once.Header
	args    [][]byte
	arrived host.Instant
}

func newLane(s *session, c *partition.Copy, firstSlot int) *lane {
	l := &lane{session: s, copy: c, firstSlot: firstSlot}
	l.init(s.Server, s.worker, l, s.link.client)
	return l
}

func argBytes(args [][]byte) (n int) {
	for _, arg := range args {
		n += len(arg) + 24
	}
	return n
}

// submit runs a request at once if it can. Its arguments are copied only if it has to wait.
func (l *lane) submit(h *once.Header, args [][]byte) {
	s := l.session
	if s.link.requests++; l.running || len(l.queue) > 0 || !l.hasRoom() {
		l.queue, l.requestBytes = append(l.queue, taggedRequest{*h, ownArgs(args), s.request.Now}), l.requestBytes+argBytes(args)
	} else {
		l.request.Now, l.request.NowMs = s.request.Now, s.request.NowMs
		if l.begin(h, s.request.Now); l.perform(args) {
			l.proceed()
		} else {
			l.await(ownArgs(args))
		}
	}
	l.charge()
}

func (l *lane) hasRoom() bool { return l.unsent() < maxLaneReplyBytes && l.session.takesAnswers() }

func (l *lane) begin(h *once.Header, arrived host.Instant) {
	l.header, l.status, l.running = *h, once.Done, true
	l.op.since, l.out.Proto = arrived, h.Proto // so the waits of a queue do not add up
	l.client, l.call.Client = l.session.link.client, l.session.link.client
}

func (l *lane) await(args [][]byte) {
	l.opBytes = argBytes(args)
	l.continueWith(func() bool { return l.perform(args) })
}

// proceed takes the running operation as far as it goes, and queues its answer if it ends.
func (l *lane) proceed() (ended bool) {
	if !l.resume() {
		return false
	}
	start := l.sent
	if n := len(l.held); n > l.head {
		start = l.held[n-1].end
	}
	if n := len(l.held); n == l.head || l.held[n-1].tagged {
		l.hold(&partition.Gate{}, start, false).free = true
	}
	h := &l.held[len(l.held)-1]
	h.tagged, h.tag, h.status = true, l.header.Tag, l.status
	l.running, l.opBytes = false, 0
	clear(l.steps)
	return true
}

func (l *lane) run() {
	if l.closed {
		return
	}
	l.setTime(l.host.Now())
	for n := 0; (!l.running || l.proceed()) && len(l.queue) > 0 && l.hasRoom() && n < turnCommands; n++ {
		next := l.queue[0]
		l.queue[0], l.queue, l.requestBytes = taggedRequest{}, l.queue[1:], l.requestBytes-argBytes(next.args)
		l.begin(&next.Header, next.arrived)
		l.await(next.args)
	}
	now, requests := l.request.Now, l.session.link.requests
	if l.stamped < len(l.held) {
		now = l.host.Now()
	}
	if l.answer(now, true); l.session.link.requests < requests {
		l.session.task.Post()
	}
}

// answer gives the answers whose gates are open. A gate that was found shut wakes the lane, and is left alone until then.
func (l *lane) answer(now host.Instant, woken bool) {
	if woken || l.stamped == l.head {
		l.release(now)
	} else {
		l.stamp(now)
	}
	if l.sent > 0 && l.unsent() <= l.sent {
		l.dropSent()
	}
	if len(l.held) == 0 && cap(l.out.Buf) > keptLaneBytes {
		l.out.Buf, l.held = nil, nil
	}
	switch l.charge(); {
	case l.running || len(l.queue) == 0 || l.stalled:
	case l.hasRoom():
		l.task.Post()
	case !l.session.takesAnswers():
		l.stalled, l.session.link.stalled = true, append(l.session.link.stalled, l)
	}
}

func (l *lane) charge() {
	bytes := l.unsent() + l.requestBytes + l.opBytes
	l.session.link.bytes, l.charged = l.session.link.bytes+bytes-l.charged, bytes
}

func (l *lane) settle(h *heldReply, now host.Instant) bool {
	var v partition.Verdict
	if !h.free {
		v = h.Poll(l.task, now)
	}
	switch {
	case v.Outcome == partition.Go:
		l.session.give(once.Answer{Tag: h.tag, Status: h.status, Bytes: l.out.Buf[h.start:h.end]})
	case l.waits(h, v, now):
		return false
	case h.Wrote() && v.Outcome != partition.Lost:
		l.session.refuseTagged(h.tag, errInDoubt)
	default:
		l.session.refuseTagged(h.tag, l.refusalFor(v).wording(l.firstSlot))
	}
	l.sent = h.end
	l.session.link.requests--
	return true
}

// turnAway parks or refuses the request, and reports whether it is done with.
func (l *lane) turnAway(v partition.Verdict) (done bool) {
	if v.Outcome == partition.Wait && l.park(v.Until, partition.Deadline) {
		return false
	}
	l.refuseTag(l.refusalFor(v).wording(l.firstSlot))
	return true
}

// perform is the first step of a request.
func (l *lane) perform(args [][]byte) (done bool) {
	switch verb := l.header.Verb; {
	case verb == once.Unwatch:
		for _, arg := range args {
			name, _ := once.Number(arg)
			l.unwatch(name)
		}
		return true
	case l.shut.Load():
		return l.turnAway(partition.Verdict{Outcome: partition.Down})
	case verb == once.Open:
		return l.open()
	case verb == once.Watch:
		return l.watch(args)
	}
	j := job{slot: -1, access: l.client.Access, tagged: true}
	switch j.failure = l.assemble(&j, args); {
	case l.header.Verb == once.Write:
		l.number(&j)
	case j.failure != "":
		l.out.Error(j.failure)
		return true
	case len(j.steps) == 1 && j.steps[0].spec.Scope == command.Sweep:
		return l.sweep(j.steps[0])
	}
	return l.retry(&j)
}

func (l *lane) retry(j *job) (done bool) {
	v := l.attempt(j, l.copy)
	return v.Outcome == partition.Go || l.turnAway(v)
}

// assemble makes a job of a request's commands, or returns the error that is their reply.
func (l *lane) assemble(j *job, args [][]byte) (failure string) {
	l.steps = l.steps[:0]
	for len(args) > 0 {
		var words [][]byte
		words, args, _ = once.CutCommand(args)
		if j.exec && len(args) == 0 {
			if failure != "" {
				return failure
			}
			if !command.Is(words[0], "exec") {
				return command.ErrTextSyntax
			}
			failure = l.addWatches(j, words[1:])
			break
		}
		if len(args) > 0 && !j.exec {
			if j.exec = true; len(words) > 1 || !command.Is(words[0], "multi") {
				return command.ErrTextSyntax
			}
			continue
		}
		if why := l.addStep(j, words); why != "" && !j.exec || why == command.ErrTextCrossSlot || why == errElsewhere {
			failure = cmp.Or(failure, why)
		} else if why != "" {
			failure = command.ErrTextExecAbort
		}
	}
	if j.steps = l.steps; j.slot < 0 && (len(j.steps) != 1 || j.steps[0].spec.Scope != command.Sweep) {
		j.slot = l.firstSlot
	}
	return failure
}

func (l *lane) addStep(j *job, args [][]byte) (why string) {
	spec, why := command.Lookup(args)
	if spec == nil {
		return why
	}
	st := step{spec: spec, args: args}
	switch why = l.client.Readmit(spec); {
	case why != "":
	case spec.Write && l.header.Verb == once.Read:
		why = errReadOnly
	case spec.Scope == command.Keyed || spec.Scope == command.Script:
		if j.slot, why = l.slotOf(spec, args, j.slot); j.exec && why != command.ErrTextCrossSlot && why != errElsewhere {
			st.badKeys, why = why, ""
		}
	case spec.Scope == command.Sweep && !j.exec && spec.Write == (l.header.Verb == once.Write):
	case spec.Scope == command.Local && !spec.NoScript && spec.Name != "select":
	case spec.Name == "unwatch" && j.exec:
	default:
		why = errNotTagged
	}
	l.steps = append(l.steps, st)
	return why
}

// slotOf returns the slot of a command's keys, which must be the one so far unless that is -1.
func (l *lane) slotOf(spec *command.Spec, args [][]byte, soFar int) (slot int, why string) {
	switch slot, why = spec.Slot(args); {
	case why != "" || slot < 0:
		return soFar, why
	case soFar >= 0 && slot != soFar:
		return soFar, command.ErrTextCrossSlot
	case l.Keeper().Env.Settings.PartitionOf(slot) != l.copy.ID():
		return soFar, errElsewhere
	}
	return slot, ""
}

func (l *lane) addWatches(j *job, names [][]byte) (why string) {
	for _, arg := range names {
		name, ok := once.Number(arg)
		switch w, known := l.watches[name]; {
		case !ok:
			return command.ErrTextNotInteger
		case !known:
			j.watches = append(j.watches, partition.Watch{}) // which counts as changed
		case j.slot >= 0 && j.slot != w.slot:
			return command.ErrTextCrossSlot
		case len(j.watches) > once.MaxWatches:
			return command.ErrTextSyntax // it repeats names
		default:
			j.slot, j.watches = w.slot, append(j.watches, w.keys...)
		}
	}
	return ""
}

func (l *lane) sweep(st step) (done bool) {
	l.call.Args = st.args
	if w := l.newSweep(st.spec, int(l.copy.ID())); w != nil {
		l.continueWith(func() bool {
			if !w.resume() {
				return false
			}
			if w.failure.Outcome == partition.Go {
				w.answer()
			} else {
				l.refuseTag(l.refusalFor(w.failure).wording(l.firstSlot))
			}
			return true
		})
	}
	return true
}
