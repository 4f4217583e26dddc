package session

import (
	"time"

	"example.com/baton/internal/front/gateway/forwarder"
	"example.com/baton/internal/platform/host"
)

// Courier returns the node's, or else parks or refuses the command.
func (s *session) Courier() (c *forwarder.Courier, done bool) {
	if s.Env.Keeper() == nil {
		return nil, s.awaitServing()
	}
	c, err := s.srv.inside.Courier()
	if err != nil {
		s.Out.Error("ERR " + err.Error())
	}
	return c, true
}

// Stop ends the server's own threads.
func (srv *Server) Stop() {
	srv.hub.Stop()
	srv.inside.Stop()
}

// takePushes moves some of the mailbox to the output. It reports false if a message has been missed.
func (s *session) takePushes(now host.Instant) (intact bool) {
	if s.Busy {
		return true
	}
	unsent := s.Sendable() - s.Sent
	if s.ear.Listens() && s.TakesAnswers() {
		unsent = 0 // or a busy link's answers could keep its pushes waiting
	}
	t := s.ear.Take(&s.unasked, unsent, func(bytes int) bool { return s.output().Try(cap(s.Out.Buf) + 2*bytes) })
	if t.Starved {
		s.Task.RunBy(now.Add(5 * time.Millisecond))
	} else if t.More && !s.Socket.Full() {
		s.Task.Post()
	}
	return !t.Broken
}
