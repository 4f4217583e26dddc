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
	case !stuck || s.link != nil || s.streams.Used() || s.Client.Rights == 0 || s.Closing() || s.Busy || s.Op.Step != nil:
	case now < due:
		s.Task.RunBy(due)
	default:
		s.Env.Log.Warn("refusing the rest of a pipeline", "client", s.Client.Addr, "why", "its client reads no replies until it has sent more than can be kept")
		s.Cutoff.Begin()
		s.Task.Post()
	}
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
	if errors := s.Cutoff.Answer(&s.Out, s.Unsent()); errors > 0 && !s.Socket.Full() {
		s.Task.Post()
	}
	if s.Unsent() == 0 && s.NoInput() && !s.multi.Open() {
		s.Cutoff.End()
	}
}
