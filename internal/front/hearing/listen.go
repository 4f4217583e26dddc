package hearing

import (
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/hub"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/storage/record"
)

// The LISTEN commands are how a listener talks to the hub. docs/pubsub.md has the protocol.

// listener returns the connection's, or nil after writing the reply.
func (s *Ear) listener(w *exec.Words) *hub.Listener {
	switch {
	case w.More():
		w.Fail(command.ErrTextSyntax)
	case !s.x.Out.Resp3():
		w.Fail("ERR listening needs RESP3")
	case s.pushes != nil && s.pushes.listener == nil:
		w.Fail("ERR a connection that has subscribed cannot listen")
	}
	if w.Why != "" {
		s.x.Out.Error(w.Why)
		return nil
	}
	if s.conn.Revoked() { // a gateway would give the link up after an error
		s.x.Out.OK()
		return nil
	}
	if s.pushes == nil {
		l := s.hub.NewListener(s.x.Client.Labels().User, s.x.Client.Limits, s.x.Task)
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

func (s *Ear) listenAs(args [][]byte) bool {
	const mostNameBytes = 1024
	w := &exec.Words{}
	if len(args[1]) > mostNameBytes {
		w.Fail("ERR a listener's name is at most 1024 bytes")
	}
	l := s.listener(w)
	if l == nil {
		return true
	}
	if !s.hub.SetName(l, s.nameOf(args[1])) {
		s.x.Task.RunBy(s.x.Request.Now.Add(time.Millisecond))
		return false
	}
	s.x.Out.OK()
	return true
}

func (s *Ear) listenTo(args [][]byte) bool {
	w := &exec.Words{Rest: args[3:]}
	kind := slices.IndexFunc(pubsub.Kinds[:], func(name string) bool { return command.Is(args[1], name) })
	t, count := pubsub.Topic{Kind: pubsub.Kind(max(kind, 0)), Name: string(args[2])}, readSubscribers(w)
	if kind < 0 {
		w.Fail(command.ErrTextSyntax)
	}
	w.Fail(t.Refusal(nil))
	in := hub.Interest{Subscribers: count, Kept: readKeep(w), Moves: s.readMoves(w), Within: s.readWithin(w)}
	switch l := s.listener(w); {
	case l == nil:
	case s.hub.SetTopic(l, t, in):
		s.x.Out.OK()
	default:
		s.x.Out.Error(pubsub.ErrTextQuota)
	}
	return true
}

func readSubscribers(w *exec.Words) int {
	count := w.Number()
	if count > 1<<31 {
		w.Fail(command.ErrTextSyntax)
	}
	return int(count)
}

func readKeep(w *exec.Words) bool {
	kept := w.More() && command.Is(w.Rest[0], "keep")
	if kept {
		w.Next()
	}
	return kept
}

func (s *Ear) readMoves(w *exec.Words) (moves []hub.Move) {
	for len(w.Rest) >= 3 && (command.Is(w.Rest[0], "left") || command.Is(w.Rest[0], "came")) {
		came := command.Is(w.Next(), "came")
		moves = append(moves, hub.Move{Came: came, From: s.nameOf(w.Next()), Serial: w.Number()})
	}
	return moves
}

// readWithin is for the courier of a node, whose subscribers are of many users.
func (s *Ear) readWithin(w *exec.Words) (within []hub.Share) {
	for len(w.Rest) >= 3 && command.Is(w.Rest[0], "within") && s.x.Client.Rights == auth.All {
		w.Next()
		text := string(w.Next())
		if s.limitsOf == nil {
			s.limitsOf = map[string]*auth.Limits{}
		}
		if s.limitsOf[text] == nil {
			grant, err := auth.ParseGrant("read", strings.Fields(text))
			if err != nil {
				w.Fail("ERR " + err.Error())
				return nil
			}
			s.limitsOf[text] = grant.Limits
		}
		within = append(within, hub.Share{Limits: s.limitsOf[text], Subscribers: readSubscribers(w)})
	}
	return within
}

func (s *Ear) nameOf(chosen []byte) hub.Name {
	return hub.Name{User: s.x.Client.Labels().User, Chosen: string(chosen)}
}

func (s *Ear) listenFrom(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	q := hub.Hearing{Partition: readPartition(w), Tag: w.Number(), Ask: w.Number(), Keys: w.Number() != 0, Rights: s.x.Client.Rights}
	if w.More() {
		q.Branch, q.Place = record.BranchID(w.Number()), pubsub.Place{Record: record.Index(w.Number()), Event: w.Number()}
	}
	wantsCopies := w.More() && command.Is(w.Rest[0], "copies")
	if wantsCopies {
		w.Next()
	}
	q.Notary, q.TakesPasses = s.notary(), w.More() && command.Is(w.Rest[0], "pass")
	if q.TakesPasses {
		w.Next()
		q.Pass = pubsub.Pass{From: record.Index(w.Number()), Signature: w.Number()}
	}
	if q.Tracks = w.More() && command.Is(w.Rest[0], "tracks"); q.Tracks {
		w.Next()
	}
	l, limits := s.listener(w), s.x.Client.Limits
	if l == nil {
		return true
	}
	if s.awaitsRoom(l) {
		return false
	}
	if wantsCopies {
		s.hub.TellCopies(l, s.x.Env.Map(), q.Partition)
	}
	s.hub.Listen(l, q, limits)
	s.x.Out.OK()
	return true
}

func (s *Ear) listenAgain(args [][]byte) bool {
	w, asks := &exec.Words{Rest: args[1:]}, make([]hub.Ask, 0, min(len(args)/3, pubsub.MaxAsks))
	for len(w.Rest) >= 3 && len(asks) < pubsub.MaxAsks {
		asks = append(asks, hub.Ask{Partition: readPartition(w), Tag: w.Number(), Number: w.Number()})
	}
	l := s.listener(w)
	if l == nil {
		return true
	}
	if s.awaitsRoom(l) {
		return false
	}
	s.hub.AskAgain(l, asks, s.x.Client.Limits)
	s.x.Out.OK()
	return true
}

// awaitsRoom holds back a listener whose pushes are unread, so that it does not ask for more.
func (s *Ear) awaitsRoom(l *hub.Listener) bool {
	full := l.Mailbox.Full()
	if full {
		s.x.Task.RunBy(s.x.Request.Now.Add(time.Millisecond))
	}
	return full
}

func (s *Ear) notary() *hub.Notary { return hub.NotaryOf(s.x.Env.Map(), s.x.Client.Labels().User) }

func (s *Ear) listenUnused(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	p := readPartition(w)
	l := s.listener(w)
	if l == nil {
		return true
	}
	if s.awaitsRoom(l) {
		return false
	}
	l.TellUnused(s.x.Env.Map(), p, s.notary())
	s.x.Out.OK()
	return true
}

func (s *Ear) listenOff(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:]}
	p := readPartition(w)
	if l := s.listener(w); l != nil {
		s.hub.StopListening(l, p)
		s.x.Out.OK()
	}
	return true
}

func (s *Ear) listenTold(args [][]byte) bool {
	w := &exec.Words{Rest: args[1:2]}
	p := readPartition(w)
	if l := s.listener(w); l != nil {
		s.hub.SetTold(l, p, args[2:])
		s.x.Out.OK()
	}
	return true
}
