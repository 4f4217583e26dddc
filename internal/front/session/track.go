package session

import (
	"cmp"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

const (
	// maxTrackReplyBytes is how far a track runs ahead of a reply that is held.
	maxTrackReplyBytes = 1 << 20
	// keptTrackBytes is the buffer that an idle track keeps.
	keptTrackBytes = 8 << 10
	// A slow job is handed back once the next request has waited for holdUpTime, unless there is much to send again.
	holdUpTime, maxHandedBackBytes = 200 * time.Millisecond, 2 << 20

	errInDoubt   = "TRYAGAIN The write may or may not have been saved"
	errElsewhere = "ERR the keys are not in the partition that the request names"
	errNotTagged = "ERR the command cannot run in a tagged request"
	errReadOnly  = "ERR ONCE.READ cannot run a command that may write"
)

// track runs one link's requests on one partition, in order.
//
// Unlike a session it repeats no refusal: the client sends its whole queue again after one, and numbers keep writes in order.
type track struct {
	executor
	session   *session
	copy      *partition.Copy
	firstSlot int

	// header is that of the operation, if one is running.
	header   once.Header
	numbered partition.Numbered
	unlogged bool // it is a Peek that has left its number unused
	running  bool
	steps    []step // room for its job's
	queue    []taggedRequest
	// handedBack counts the requests that were queued behind a job that has been handed back, and go with it.
	handedBack int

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

func newTrack(s *session, c *partition.Copy, firstSlot int) *track {
	tr := &track{session: s, copy: c, firstSlot: firstSlot}
	tr.init(s.Server, s.worker, tr, s.link.client)
	return tr
}

func argBytes(args [][]byte) (n int) {
	for _, arg := range args {
		n += len(arg) + 24
	}
	return n
}

// submit runs a request at once if it can. Its arguments are copied only if it has to wait.
func (tr *track) submit(h *once.Header, args [][]byte) {
	s := tr.session
	if s.link.requests++; tr.running || len(tr.queue) > 0 || !tr.hasRoom() {
		tr.queue, tr.requestBytes = append(tr.queue, taggedRequest{*h, ownArgs(args), s.request.Now}), tr.requestBytes+argBytes(args)
		if tr.awaitsThread && len(tr.queue) == 1 {
			tr.task.RunBy(s.request.Now.Add(holdUpTime))
		}
	} else {
		tr.request.Now, tr.request.NowMs = s.request.Now, s.request.NowMs
		if tr.begin(h, s.request.Now); tr.perform(args) {
			tr.proceed()
		} else {
			tr.await(ownArgs(args))
		}
	}
	tr.charge()
}

func (tr *track) hasRoom() bool { return tr.unsent() < maxTrackReplyBytes && tr.session.takesAnswers() }

func (tr *track) begin(h *once.Header, arrived host.Instant) {
	tr.header, tr.status, tr.running, tr.unlogged = *h, once.Done, true, false
	tr.op.since, tr.out.Proto = arrived, h.Proto // so the waits of a queue do not add up
	tr.client = tr.session.link.clientIn(partmap.DatabaseOfSlot(tr.firstSlot))
	tr.call.Client = tr.client
}

func (tr *track) await(args [][]byte) {
	tr.opBytes = argBytes(args)
	tr.continueWith(func() bool { return tr.perform(args) })
}

// proceed takes the running operation as far as it goes, and queues its answer if it ends.
func (tr *track) proceed() (ended bool) {
	if !tr.resume() {
		return false
	}
	start := tr.sent
	if n := len(tr.held); n > tr.head {
		start = tr.held[n-1].end
	}
	if n := len(tr.held); n == tr.head || tr.held[n-1].tagged {
		tr.hold(&partition.Gate{}, start, false).free = true
	}
	if tr.unlogged && tr.status == once.Done {
		tr.status = once.Unlogged
	}
	h := &tr.held[len(tr.held)-1]
	h.tagged, h.tag, h.status = true, tr.header.Tag, tr.status
	tr.running, tr.opBytes = false, 0
	tr.countCalls()
	clear(tr.steps)
	return true
}

func (tr *track) run() {
	if tr.closed {
		tr.dropWork()
		return
	}
	tr.setTime(tr.host.Now())
	for n := 0; (!tr.running || tr.proceed()) && len(tr.queue) > 0 && tr.hasRoom() && n < turnCommands; n++ {
		next := tr.queue[0]
		tr.queue[0], tr.queue, tr.requestBytes = taggedRequest{}, tr.queue[1:], tr.requestBytes-argBytes(next.args)
		tr.begin(&next.Header, next.arrived)
		tr.await(next.args)
	}
	tr.worker.tally.Publish()
	now, requests := tr.request.Now, tr.session.link.requests
	if tr.stamped < len(tr.held) {
		now = tr.host.Now()
	}
	if tr.answer(now, true); tr.session.link.requests < requests {
		tr.session.task.Post()
	}
}

// answer gives the answers whose gates are open. A gate that was found shut wakes the track, and is left alone until then.
func (tr *track) answer(now host.Instant, woken bool) {
	if woken || tr.stamped == tr.head {
		tr.release(now)
	} else {
		tr.stamp(now)
	}
	if tr.sent > 0 && tr.unsent() <= tr.sent {
		tr.dropSent()
	}
	if len(tr.held) == 0 && cap(tr.out.Buf) > keptTrackBytes {
		tr.out.Buf, tr.held = nil, nil
	}
	tr.endWork()
	switch tr.charge(); {
	case tr.running || len(tr.queue) == 0 || tr.stalled:
	case tr.hasRoom():
		tr.task.Post()
	case !tr.session.takesAnswers():
		tr.stalled, tr.session.link.stalled = true, append(tr.session.link.stalled, tr)
	}
}

func (tr *track) charge() {
	bytes := tr.unsent() + tr.requestBytes + tr.opBytes
	tr.session.link.bytes, tr.charged = tr.session.link.bytes+bytes-tr.charged, bytes
}

func (tr *track) settle(h *heldReply, now host.Instant) bool {
	var v partition.Verdict
	if !h.free {
		v = h.Poll(tr.task, now)
	}
	switch {
	case v.Outcome == partition.Go:
		tr.session.give(once.Answer{Tag: h.tag, Status: h.status, Bytes: tr.out.Buf[h.start:h.end]})
	case tr.waits(h, v, now):
		return false
	case h.Wrote() && v.Outcome != partition.Lost:
		tr.session.refuseTagged(h.tag, errInDoubt)
	default:
		tr.session.refuseTagged(h.tag, tr.refusalFor(v).wording(tr.firstSlot))
	}
	tr.sent = h.end
	tr.session.link.requests--
	return true
}

// turnAway parks or refuses the request, and reports whether it is done with.
func (tr *track) turnAway(v partition.Verdict) (done bool) {
	if v.DiskFull { // at once, so that the client can send other requests ahead
		tr.refuseTag(once.DiskFull)
		return true
	}
	if v.Outcome == partition.Wait && tr.holdsOthersUp() {
		tr.handedBack = len(tr.queue)
		tr.refuseTag(once.Busy)
		return true
	}
	if v = tr.awaitDatabase(tr.copy.ID(), v); v.Outcome == partition.Wait && tr.park(v.Until, partition.Deadline) {
		return false
	}
	tr.refuseTag(tr.refusalFor(v).wording(tr.firstSlot))
	return true
}

// holdsOthersUp reports whether a job that waits for a thread should be handed back, so that its client can send others
// first. The track keeps its place in line for the thread.
func (tr *track) holdsOthersUp() bool {
	if !tr.awaitsThread || !tr.op.slow || len(tr.queue) == 0 || tr.opBytes+tr.requestBytes > maxHandedBackBytes {
		return false
	}
	if tr.client.Labels().Name != "gateway" { // any other client would only send the same again
		return false
	}
	due := tr.queue[0].arrived.Add(holdUpTime)
	tr.task.RunBy(due)
	return tr.request.Now >= due
}

// perform is the first step of a request.
func (tr *track) perform(args [][]byte) (done bool) {
	verb, handedBack := tr.header.Verb, tr.handedBack > 0
	if handedBack {
		tr.handedBack--
	}
	switch {
	case verb == once.Unwatch:
		for _, arg := range args {
			name, _ := once.Number(arg)
			tr.unwatch(name)
		}
		return true
	case handedBack && tr.header.Number != 0:
		tr.refuseTag(once.OutOfTurn)
		return true
	case handedBack:
		tr.refuseTag(once.Busy)
		return true
	case tr.shut.Load():
		return tr.turnAway(partition.Verdict{Outcome: partition.Down})
	case verb == once.Open:
		return tr.open()
	case verb == once.Watch:
		return tr.watch(args)
	case verb == once.Wait:
		return tr.wait(args)
	}
	j := job{slot: -1, access: tr.client.Access, tagged: true}
	switch j.failure = tr.assemble(&j, args); {
	case verb == once.Write && j.failure == "" && len(j.steps) == 1 && j.steps[0].spec.Name == "flushall" && tr.copy.ID() == 0 && !tr.op.mapChecked:
		return tr.checkMapFirst(args)
	case len(j.steps) == 1 && tr.awaitsListeners(j.steps[0].spec):
		return false
	case verb == once.Write || verb == once.Peek || verb == once.Post:
		tr.number(&j)
	case j.failure != "":
		tr.out.Error(j.failure)
		return true
	case len(j.steps) == 1 && j.steps[0].spec.Scope == command.Sweep:
		return tr.sweep(j.steps[0])
	}
	return tr.retry(&j)
}

func (tr *track) retry(j *job) (done bool) {
	v := tr.attempt(j, tr.copy)
	return v.Outcome == partition.Go || tr.turnAway(v)
}

// assemble makes a job of a request's commands, or returns the error that is their reply.
func (tr *track) assemble(j *job, args [][]byte) (failure string) {
	tr.steps = tr.steps[:0]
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
			failure = tr.addWatches(j, words[1:])
			break
		}
		if len(args) > 0 && !j.exec {
			if j.exec = true; len(words) > 1 || !command.Is(words[0], "multi") {
				return command.ErrTextSyntax
			}
			continue
		}
		if why := tr.addStep(j, words); why != "" && !j.exec || why == command.ErrTextCrossSlot || why == errElsewhere {
			failure = cmp.Or(failure, why)
		} else if why != "" {
			failure = command.ErrTextExecAbort
		}
	}
	if j.steps = tr.steps; j.slot < 0 && (len(j.steps) != 1 || j.steps[0].spec.Scope != command.Sweep) {
		j.slot = tr.firstSlot
	}
	return failure
}

