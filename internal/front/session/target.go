package session

import (
	"cmp"
	"fmt"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Target returns the copy of the partition that a command names, or else parks or refuses the command.
//
// The command's deadline runs from when its pipeline came. Otherwise the waits for several partitions would add up,
// past the 5 s that promise P5 allows.
func (s *session) Target(p uint64, w *exec.Words) (c *partition.Copy, slot int, done bool) {
	s.Op.Since, s.Op.Targeted = s.PipelineCame(), true
	k := s.Env.Keeper()
	switch {
	case w.More():
		w.Fail(command.ErrTextSyntax)
	case k == nil && w.Why == "":
		return nil, 0, s.AwaitMap()
	case k != nil && p >= uint64(k.Copies.Partitions()):
		w.Fail(fmt.Sprintf("ERR there is no partition %d: they run from 0 to %d", p, k.Copies.Partitions()-1))
	case k != nil:
		s.CheckDatabase(w, k.Env.Settings.DatabaseOf(record.PartitionID(p)))
	}
	if w.Why != "" {
		s.Out.Error(w.Why)
		return nil, 0, true
	}
	slot, _ = k.Env.Settings.SlotsOf(record.PartitionID(p))
	v := partition.Verdict{Outcome: partition.Down}
	if !s.Env.Shut.Load() {
		c, v = s.Locate(k, record.PartitionID(p))
	}
	return c, slot, c == nil && s.TurnAway(v, record.PartitionID(p), slot)
}

// TurnAway parks or refuses such a command if the verdict does not let it run, and reports whether it is done with.
func (s *session) TurnAway(v partition.Verdict, p record.PartitionID, slot int) (done bool) {
	v = s.AwaitDatabase(p, v)
	if v.Outcome == partition.Wait && s.Park(v.Until, partition.Deadline) {
		return false
	}
	s.Refuse(&s.Out, s.Env.RefusalFor(v), slot)
	return true
}

// AwaitMap does the same on a node that is not serving yet.
func (s *session) AwaitMap() (done bool) {
	if s.Env.Self() != 0 && s.parkBriefly() {
		return false
	}
	s.decline(&s.Out, errNoMap)
	return true
}

const leastHold = 500 * time.Millisecond

// HoldInTime holds a reply until the deadline that target gave its command. If that is near or past, the reply gets a
// grace of up to leastHold instead, so that a command which ran at the last moment can still be saved.
func (s *session) HoldInTime(g *partition.Gate, start int) *exec.HeldReply {
	h := s.Hold(g, start, g.Wrote())
	h.Since = max(s.Op.Since, min(s.Request.Now.Add(leastHold), s.graceEnds).Add(-partition.Deadline))
	return h
}

// renewGrace sets when that grace ends, for all the requests that have just been read. They share one, since CLOSE and
// READ wait for the replies before them, and a grace for each would add up. Once it has run out, the rest of the
// pipeline gets none.
func (s *session) renewGrace(now host.Instant) {
	if s.heard && (s.graceEnds == 0 || now < s.graceEnds) {
		s.graceEnds = max(cmp.Or(s.backlogSince, now).Add(partition.Deadline), now).Add(leastHold)
	}
}

// CheckDatabase refuses a stream command on a partition whose database the user may not use.
// CHANGES.MEMBERS only borrows partition 0, whichever databases its consumer follows.
func (s *session) CheckDatabase(w *exec.Words, database int) {
	if !s.Client.Limits.AllowsDatabase(database) && !command.Is(s.Call.Args[0], "changes.members") {
		w.Fail(s.Client.NoDatabase(database))
	}
}

// Refuse words such a command's refusal.
func (s *session) Refuse(out *resp.Writer, r exec.Refusal, slot int) { s.decline(out, r.Wording(slot)) }
