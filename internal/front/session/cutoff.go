package session

import (
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/platform/host"
)

// When a node refuses the rest of a pipeline. conn.Cutoff says why.

// awaitReader is for a client whose commands wait until it reads. Its input is taken in meanwhile, while there is room.
func (s *session) awaitReader(now host.Instant) {
	tried := s.readAhead()
	if tried {
		s.HeardAt = now
	}
	stuck := !tried && s.Socket.Arriving() || s.requests.InTheWay() && s.Socket.Buffered() > len(s.Socket.Input())
	switch due := s.WroteAt.Add(conn.StuckTime); {
	case !stuck || !s.mayRefuseRest():
	case now < due:
		s.Task.RunBy(due)
	default:
		s.refuseRest("its client reads no replies until it has sent more than can be kept")
	}
}

func (s *session) mayRefuseRest() bool {
	return s.link == nil && !s.streams.Used() && s.Client.Rights != 0 && !s.Closing() && !s.Busy && s.Op.Step == nil
}

func (s *session) refuseRest(why string) {
	s.Env.Log.Warn("refusing the rest of a pipeline", "client", s.Client.Addr, "why", why)
	s.Cutoff.Begin()
	s.Task.Post()
}

// refuseUnfinished frees the memory of a request or transaction that has stalled. It reports false if only closing can.
func (s *session) refuseUnfinished(now host.Instant) (refused bool) {
	if !s.mayRefuseRest() || s.Cutoff.On() {
		return false
	}
	if s.HeardAt = now; s.drained { // or else it is the node that is behind
		s.refuseRest("its client has left a large request or transaction unfinished")
		s.multi.Spoil()
		s.multi.dropSteps()
		s.Socket.Shrink()
	}
	return true
}

// meetUnfinished is given the parser's error, if any, when the input has no whole request. It reports whether that request
// has been skipped to its end. A link is closed instead, since an error with no tag would answer nothing.
func (s *session) meetUnfinished(err error) (gone bool) {
	var standIn [][]byte
	if s.link == nil {
		standIn, err = s.Unkept(err, s.Client.Rights)
	}
	switch {
	case err != nil:
		s.hangUp(err.Error())
		return false
	case standIn == nil:
		s.expectInput()
		return false
	case s.Cutoff.On():
		s.skip(standIn)
	default:
		s.reject(standIn, conn.ErrTooLarge)
	}
	s.expected, s.starved = 0, false
	return s.skipOn()
}

// skipOn drops what has come of such a request, and reports whether it has ended.
func (s *session) skipOn() (ended bool) {
	ended, err := s.Skip()
	if err != nil {
		s.hangUp(err.Error())
	}
	return ended
}

// skip takes the place of dispatch meanwhile.
func (s *session) skip(args [][]byte) {
	if ends := s.multi.Skip(s.Client, args, new(watch)); ends {
		s.multi.reset()
	}
	s.Failed = true
	s.Cutoff.Refuse()
}

// answerSkipped comes after the output has been offered to the socket.
func (s *session) answerSkipped() {
	if s.Parser.Skipping() { // or its next pipeline could follow with no pause
		return
	}
	if errors := s.Cutoff.Answer(&s.Out, s.Unsent()); errors > 0 && !s.Socket.Full() {
		s.Task.Post()
	}
	if s.Unsent() == 0 && s.NoInput() && !s.multi.Open() {
		s.Cutoff.End()
	}
}
