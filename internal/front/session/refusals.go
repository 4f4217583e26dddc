package session

import (
	"cmp"
	"fmt"
	"strings"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Errors that clients retry mean "certainly not applied". Any doubt is errUnknown.
const (
	errDown      = "CLUSTERDOWN The partition has no active at the moment"
	errNoMap     = "CLUSTERDOWN This node is not serving yet"
	errAdrift    = "CLUSTERDOWN This node is cut off from the others, so its map may be old"
	errChanging  = "TRYAGAIN One of this node's partitions is changing roles"
	errBusy      = "TRYAGAIN The partition is too busy; nothing was applied"
	errBehind    = "TRYAGAIN An earlier command on this connection was refused, so this one was not applied"
	errLost      = "TRYAGAIN The active failed before the write was saved; nothing was applied"
	errUnknown   = "UNKNOWN The write may or may not have been saved"
	errOvertaken = "UNKNOWN The command was not applied, but a later write on this connection may have been"
)

// How a pipeline keeps its order when commands are refused.
//
// A client sends refused commands again by itself, and the error decides to which node and when. So a pipeline keeps
// its order on a partition only if its refused commands are its last ones there, and all get the same error. The first
// refusal is therefore kept and repeated, whatever the map does meanwhile, until it has been sent and no input is left.
// A sweep counts as a command on each partition that it covers, and its refusal is repeated on every partition.
//
// go-redis needs more. It follows MOVED command by command, but answers TRYAGAIN or CLUSTERDOWN by sending a whole
// pipeline again, which would repeat any write that had run. So after one of those errors, writes are refused on every
// partition. Even that leaves a gap: the rest of a pipeline may come much later, and look like a new one. But go-redis
// decides by a pipeline's first reply alone, and follows ASK command by command. So it is given an ASK that names this
// node. What it then sends begins with ASKING, which never fails, so the commands behind that can be given the real
// error.
//
// A held reply can fail after later commands have run, so judgeHeld first learns what became of those. If none had an
// effect, they are all refused, even reads that could be answered. If a later write was saved, that proves the earlier
// reads of its epoch right. Any other command that fails ahead of a write which is or may be saved gets errOvertaken,
// which no client sends again. The same goes for one that would get TRYAGAIN or CLUSTERDOWN, if a write has run behind
// it on another partition.

// refusals is what a session repeats to the commands that were sent before the client could have seen it.
type refusals struct {
	refused map[record.PartitionID]refusal
	// refusedAll is for the other partitions, after a sweep was refused or the node had no map.
	refusedAll    string
	refusesWrites bool
	burstBytes    int // of the requests since the input last ran dry
	// keyedFirst says that a command with keys came when no reply was owed, and so may have begun a pipeline.
	keyedFirst bool
}

// endBurst forgets the refusals once they have been sent. Call it when no input is left.
func (s *session) endBurst(now host.Instant) {
	// A client writes a long pipeline a buffer at a time, so if the input stops at the end of a buffer, more may
	// follow.
	const bufferBytes = 4 << 10
	if s.burstBytes%bufferBytes != 0 {
		s.burstBytes = 0
	}
	if s.refused == nil && !s.refusesWrites || s.sent < s.refusedEnd {
		return
	}
	if quiet := s.heardAt.Add(quietTime); s.burstBytes != 0 && now < quiet {
		s.task.RunBy(quiet)
		return
	}
	s.refusals = refusals{keyedFirst: s.keyedFirst}
}

// refusal is the error for a command that was certainly not applied.
type refusal struct {
	movedTo string // an address
	text    string // if there is none, or for a sweep, which cannot be redirected
}

func (srv *Server) refusalFor(v partition.Verdict) refusal {
	if v.Active != 0 {
		if n := srv.Map().Node(v.Active); n != nil && !n.Down {
			return refusal{movedTo: n.Addr, text: errChanging}
		}
	}
	switch v.Outcome {
	case partition.Lost:
		return refusal{text: errLost}
	case partition.Wait:
		return refusal{text: errBusy}
	}
	if n := srv.Guide(); n != nil {
		return refusal{movedTo: n.Addr, text: errAdrift}
	}
	return refusal{text: errDown}
}

// wording is the refusal's text, for a command on a slot.
func (r refusal) wording(slot int) string {
	if r.movedTo != "" {
		return fmt.Sprintf("MOVED %d %s", partmap.HashSlot(slot), command.Endpoint(r.movedTo))
	}
	return r.text
}

func (s *session) refuse(out *resp.Writer, r refusal, slot int) {
	s.worker.refusals.Add(1)
	if r.movedTo == "" && s.keyedFirst && strings.HasPrefix(s.client.Labels().LibName, "go-redis") {
		r.text = fmt.Sprintf("ASK %d %s", partmap.HashSlot(slot), command.Endpoint(s.cfg.Addr))
	}
	out.Error(r.wording(slot))
}

// bar returns the refusal that a command on a partition gets, whatever its copy would say.
func (s *session) bar(p record.PartitionID) (r refusal, barred bool) {
	if s.refused != nil {
		if r, barred = s.refused[p]; barred {
			return r, true
		}
	}
	switch {
	case s.refusedAll != "":
		return refusal{text: s.refusedAll}, true
	case s.shut.Load():
		return s.refusalFor(partition.Verdict{Outcome: partition.Down}), true
	}
	return r, false
}

// startRefusing lets no more commands run on a partition. A refusal that it already has stands.
func (s *session) startRefusing(p record.PartitionID, r refusal) (started bool) {
	if _, stands := s.refused[p]; stands {
		return false
	}
	if s.refused == nil {
		s.refused = map[record.PartitionID]refusal{}
	}
	s.refused[p], s.refusesWrites = r, s.refusesWrites || r.movedTo == ""
	return true
}

// refuseFrom refuses a command, and those behind it on its partition.
func (s *session) refuseFrom(p record.PartitionID, r refusal, slot int) {
	started := s.startRefusing(p, r)
	if s.refuse(&s.out, s.refused[p], slot); started {
		s.refusedEnd = len(s.out.Buf)
	}
}

// refuseAll refuses a command, and those behind it on every partition.
func (s *session) refuseAll(text string) {
	s.refuse(&s.out, refusal{text: text}, 0)
	s.refusedAll, s.refusesWrites, s.refusedEnd = cmp.Or(s.refusedAll, text), true, len(s.out.Buf)
}

// turnAway parks or refuses a command that the verdict does not let run, and reports whether it is done with.
func (s *session) turnAway(v partition.Verdict, p record.PartitionID, slot int) (done bool) {
	if v = s.awaitDatabase(p, v); v.Outcome == partition.Wait && s.park(v.Until, partition.Deadline) {
		return false
	}
	s.refuseFrom(p, s.refusalFor(v), slot)
	return true
}

// judgeHeld marks a partition's held replies, of which the first has failed. It reports
// false if it has to wait for the outcome of a later command.
func (s *session) judgeHeld(p record.PartitionID, now host.Instant) (done bool) {
	resendsAll := s.refused[p].movedTo == ""
	if s.busyOn != nil && (s.busyOn.ID() == p || resendsAll) {
		return false
	}
	var saved *partition.Gate
	overtaken := false
	for i := len(s.held) - 1; i >= s.head; i-- {
		h := &s.held[i]
		if h.free || h.Partition() != p {
			overtaken = overtaken || resendsAll && (h.changed() || s.hasMail(h))
			continue
		}
		if h.overtaken = overtaken; saved != nil {
			saved.VouchFor(&h.Gate)
		}
		if i == s.head || !h.changed() {
			continue
		}
		v := h.Poll(s.task, now)
		if s.waits(h, v, now) {
			return false
		}
		if v.Outcome == partition.Go {
			saved = &h.Gate
		}
		overtaken = overtaken || v.Outcome != partition.Lost
	}
	for i := s.head; i < len(s.held) && !overtaken; i++ {
		if h := &s.held[i]; !h.free && h.Partition() == p {
			h.refused = true
		}
	}
	return true
}
