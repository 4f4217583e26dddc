package session

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// What becomes of a command that cannot run here.
//
// Cluster clients answer MOVED, TRYAGAIN and CLUSTERDOWN by sending again, each in its own way. Some send a whole
// pipeline, with the writes that have run. Some send each command by way of a random node, and so out of order. Some
// leave a watch behind. A node cannot tell them apart, so all get the same answers:
//
//   - MOVED, if another node is the active and that can do no harm.
//   - The command's own reply, if it could. The node forwards the command (forward.go).
//   - UNAVAILABLE or UNKNOWN, as from a gateway, if no node will run it. No client repeats a write after those.
//
// What harm it could do depends on the rest of the pipeline, so a redirect waits until that has come (pipeline.go).
//
// A client keeps its order on a partition only if the commands that it sends again are its last ones there. So a
// redirect is repeated, whatever the map does meanwhile, until it has been sent and no input is left. Sweeps and
// messages must not pass a redirected command either.
//
// The commands of streams and backups keep TRYAGAIN and CLUSTERDOWN (target.go). No stock client sends those.

const (
	errNoMap   = "CLUSTERDOWN This node is not serving yet"
	errBehind  = "UNAVAILABLE An earlier command on this connection was redirected, so this one was not applied"
	errUnknown = "UNKNOWN The write may or may not have been saved"
)

const (
	// lookAgainTime is how often a command that is waiting out an outage is tried.
	lookAgainTime = 10 * time.Millisecond
	// lateTime is how late more may come for a redirect's slot. It is longer than TCP takes to resend a lost packet.
	lateTime = 500 * time.Millisecond
	// gapTime is how late any part of a pipeline may come. That covers a client that writes each command by itself. Each
	// redirect waits for so long (journal/forwarding.md).
	gapTime = 20 * time.Millisecond
	// wholeNode stands for a partition, on a node that has no map.
	wholeNode = math.MaxUint16
)

// refusals is what a session remembers of the commands that did not run here.
type refusals struct {
	// unseen has the redirects that the client cannot have seen yet. firstSlot is that of the first.
	unseen    map[record.PartitionID]exec.Refusal
	firstSlot int
	// absent has the partitions that have not served the session since they refused it.
	absent map[record.PartitionID]absence
	// failed has the partitions that may still have held replies which will not be given (settle.go).
	failed map[record.PartitionID]failure
}

type absence struct {
	redirect     exec.Refusal
	redirectedAt host.Instant // or 0
	epoch        record.Epoch // the partition's then
	waitedOut    bool         // a command has waited for it in vain, so the next fail at once
}

func (r *refusals) noteAbsence(p record.PartitionID, a absence) {
	if r.absent == nil {
		r.absent = map[record.PartitionID]absence{}
	}
	r.absent[p] = a
}

// divert decides on a command that a verdict does not let run. committed says that it is the EXEC of commands that were
// queued here, which rueidis would send again without them.
func (s *session) divert(v partition.Verdict, p record.PartitionID, slot int, committed bool) (course, string) {
	v = s.AwaitDatabase(p, v)
	if v.Outcome == partition.Wait && s.Park(v.Until, partition.Deadline) {
		return parked, ""
	}
	r := s.Env.RefusalFor(v)
	if r.MovedTo != "" && !r.Adrift {
		s.readRest()
	}
	switch at := s.absent[p].redirectedAt; {
	case r.MovedTo == "", r.Adrift && !s.mayNameGuide():
		return s.waitOut(p, r)
	case at != 0 && s.Request.Now.Sub(at) < lateTime && slot == s.firstSlot: // the client has yet to act on that redirect
		if waits := s.awaitsReturn(p); waits {
			return parked, ""
		}
	case r.Adrift && s.redirectLosesData():
		return refused, s.unavailable(r.Unavailable(), nil)
	case r.Adrift: // the client must leave, since this node can forward nothing
	case s.outstayed() && !s.multi.Watching() && !committed:
	case committed || s.redirectDoesHarm():
		s.seekPause()
		return elsewhere, ""
	case s.mustConfirmMap(p):
		s.confirmMap()
		return parked, ""
	default:
		if c := s.awaitRest(); c != refused {
			return c, ""
		}
	}
	return refused, s.redirect(p, r, slot)
}

