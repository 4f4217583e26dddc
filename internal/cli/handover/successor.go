package handover

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
)

const (
	// So many connections are invited in each step, unless maxInTransit are waiting for the successor already.
	stepInvitations, stepTime, maxInTransit = 4, time.Millisecond, 16
	// takeTime is how long a successor may take none of those before they are taken back.
	takeTime = time.Second
)

// Consumers are the members of named consumers that a gateway runs for its clients.
type Consumers interface {
	// Release has a member acknowledge a batch, commit and leave, since its client is about to join elsewhere.
	// It answers with the seat for that, or "", and keeps the process from ending until it has.
	Release(user, member string, batch uint64, answer func(changes.Seat))
}

// Successor is the process that takes over from this one. It implements moving.Successor.
type Successor struct {
	Pid int

	relative
	plaintext bool
	claims    bool // at the same supervisor
	tickets   bool
	tracks    bool
	patience  *time.Timer
	lost      atomic.Bool // it has gone since this gateway retired

	mu      sync.Mutex
	changed sync.Cond
	transit []parcel // that it has not taken, oldest first
	sent    int      // of those
	taken   int
	retired bool
	failure error
}

type parcel struct {
	socket system.Descriptor
	moved  *moving.Moved
	kept   Role // its name at the supervisor, if its trail is still whole
}

// Brief answers a process that has dialled the port for Successors, and returns once that is ready. Nothing has changed
// for the clients if it fails.
func (f *Family) Brief(conn net.Conn, ports *Ports) (*Successor, error) {
	s := &Successor{relative: relative{family: f, wire: wire{UnixConn: conn.(*net.UnixConn)}, gone: make(chan struct{})}}
	s.changed.L = &s.mu
	// All that the successor has said by then can still be read, and whatever it says later fails. So the two agree.
	s.patience = time.AfterFunc(startTime, func() { _ = s.wire.CloseRead() })
	defer s.patience.Stop()
	_ = conn.SetWriteDeadline(time.Now().Add(startTime))
	if err := s.brief(ports); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return s, conn.SetWriteDeadline(time.Time{})
}

func (s *Successor) brief(ports *Ports) error {
	m, _, err := s.wire.receive()
	if err != nil || m.Hello == nil {
		return cmp.Or(err, errors.New("it is not a gateway"))
	}
	version := min(m.Hello.Latest, latestVersion)
	if s.Pid = m.Hello.Pid; version < max(m.Hello.Oldest, oldestVersion) {
		err := fmt.Errorf("the running gateway has versions %d to %d of the handover, and the new one %d to %d: stop the first, and then start the second",
			oldestVersion, latestVersion, m.Hello.Oldest, m.Hello.Latest)
		return errors.Join(err, s.wire.say(&message{Refusal: err.Error()}))
	}
	err = cmp.Or(s.wire.say(&message{Version: version, Surveys: true}), ports.sendTo(&s.wire), s.sendScripts(),
		s.wire.say(&message{Briefing: s.family.Gateway.Briefing(), Movable: s.family.Gateway.CountConnections(system.Detachable)}))
	if err != nil {
		return err
	}
	if m, _, err = s.wire.receive(); err != nil || m.Ready == nil {
		return cmp.Or(unlessEnded(err), errors.New("it did not get ready"))
	}
	s.plaintext, s.tickets, s.tracks = m.Ready.Plaintext, m.Ready.Tickets, m.Ready.Tracks
	s.surveys = m.Ready.Surveys
	s.claims = m.Ready.Supervisor != "" && m.Ready.Supervisor == s.family.Keeper.supervisorName()
	return nil
}

// HandOver invites every connection, and retires. If it fails, the gateway has those that were not taken, and must
// serve its ports again.
func (s *Successor) HandOver(consumers Consumers) error {
	s.family.successor.Store(s)
	go s.send()
	go s.listen(consumers, s.join())
	s.family.Gateway.SetSuccessor(s)
	s.Invite()
	_ = s.awaitTransit(0)
	left := s.family.Gateway.CountConnections(s.Takes)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retired = s.failure == nil; s.retired {
		go s.wire.say(&message{Retired: true, Movable: left}) //nolint:errcheck // the end of the connection says the same
	}
	return s.failure
}

// Invite asks each connection that is left to move, a few at a time.
func (s *Successor) Invite() {
	hadFailed := s.awaitTransit(maxInTransit) != nil
	for i := range s.family.Gateway.Invitations() {
		if i%stepInvitations != 0 {
			continue
		}
		time.Sleep(stepTime)
		if s.awaitTransit(maxInTransit) != nil && !hadFailed {
			return
		}
	}
	time.Sleep(stepTime)
}

