package handover

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"example.com/baton/changes"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/platform/system"
)

// releaseTime is how long a consumer's call waits for the predecessor.
const releaseTime = time.Second

// Predecessor is the gateway that this process takes over from.
type Predecessor struct {
	family   *Family
	own      *elder
	scripts  []*message
	briefing *moving.Briefing
	movable  int

	releases sync.Map // of channels for the answers, by member

	mu sync.Mutex
	// followed has the sockets to it and to earlier gateways.
	followed  map[*elder]bool
	following sync.WaitGroup
	closed    bool
}

// elder is the predecessor, or a gateway before it.
type elder struct {
	relative
	reading sync.Mutex // is free only between two messages
	seats   heldSeats
}

func (f *Family) elderAt(conn *net.UnixConn, surveys bool) *elder {
	return &elder{relative: relative{family: f, wire: wire{UnixConn: conn}, surveys: surveys, gone: make(chan struct{})}, seats: heldSeats{family: f}}
}

// Dial asks the gateway at path for its ports. It returns nil if none runs. That gateway serves on until TakeOver.
func (f *Family) Dial(path string, ports *Ports) (*Predecessor, error) {
	if err := checkOwn(path); err != nil {
		return nil, err
	}
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p := &Predecessor{family: f, own: f.elderAt(conn, false), followed: map[*elder]bool{}}
	if err := p.greet(ports); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("the running gateway does not hand over: %w", err)
	}
	f.predecessor = p
	return p, nil
}

func (p *Predecessor) greet(ports *Ports) error {
	_ = p.own.wire.SetDeadline(time.Now().Add(startTime))
	if err := p.own.wire.say(&message{Hello: &hello{Oldest: oldestVersion, Latest: latestVersion, Pid: os.Getpid()}}); err != nil {
		return err
	}
	for p.briefing == nil {
		switch m, socket, err := p.own.wire.receive(); {
		case err != nil:
			return err
		case m.Refusal != "":
			return errors.New(m.Refusal)
		case m.Version != 0:
			p.own.surveys = m.Surveys
		case m.Port != nil:
			ports.hold(m.Port.Role, m.Port.Addr, socket)
		case m.Script != nil:
			p.scripts = append(p.scripts, m)
		default:
			p.briefing, p.movable = m.Briefing, m.Movable
		}
	}
	return p.own.wire.SetDeadline(time.Time{})
}

// Prepare gets the gateway ready, and then tells the predecessor so. Plaintext says that it serves connections that have no TLS.
func (p *Predecessor) Prepare(plaintext bool) error {
	for _, m := range p.scripts {
		p.own.loadScript(m)
	}
	if err := p.family.Gateway.Prepare(p.briefing); err != nil {
		return err
	}
	if p.scripts, p.briefing = nil, nil; plaintext {
		p.own.seats.set(p.movable)
	}
	return p.own.wire.say(&message{Ready: &ready{Plaintext: plaintext, Tickets: true, Tracks: true, Surveys: true, Supervisor: p.family.Keeper.supervisorName()}})
}

// TakeOver gives the gateway the connections as they come, until Close. It returns once the predecessor allows for new
// connections here. The channel yields nil once the ports are this gateway's alone, or else why the predecessor has kept them.
func (p *Predecessor) TakeOver() <-chan error {
	outcome := make(chan error, 1)
	var once sync.Once
	decide := func(err error) { once.Do(func() { outcome <- err }) }
	p.follow(p.own, decide)
	p.own.ask(false)
	return outcome
}

// follow acts on a gateway's messages until its socket is closed.
func (p *Predecessor) follow(e *elder, decide func(error)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		_ = e.wire.Close()
	}
	p.followed[e] = true
	leave := e.join()
	p.following.Go(func() {
		var err error
		for err == nil {
			system.AwaitInput(e.wire.UnixConn)
			e.reading.Lock()
			err = p.hear(e, decide)
			e.reading.Unlock()
		}
		_ = e.wire.Close()
		e.seats.set(0)
		decide(unlessEnded(err))
		leave()
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.followed, e)
	})
}