// awaitsReturn parks a repeated redirect if the partition has changed since the last, and reports whether it has. Another
// node may have just sent the client here. If it were back there within gapTime, each would repeat its redirect once
// more, and redis-rb follows only three.
func (s *session) awaitsReturn(p record.PartitionID) bool {
	switch until := s.PipelineCame().Add(gapTime + tickTime); {
	case s.Env.Map().Entries[p].Epoch == s.absent[p].epoch:
		return false
	case s.mustConfirmMap(p):
		s.confirmMap()
	case s.Request.Now < until:
		s.Task.RunBy(until)
	default:
		return false
	}
	return true
}

func (s *session) mustConfirmMap(p record.PartitionID) bool {
	return !s.Op.MapChecked && s.Env.Map().Entries[p].Names(s.Env.Self())
}

// mayNameGuide reports whether a node that is adrift sends commands on. ioredis loses their order by way of a node
// without slots. A node that has hung is as good as dead, so its clients must leave whatever that costs.
func (s *session) mayNameGuide() bool {
	return s.Env.Shut.Load() || s.Env.Map().HasSlots(s.Env.Guide())
}

// confirmMap has a replica catch up with the map before it redirects. Its client may have been sent by the old active,
// and would otherwise have the start of a pipeline sent back there while the rest ran here.
func (s *session) confirmMap() {
	const patience = 100 * time.Millisecond
	s.Op.MapChecked = true
	s.Offload(s.Host.Go, func(*resp.Writer) func() {
		checked := s.Host.NewSignal()
		s.Host.Go(func() {
			s.srv.sweeps.CatchUpWithMap()
			checked.Notify()
		})
		checked.Wait(patience)
		return nil
	})
}

// redirectLosesData reports whether a redirect could make the client repeat a write, or leave a watch behind.
func (s *session) redirectLosesData() bool {
	return s.pipeline.writes > 0 || slices.ContainsFunc(s.multi.Watches(), func(w *watch) bool { return !w.Ended })
}

// redirectDoesHarm also counts splitting a pipeline, and having the client drop a connection on which it subscribes.
func (s *session) redirectDoesHarm() bool {
	return s.redirectLosesData() || s.pipeline.jobs > 0 || s.Client.Subscribed && !s.srv.leaving.Load() || s.foresee(glanceBytes) == mayActHere
}

// redirect returns the error for a command, and has those behind it on its partition get the same.
func (s *session) redirect(p record.PartitionID, r exec.Refusal, slot int) string {
	if s.unseen == nil {
		s.unseen, s.firstSlot = map[record.PartitionID]exec.Refusal{}, slot
	}
	if _, stands := s.unseen[p]; !stands {
		s.detour = detour{}
		s.unseen[p], s.RefusedEnd = r, len(s.Out.Buf)+1
		s.noteAbsence(p, absence{redirect: r, redirectedAt: s.Request.Now, epoch: s.Env.Map().Entries[p].Epoch})
	}
	return s.unseen[p].Wording(slot)
}

// followsRedirect reports whether the present command came within gapTime of a redirect.
func (s *session) followsRedirect(a absence) bool {
	if a.redirectedAt == 0 || s.PipelineCame().Sub(a.redirectedAt) >= lateTime {
		return false
	}
	came := min(s.PipelineCame(), s.Request.Now.Add(-s.Socket.Silence())) // it may be the node that is late
	return came < a.redirectedAt.Add(gapTime)
}

