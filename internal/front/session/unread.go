package session

import (
	"slices"

	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/relay"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// The reply to a write may hold the only copy of what it popped, so it is kept for as long as its client lives. If others
// wait for its part of the allowance, it counts towards the memory limit instead, as the element did before the pop.

// debt is the worst that a client would lose with the output.
type debt uint8

const (
	owesNothing debt = iota // that it could not ask for again
	owesOutcome
	owesElement
)

// overdraft is the part of the memory limit by which such replies may pass it, since writers may have taken the room
// that their pops freed. Output that is mostly copies freed none, so it may take only that much in all.
const overdraft = 8

// owe is called for the reply to each write.
func (s *session) owe(popped int) {
	if s.hasWritten = true; s.debt == owesNothing {
		s.debt, s.popped = owesOutcome, 0
	}
	if popped > 0 {
		s.debt, s.popped = owesElement, s.popped+popped
	}
}

// oweForwarded is owe for a write of which only the commands and the reply are known.
func (s *session) oweForwarded(f relay.Request, h *exec.HeldReply, reply []byte) {
	switch {
	case !record.MayHoldElement(reply):
		s.owe(0)
	case f.HandsOver:
		s.owe(len(reply))
	default:
		s.owe(h.Popped)
	}
}

// mustStay reports whether closing the connection could lose an element.
func (s *session) mustStay() bool {
	mayHoldOne := func(h exec.HeldReply) bool { return h.Write && (!h.Forwarded || h.Popped > 0) }
	return !s.killed && (s.debt == owesElement || slices.ContainsFunc(s.Held[s.Head:], mayHoldOne))
}

// mindUnread is for a client that is not reading its replies. It returns when to give up on it.
func (s *session) mindUnread(now host.Instant) host.Instant {
	if s.outputInTheWay() && now.Sub(s.WroteAt) >= inTheWayTime && s.mustStay() {
		s.countAsData(cap(s.Out.Buf))
		s.account()
	}
	since := s.WroteAt
	if !s.Closing() && !s.streams.Used() && !s.ear.Hears() && !s.output().InTheWay() {
		since = max(since, s.HeardAt) // its pipeline may still be arriving
	}
	switch owes := s.debt != owesNothing || s.Socket.Full() && s.Socket.Owes(); {
	case !s.hasWritten || s.Socket.Arriving() && !s.eof || s.killed || s.streams.Used() || s.ear.Hears():
		return min(since.Add(exec.StallTime), s.stallDeadline(max(s.WroteAt, s.HeardAt), now, s.output(), &s.requests))
	case !owes: // but if it is closed, it may send its whole pipeline again
		return s.stallDeadline(max(s.WroteAt, s.HeardAt), now, s.output(), &s.requests)
	case s.output().InTheWay() && !s.mustStay() || s.requests.InTheWay():
		return s.WroteAt.Add(exec.StallTime)
	}
	return host.Never
}

// countAsData has so much of the output count towards the memory limit, if there is room.
func (s *session) countAsData(bytes int) {
	if s.data == nil {
		k := s.Env.Keeper()
		if k == nil {
			return
		}
		s.data = k.Env
	}
	more, limit := int64(bytes-s.dataBytes), s.Env.MemoryLimit()
	fits := bytes <= 2*s.popped || s.data.Undelivered.Load()+more <= limit/overdraft
	if more <= 0 || fits && s.data.DataBytes()+more <= limit+limit/overdraft {
		s.data.Undelivered.Add(more)
		s.dataBytes = bytes
	}
}

// giveUp ends the connection of a client that does not keep up. One that must stay runs nothing more, and is closed
// once it has read its replies. Its input is dropped, since a client that is stuck in sending would never come to read.
func (s *session) giveUp(now host.Instant) {
	switch {
	case !s.mustStay():
		s.part()
	case s.lingerUntil == 0:
		s.Advance(conn.Closing)
		s.lingerUntil = now
		s.multi.reset()
		s.expected, s.starved = 0, false
		s.Task.Post()
	}
}

// part closes a session. Its socket stays open until the replies to its writes that the kernel has taken are delivered.
func (s *session) part() {
	s.end(conn.Parting)
	s.Out.Buf, s.unasked = nil, nil // the allowance no longer counts them
	s.group.drop()
	_, _, _ = s.Parser.Parse(nil) // which lets go of the input
}