func (s *Successor) awaitTransit(most int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.transit) > most {
		s.changed.Wait()
	}
	return s.failure
}

// awaitTaken returns once the connections that are in transit have arrived, or come back.
func (s *Successor) awaitTaken() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for all := s.taken + len(s.transit); s.taken < all && s.failure == nil; {
		s.changed.Wait()
	}
}

// Done reports that the gateway has no connection left and will get none back, and counts those that were taken.
func (s *Successor) Done() (taken int, done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.taken, len(s.transit) == 0 && s.family.Gateway.Vacant()
}

// Takes implements moving.Successor.
func (s *Successor) Takes(socket host.Socket) bool {
	return s.plaintext && system.Detachable(socket) && !s.lost.Load()
}

// ShowsTickets implements moving.Successor.
func (s *Successor) ShowsTickets() bool { return s.tickets }

// Tracks implements moving.Successor.
func (s *Successor) Tracks() bool { return s.tracks }

// Take implements moving.Successor.
func (s *Successor) Take(socket host.Socket, m *moving.Moved) {
	p := parcel{socket: system.Detach(socket), moved: m}
	if s.claims && m.Trail.Whole() {
		p.kept = s.family.Keeper.nameOf(m.Trail)
	} else if m.Trail != nil {
		s.family.Keeper.Drop(m.Trail)
		m.Trail = nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.transit = append(s.transit, p)
	if s.failure != nil {
		go s.takeBack(s.failure)
	} else if len(s.transit) == 1 {
		s.patience.Reset(takeTime)
	}
	s.changed.Broadcast()
}

// send ends by telling a successor that was only slow that it must not serve.
func (s *Successor) send() {
	defer s.wire.Close()
	for {
		p, ok := s.nextToSend()
		if !ok {
			_ = s.wire.say(&message{Refusal: "the running gateway has called the handover off"})
			return
		}
		if p.kept != "" {
			s.family.Keeper.flush() // or the claim could come before the name
		}
		err := cmp.Or(s.sendScripts(), s.wire.send(&message{Connection: p.moved, Kept: p.kept, Supervisor: s.family.Keeper.supervisorName()}, p.socket))
		if p.socket.Close(); err != nil {
			_ = s.wire.CloseRead()
		}
	}
}

// nextToSend returns a parcel under a descriptor of its own, since it may be taken back at any time.
func (s *Successor) nextToSend() (_ parcel, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; s.failure == nil; s.changed.Wait() {
		if s.sent == len(s.transit) {
			continue
		}
		p := s.transit[s.sent]
		if socket, err := p.socket.Duplicate(); err == nil {
			s.sent++
			return parcel{socket, p.moved, p.kept}, true
		}
		_ = s.wire.CloseRead()
	}
	return parcel{}, false
}

func (s *Successor) listen(consumers Consumers, leave func()) {
	defer leave()
	for {
		switch m, _, err := s.wire.receive(); {
		case err != nil:
			s.takeBack(cmp.Or(unlessEnded(err), errors.New("it has stopped, or hangs")))
			return
		case m.Taken:
			s.noteTaken()
		case m.Release != nil:
			go consumers.Release(m.Release.User, m.Release.Member, m.Release.Batch, func(seat changes.Seat) {
				_ = s.wire.say(&message{Vacated: &vacated{m.Release.Member, seat}})
			})
		default:
			s.hear(m)
		}
	}
}

func (s *Successor) noteTaken() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.transit[0].socket.Close()
	s.dropTrail(s.transit[0])
	s.transit, s.sent, s.taken = slices.Delete(s.transit, 0, 1), s.sent-1, s.taken+1
	if s.patience.Stop(); len(s.transit) > 0 {
		s.patience.Reset(takeTime)
	}
	s.changed.Broadcast()
}

func (s *Successor) dropTrail(p parcel) {
	if p.kept != "" {
		s.family.Keeper.Drop(p.moved.Trail)
	}
}

// takeBack is for when the successor can take nothing more.
func (s *Successor) takeBack(why error) {
	_ = s.wire.CloseRead()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.retired {
		s.lost.Store(true)
	} else if s.failure == nil {
		s.family.Gateway.SetSuccessor(nil)
	}
	for _, p := range s.transit {
		back := *p.moved // which send may still be reading
		back.Trail = nil
		if p.kept == "" || s.family.Keeper.claim(p.kept, p.socket, &back) {
			adopt(s.family.Gateway, &back, p.socket)
		} else {
			p.socket.Close()
		}
		s.dropTrail(p)
	}
	s.transit, s.sent, s.failure = nil, 0, why
	s.changed.Broadcast()
}
