package session

import (
	"slices"

	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// Settle reports whether a reply may be sent, having replaced it if need be.
func (s *session) Settle(h *exec.HeldReply, now host.Instant) bool {
	if h.Forwarded {
		return s.settleForwarded(h, s.relay)
	}
	if h.Refused {
		return s.settleRefused(h)
	}
	var v partition.Verdict
	if !h.Free {
		v = h.Poll(s.Task, now)
	}
	if v.Outcome == partition.Go {
		if s.hasMail(h) && !s.settleMail(h, now) {
			return false
		}
		if h.Wrote() {
			s.wroteTo(h.Copies())
			if h.Write {
				s.owe(h.Popped)
			}
		} else if h.Write && s.Out.Buf[h.Start] == '-' {
			s.pipeline.takeBack(true)
		}
		h.Conclude(true)
		return true
	}
	w := resp.Writer{Proto: s.Out.Proto}
	switch {
	case s.Waits(h, v, now):
		return false
	case h.Changed() && v.Outcome != partition.Lost:
		s.worker.Unknowns.Add(1)
		s.wroteTo(0)
		s.doubtMail(h)
		w.Error(errUnknown)
	case h.Watched:
		s.worker.Refusals.Add(1)
		w.NullArray()
	case h.Targeted:
		s.Refuse(&w, s.Env.RefusalFor(v), h.Slot())
	case h.Overtaken:
		s.decline(&w, s.unavailable(s.Env.RefusalFor(v).Unavailable(), h))
	default:
		return s.judgeHeld(h.Partition(), s.Env.RefusalFor(v), now) && s.Settle(h, now)
	}
	s.Failed = s.Failed || w.Buf[0] == '-'
	s.replace(h, w.Buf)
	return true
}

// replace gives the first held reply other words.
func (s *session) replace(h *exec.HeldReply, reply []byte) {
	h.Conclude(false)
	s.Out.Buf = slices.Replace(s.Out.Buf, h.Start, h.End, reply...)
	if grown := len(reply) - (h.End - h.Start); grown != 0 {
		s.Shift(s.Head+1, grown)
	}
}

// failure is why a partition's held replies are refused, and what is done about them.
type failure struct {
	exec.Refusal
	remedy remedy
}

type remedy uint8

const (
	giveUp remedy = iota
	rerun         // see rerun.go
	sendOn
)

// judgeHeld marks a partition's held replies, of which the first has failed without effect. It reports false if it has
// to wait for the outcome of a later command.
//
// If none of those had an effect, they are all refused, even reads that could be answered, so that they run again in
// order. If a later write was saved, that proves the earlier reads of its epoch right. Any other command ahead of a write
// that is or may be saved is overtaken.
func (s *session) judgeHeld(p record.PartitionID, r exec.Refusal, now host.Instant) (done bool) {
	if s.failed == nil {
		s.failed = map[record.PartitionID]failure{}
	}
	s.failed[p] = failure{Refusal: r}
	if s.BusyOn != nil && s.BusyOn.ID() == p {
		return false
	}
	var own []*exec.HeldReply
	for i := s.Head; i < len(s.Held); i++ {
		if h := &s.Held[i]; !h.Free && !h.Targeted && h.Partition() == p {
			own = append(own, h)
		}
	}
	var saved *partition.Gate
	overtaken := false
	for i, h := range slices.Backward(own) {
		if h.Overtaken = overtaken; saved != nil {
			saved.VouchFor(&h.Gate)
		}
		if i == 0 || !h.Changed() {
			continue
		}
		v := h.Poll(s.Task, now)
		if s.Waits(h, v, now) {
			return false
		}
		if v.Outcome == partition.Go {
			saved = &h.Gate
		}
		overtaken = overtaken || v.Outcome != partition.Lost
	}
	if until := own[0].Since.Add(gapTime); !overtaken && s.pipeline.jobs <= len(own) && now < until { // as in awaitRest
		s.Task.RunBy(until)
		return false
	}
	if !overtaken {
		s.readRest()
		for _, h := range own {
			h.Refused = true
			s.pipeline.takeBack(h.Write)
		}
		s.failed[p] = failure{r, s.remedyFor(r)}
	}
	return true
}

func (s *session) remedyFor(r exec.Refusal) remedy {
	publishes := slices.ContainsFunc(s.Held[s.Head:], func(h exec.HeldReply) bool { return h.Free })
	safe := !s.pipeline.uncounted && !publishes && !s.redirectLosesData()
	switch {
	case r.Adrift && safe && s.mayNameGuide():
		return sendOn
	case r.Adrift:
		return giveUp
	case r.MovedTo != "" && safe && s.Op.Step == nil && !s.redirectDoesHarm():
		return sendOn
	}
	return rerun
}

// settleRefused is Settle for a reply that judgeHeld has refused.
func (s *session) settleRefused(h *exec.HeldReply) bool {
	f, w := s.failed[h.Partition()], resp.Writer{Proto: s.Out.Proto}
	if f.remedy == rerun && h.Request != nil && s.reruns.relay == nil {
		if s.Busy { // another thread is using the client
			return false
		}
		s.startRerun(h)
	}
	switch {
	case s.reruns.relay != nil:
		return s.settleRerun(h)
	case h.Watched:
		w.NullArray()
	case f.remedy == sendOn:
		s.decline(&w, s.redirect(h.Partition(), f.Refusal, h.Slot()))
	default:
		s.decline(&w, s.unavailable(f.Unavailable(), h))
	}
	s.replace(h, w.Buf)
	s.RefusedEnd = len(s.Out.Buf)
	return true
}