func (tr *track) addStep(j *job, args [][]byte) (why string) {
	spec, why := tr.client.Lookup(args)
	if spec == nil {
		return why
	}
	st := step{spec: spec, args: args}
	switch why = tr.admit(spec, args); {
	case why != "":
	case tr.header.Verb == once.Post:
		if !spec.Publishes() || j.exec {
			why = errNotTagged
		}
	case spec.Write && tr.header.Verb != once.Write:
		why = errReadOnly
	case spec.Scope == command.Keyed || spec.Scope == command.Script:
		if j.slot, why = tr.slotOf(spec, args, j.slot); j.exec && why != command.ErrTextCrossSlot && why != errElsewhere {
			st.badKeys, why = why, ""
		}
	case spec.Scope == command.Sweep && !j.exec && tr.header.Verb != once.Peek && spec.Write == (tr.header.Verb == once.Write):
	case spec.Scope == command.Local && !spec.NoScript && !tr.client.Leaves(args):
	case spec.Name == "unwatch" && j.exec, spec.Waits() && !j.exec:
	default:
		why = errNotTagged
	}
	tr.steps = append(tr.steps, st)
	return why
}

// slotOf returns the slot of a command's keys, which must be the one so far unless that is -1.
func (tr *track) slotOf(spec *command.Spec, args [][]byte, soFar int) (slot int, why string) {
	switch slot, why = spec.Slot(tr.client.Database(), args); {
	case why != "" || slot < 0:
		return soFar, why
	case soFar >= 0 && !partmap.Together(slot, soFar):
		return soFar, command.ErrTextCrossSlot
	case tr.Keeper().Env.Settings.PartitionOf(slot) != tr.copy.ID():
		return soFar, errElsewhere
	}
	return slot, ""
}

func (tr *track) addWatches(j *job, names [][]byte) (why string) {
	for _, arg := range names {
		name, ok := once.Number(arg)
		switch w, known := tr.watches[name]; {
		case !ok:
			return command.ErrTextNotInteger
		case !known || w.waiter != nil:
			j.watches = append(j.watches, partition.Watch{}) // which counts as changed
		case j.slot >= 0 && !partmap.Together(j.slot, w.slot):
			return command.ErrTextCrossSlot
		case len(j.watches) > once.MaxWatches:
			return command.ErrTextSyntax // it repeats names
		default:
			j.slot, j.watches = w.slot, append(j.watches, w.keys...)
		}
	}
	return ""
}

func (tr *track) sweep(st step) (done bool) {
	tr.call.Args = st.args
	if w := tr.newSweep(st.spec, int(tr.copy.ID())); w != nil {
		tr.continueWith(func() bool {
			if !w.resume() {
				return false
			}
			if w.failure.Outcome == partition.Go {
				w.answer()
			} else {
				tr.refuseTag(tr.refusalFor(w.failure).wording(tr.firstSlot))
			}
			return true
		})
	}
	return true
}
