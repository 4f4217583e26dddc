package session

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/hub"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/storage/record"
)

// The LISTEN commands are how a listener talks to the hub. docs/pubsub.md has the protocol.

// listener returns the session's, or nil after writing the reply.
func (s *session) listener(w *exec.Words) *hub.Listener {
	switch {
	case w.More():
		w.Fail(command.ErrTextSyntax)
	case !s.Out.Resp3():
		w.Fail("ERR listening needs RESP3")
	case s.pushes != nil && s.pushes.listener == nil:
		w.Fail("ERR a connection that has subscribed cannot listen")
	}
	if w.Why != "" {
		s.Out.Error(w.Why)
		return nil
	}
	if s.revoked { // a gateway would give the link up after an error
		s.Out.OK()
		return nil
	}
	if s.pushes == nil {
		l := s.srv.hub.NewListener(s.Task)
		s.pushes = &pushes{box: l.Mailbox, listener: l}
	}
	return s.pushes.listener
}

func readPartition(w *exec.Words) record.PartitionID {
	p := w.Number()
	if p >= partmap.Slots+partmap.Databases {
		w.Fail("ERR there is no such partition")
	}
	return record.PartitionID(p)
}

func (s *session) listenTo(args [][]byte) bool {
	w := &exec.Words{Rest: args[3:]}
	kind := slices.IndexFunc(pubsub.Kinds[:], func(name string) bool { return command.Is(args[1], name) })
	t, count := pubsub.Topic{Kind: pubsub.Kind(max(kind, 0)), Name: string(args[2])}, w.Number()
	if kind < 0 || count > 1<<31 {
		w.Fail(command.ErrTextSyntax)
	}
	w.Fail(t.Refusal(nil))
	switch l := s.listener(w); {
	case l == nil:
	case s.srv.hub.SetTopic(l, t, int(count)):
		s.Out.OK()
	default:
		s.Out.Error(pubsub.ErrTextQuota)
	}
	return true
}

func (s *session) listenFrom(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	q := hub.Hearing{Partition: readPartition(w), Tag: w.Number(), Ask: w.Number(), Keys: w.Number() != 0}
	if w.More() {
		q.Branch, q.Place = record.BranchID(w.Number()), pubsub.Place{Record: record.Index(w.Number()), Event: w.Number()}
	}
	wantsCopies := w.More() && command.Is(w.Rest[0], "copies")
	if wantsCopies {
		w.Next()
	}
	l, limits := s.listener(w), s.Client.Limits
	if l == nil {
		return true
	}
	if l.Mailbox.Full() { // its pushes are unread, so it must not ask for more
		s.Task.RunBy(s.Request.Now.Add(time.Millisecond))
		return false
	}
	if wantsCopies {
		s.srv.hub.TellCopies(l, s.Env.Map(), q.Partition)
	}
	s.srv.hub.Listen(l, q, limits)
	s.Out.OK()
	return true
}

func (s *session) listenOff(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	p := readPartition(w)
	if l := s.listener(w); l != nil {
		s.srv.hub.StopListening(l, p)
		s.Out.OK()
	}
	return true
}

func (s *session) listenTold(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:2]}
	p := readPartition(w)
	if l := s.listener(w); l != nil {
		s.srv.hub.SetTold(l, p, args[2:])
		s.Out.OK()
	}
	return true
}

// Hub returns the node's.
func (srv *Server) Hub() *hub.Hub { return srv.hub }
