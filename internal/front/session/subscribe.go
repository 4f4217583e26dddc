package session

import (
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/conn"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/hub"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// pushes is the part of a session that has subscribed, or that listens.
type pushes struct {
	box        *pubsub.Mailbox
	subscriber *gateway.Subscriber
	listener   *hub.Listener
	awaited    bool // the answer to a command
}

// hearsMessages reports whether the session subscribes or listens now. Its pushes outlast its subscriptions.
func (s *session) hearsMessages() bool {
	return s.Client.Subscribed || s.pushes != nil && s.pushes.listener != nil
}

// courier returns the node's, or else parks or refuses the command.
func (s *session) courier() (c *gateway.Courier, done bool) {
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

// subscribe serves SUBSCRIBE, UNSUBSCRIBE and their kin. The answer comes through the mailbox, in its place among the messages.
func (s *session) subscribe(args [][]byte) bool {
	if !s.Settled() {
		return false
	}
	spec, _ := command.Lookup(args)
	if s.Env.Keeper() == nil && gateway.Subscribes(spec) { // an error would leave some clients deaf (gateway/subscriber.go)
		waits := s.Park(s.Request.Now.Add(10*time.Millisecond), partition.ParkTime)
		if !waits {
			s.Advance(conn.Closing)
		}
		return s.Closing()
	}
	if s.pushes == nil {
		c, done := s.courier()
		if c == nil {
			return done
		}
		s.pushes = &pushes{subscriber: c.NewSubscriber(s.Task)}
		s.pushes.box = s.pushes.subscriber.Mailbox
	}
	p := s.pushes
	if p.subscriber == nil {
		s.Out.Error("ERR a connection that listens cannot subscribe")
		return true
	}
	p.subscriber.Ask(gateway.ChangeOf(spec, args, s.Client))
	p.awaited = true
	s.ContinueWith(func() bool { return !p.awaited })
	return true
}

// takePushes moves some of the mailbox to the output. It reports false if a message has been missed.
func (s *session) takePushes(now host.Instant) (intact bool) {
	if s.Busy {
		return true
	}
	p, unsent := s.pushes, s.Sendable()-s.Sent
	if p.listener != nil && s.TakesAnswers() {
		unsent = 0 // or a busy link's answers could keep its pushes waiting
	}
	t := p.box.Take(&s.unasked, unsent, func(bytes int) bool { return s.output().Try(cap(s.Out.Buf) + 2*bytes) })
	if t.Answer != nil {
		p.awaited = false
		if t.Answer.HangsUp {
			s.Advance(conn.Closing)
		}
		s.Client.SetSubscribed(t.Answer.Subscribed)
		s.Task.Post()
	}
	if t.Starved {
		s.Task.RunBy(now.Add(5 * time.Millisecond))
	} else if t.More && !s.Socket.Full() {
		s.Task.Post()
	}
	return !t.Broken
}

// relimitPushes lets the session hear all that its user now may.
func (s *session) relimitPushes() {
	switch p, limits := s.pushes, s.Client.Limits; {
	case p == nil:
	case p.listener != nil:
		s.srv.hub.SetLimits(p.listener, limits)
	default:
		p.subscriber.SetLimits(limits)
	}
}

func (s *session) endPushes() {
	p := s.pushes
	if s.pushes = nil; p == nil {
		return
	}
	if p.box.Close(); p.listener != nil {
		s.srv.hub.Forget(p.listener)
	} else {
		p.subscriber.Close()
	}
}