func (p *Predecessor) hear(e *elder, decide func(error)) error {
	switch m, socket, err := e.wire.receive(); {
	case err != nil:
		return err
	case m.Connection != nil:
		e.take(m, socket)
		e.seats.takeOne()
	case m.Elder:
		conn, err := socket.UnixConn() // if it fails, that gateway drains its connections
		if socket.Close(); err == nil {
			p.follow(p.family.elderAt(conn, m.Surveys), func(error) {})
		}
	case m.Refusal != "":
		decide(errors.New(m.Refusal))
	case m.Retired:
		e.seats.set(m.Movable)
		decide(nil)
	case m.Vacated != nil:
		if answers, waits := p.releases.Load(m.Vacated.Member); waits {
			select {
			case answers.(chan changes.Seat) <- m.Vacated.Seat:
			default:
			}
		}
	default:
		e.hear(m)
	}
	return nil
}

// PassOn has the earlier gateways send their last connections to next. It reports whether no more can come here, and
// must otherwise be called again. It accepts nil.
func (p *Predecessor) PassOn(next *Successor) (done bool) {
	if p == nil {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for e := range p.followed {
		if !e.reading.TryLock() {
			continue
		}
		if socket, err := system.Duplicate(e.wire.UnixConn); err == nil {
			_ = next.wire.send(&message{Elder: true, Surveys: e.surveys}, socket) // if it fails, that gateway drains its connections
			socket.Close()
		}
		_ = e.wire.Close()
		delete(p.followed, e)
		e.reading.Unlock()
	}
	return len(p.followed) == 0
}

// unlessEnded returns nil for the errors that come of a predecessor's death.
func unlessEnded(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ECONNRESET) {
		return nil
	}
	return err
}

// take leaves the connection alone unless it has claimed it, or else the predecessor is sure to hear that it is taken.
func (e *elder) take(m *message, socket system.Descriptor) {
	kept := m.Kept != "" && m.Supervisor == e.family.Keeper.supervisorName()
	claimed := kept && e.family.Keeper.claim(m.Kept, socket, m.Connection)
	err := e.wire.say(&message{Taken: true})
	if claimed || !kept && err == nil {
		adopt(e.family.Gateway, m.Connection, socket)
	} else {
		socket.Close()
	}
}

// Release is Consumers.Release in whichever earlier gateway has the member. If that has gone, so have its members.
func (p *Predecessor) Release(user, member string, batch uint64) (seat changes.Seat) {
	stored, _ := p.releases.LoadOrStore(member, make(chan changes.Seat, 2)) // one may answer the gateway that passed it on
	defer p.releases.Delete(member)
	answers, asked, timeout := stored.(chan changes.Seat), map[*relative]bool{}, time.After(releaseTime)
	for seat == "" {
		e := p.nextToAsk(asked)
		if e == nil {
			return ""
		}
		if err := e.wire.say(&message{Release: &release{user, member, batch}}); err != nil {
			continue
		}
		select {
		case seat = <-answers:
		case <-e.gone: // perhaps just after it answered, since it ends with its last member
			select {
			case seat = <-answers:
			default:
			}
		case <-timeout:
			return ""
		}
	}
	return seat
}

// nextToAsk returns nil once all have been. It accepts nil.
func (p *Predecessor) nextToAsk(asked map[*relative]bool) *relative {
	if p == nil {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for e := range p.followed {
		if !asked[&e.relative] {
			asked[&e.relative] = true
			return &e.relative
		}
	}
	return nil
}

// Close returns once TakeOver has adopted its last connection. It accepts nil.
func (p *Predecessor) Close() {
	if p == nil {
		return
	}
	p.mu.Lock()
	p.closed = true
	for e := range p.followed {
		_ = e.wire.Close()
	}
	p.mu.Unlock()
	p.following.Wait()
}