// redirectAgain is for such a command. It waits that time out, which lets the client send the other again first. If the
// partition has moved since, the redirect is repeated once, so that a client which is sent back here is served.
func (s *session) redirectAgain(p record.PartitionID, slot int) (course, string) {
	a, m := s.absent[p], s.Env.Map()
	active := m.Node(m.Entries[p].Active.Node)
	switch stands, until := active != nil && active.Addr == a.redirect.MovedTo, a.redirectedAt.Add(gapTime); {
	case stands && slot == s.firstSlot:
		return refused, s.redirect(p, a.redirect, slot)
	case s.Request.Now < until:
		s.Task.RunBy(until)
		return parked, ""
	case stands:
		return ran, ""
	}
	why := s.redirect(p, a.redirect, slot)
	delete(s.absent, p)
	return refused, why
}

// forgetSeenRedirects is called when no input is left.
func (s *session) forgetSeenRedirects() {
	if s.Sent >= s.RefusedEnd && !s.multi.Open() { // or else its EXEC is on its way
		s.unseen = nil
	}
}

// waitOut parks or refuses a command whose partition has no active. A pipeline's commands share one wait, and the
// replies behind them wait too, so a connection has only one for each outage.
func (s *session) waitOut(p record.PartitionID, r exec.Refusal) (course, string) {
	a := s.absent[p]
	if !a.waitedOut && s.Env.Self() != 0 && s.parkBriefly() {
		return parked, ""
	}
	a.waitedOut = true
	s.noteAbsence(p, a)
	return refused, s.unavailable(r.Unavailable(), nil)
}

// parkBriefly has the operation tried again soon, and reports whether its pipeline may wait any longer.
func (s *session) parkBriefly() bool {
	s.Op.Since = min(cmp.Or(s.Op.Since, host.Never), s.PipelineCame())
	return s.Park(s.Request.Now.Add(lookAgainTime), partition.ParkTime)
}

// unavailable is given each such error. No client sends a pipeline again that has met one, so the rest may be redirected.
// Otherwise a busy client would never leave a node that cannot reach the others. h is its command's held reply, if any.
func (s *session) unavailable(text string, h *exec.HeldReply) string {
	s.pipeline = pipeline{uncounted: true}
	if s.isLast(h) && strings.HasPrefix(text, command.Unavailable) {
		return command.LoneOutage + text
	}
	return text
}

// isLast reports whether no request has come behind that of a held reply, or for nil behind the present one.
func (s *session) isLast(h *exec.HeldReply) bool {
	underWay := s.Busy || s.Op.Step != nil || s.Call.Args != nil
	if h != nil && (h.End < len(s.Out.Buf) || underWay) || s.HasInput() {
		return false
	}
	s.readRest()
	return s.Socket.Buffered() == 0
}

// decline writes the error for a command that was not applied.
func (s *session) decline(out *resp.Writer, text string) {
	s.worker.Refusals.Add(1)
	s.Failed = true
	out.Error(text)
}

// noHome stands for the home of a script's or transaction's messages, which is not known.
const noHome = -1

// barMessages returns the error for a command without keys that may publish, if it is behind a redirect. Any node can
// publish, so it goes on with the commands before it, provided that those all go to one node.
func (s *session) barMessages(home int) (why string) {
	if len(s.unseen) == 0 {
		return ""
	}
	partitionOf, slot := s.Env.Keeper().Env.Settings.PartitionOf, s.firstSlot
	first := s.unseen[partitionOf(slot)]
	for p, r := range s.unseen {
		if r.MovedTo != first.MovedTo {
			return errBehind
		}
		if home != noHome && p == partitionOf(home) {
			slot = home
		}
	}
	return first.Wording(slot)
}

// refuseMessages refuses such a command if it is barred, and reports whether it was.
func (s *session) refuseMessages(home int) bool {
	why := s.barMessages(home)
	if why != "" {
		s.decline(&s.Out, why)
	}
	return why != ""
}

// awaitServing parks or refuses a command without keys on a node that has no map, and reports whether it is done with.
func (s *session) awaitServing() (done bool) {
	course, why := s.waitOut(wholeNode, exec.Refusal{Text: errNoMap})
	if course == refused {
		s.decline(&s.Out, why)
	}
	return course == refused
}
