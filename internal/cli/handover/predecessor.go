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
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/platform/system"
)

// releaseTime is how long a consumer's call waits for the predecessor.
const releaseTime = time.Second

// Predecessor is the gateway that this process takes over from.
type Predecessor struct {
	wire     wire
	keeper   *Keeper // or nil
	scripts  []*message
	briefing *moving.Briefing

	releases sync.Map // of channels for the answers, by member

	mu sync.Mutex
	// followed has the sockets to it and to earlier gateways.
	followed  map[*wire]*reader
	following sync.WaitGroup
	closed    bool
}

// reader is the reading of one socket. Its mutex is free only between two messages.
type reader struct {
	sync.Mutex
	ended chan struct{}
}

// Dial asks the gateway at path for its ports. It returns nil if none runs. That gateway serves on until TakeOver.
func Dial(path string, ports *Ports, keeper *Keeper) (*Predecessor, error) {
	if err := checkOwn(path); err != nil {
		return nil, err
	}
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ECONNREFUSED) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	p := &Predecessor{wire: wire{UnixConn: conn}, keeper: keeper, followed: map[*wire]*reader{}}
	if err := p.greet(ports); err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("the running gateway does not hand over: %w", err)
	}
	return p, nil
}

func (p *Predecessor) greet(ports *Ports) error {
	_ = p.wire.SetDeadline(time.Now().Add(startTime))
	if err := p.wire.say(&message{Hello: &hello{oldestVersion, latestVersion, os.Getpid()}}); err != nil {
		return err
	}
	for p.briefing == nil {
		switch m, socket, err := p.wire.receive(); {
		case err != nil:
			return err
		case m.Refusal != "":
			return errors.New(m.Refusal)
		case m.Port != nil:
			ports.hold(m.Port.Role, m.Port.Addr, socket)
		case m.Script != nil:
			p.scripts = append(p.scripts, m)
		default:
			p.briefing = m.Briefing
		}
	}
	return p.wire.SetDeadline(time.Time{})
}

// Prepare gets g ready, and then tells the predecessor so. Plaintext says that g serves connections that have no TLS.
func (p *Predecessor) Prepare(g *gateway.Gateway, plaintext bool) error {
	for _, m := range p.scripts {
		loadScript(g, m)
	}
	if err := g.Prepare(p.briefing); err != nil {
		return err
	}
	p.scripts, p.briefing = nil, nil
	return p.wire.say(&message{Ready: &ready{Plaintext: plaintext, Tickets: true, Supervisor: p.keeper.supervisorName()}})
}

func loadScript(g *gateway.Gateway, m *message) {
	g.Scripts().Restore(m.Owner, !m.Evaled, m.Script)
}

// TakeOver gives g the connections as they come, until Close. The channel yields nil once the ports are g's alone, or
// else why the predecessor has kept them.
func (p *Predecessor) TakeOver(g *gateway.Gateway) <-chan error {
	outcome := make(chan error, 1)
	var once sync.Once
	decide := func(err error) { once.Do(func() { outcome <- err }) }
	p.follow(g, &p.wire, decide)
	return outcome
}

// follow acts on a gateway's messages until its socket is closed.
func (p *Predecessor) follow(g *gateway.Gateway, w *wire, decide func(error)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed {
		_ = w.Close()
	}
	reading := &reader{ended: make(chan struct{})}
	p.followed[w] = reading
	p.following.Go(func() {
		var err error
		for err == nil {
			system.AwaitInput(w.UnixConn)
			reading.Lock()
			err = p.hear(g, w, decide)
			reading.Unlock()
		}
		_ = w.Close()
		decide(unlessEnded(err))
		close(reading.ended)
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.followed, w)
	})
}

func (p *Predecessor) hear(g *gateway.Gateway, w *wire, decide func(error)) error {
	switch m, socket, err := w.receive(); {
	case err != nil:
		return err
	case m.Connection != nil:
		p.take(g, w, m, socket)
	case m.Elder:
		conn, err := socket.UnixConn() // if it fails, that gateway drains its connections
		if socket.Close(); err == nil {
			p.follow(g, &wire{UnixConn: conn}, func(error) {})
		}
	case m.Script != nil:
		loadScript(g, m)
	case m.Refusal != "":
		decide(errors.New(m.Refusal))
	case m.Retired:
		decide(nil)
	case m.Vacated != nil:
		if answers, waits := p.releases.Load(m.Vacated.Member); waits {
			select {
			case answers.(chan changes.Seat) <- m.Vacated.Seat:
			default:
			}
		}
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
	for w, reading := range p.followed {
		if !reading.TryLock() {
			continue
		}
		if socket, err := system.Duplicate(w.UnixConn); err == nil {
			_ = next.wire.send(&message{Elder: true}, socket) // if it fails, that gateway drains its connections
			socket.Close()
		}
		_ = w.Close()
		delete(p.followed, w)
		reading.Unlock()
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
func (p *Predecessor) take(g *gateway.Gateway, w *wire, m *message, socket system.Descriptor) {
	kept := m.Kept != "" && m.Supervisor == p.keeper.supervisorName()
	claimed := kept && p.keeper.claim(m.Kept, socket, m.Connection)
	err := w.say(&message{Taken: true})
	if claimed || !kept && err == nil {
		adopt(g, m.Connection, socket)
	} else {
		socket.Close()
	}
}

// Release is Consumers.Release in whichever earlier gateway has the member. If that has gone, so have its members.
func (p *Predecessor) Release(user, member string, batch uint64) (seat changes.Seat) {
	stored, _ := p.releases.LoadOrStore(member, make(chan changes.Seat, 2)) // one may answer the gateway that passed it on
	defer p.releases.Delete(member)
	answers, asked, timeout := stored.(chan changes.Seat), map[*wire]bool{}, time.After(releaseTime)
	for seat == "" {
		w, ended := p.nextToAsk(asked)
		if w == nil {
			return ""
		}
		if err := w.say(&message{Release: &release{user, member, batch}}); err != nil {
			continue
		}
		select {
		case seat = <-answers:
		case <-ended: // perhaps just after it answered, since it ends with its last member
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

func (p *Predecessor) nextToAsk(asked map[*wire]bool) (w *wire, ended <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for w, reading := range p.followed {
		if !asked[w] {
			asked[w] = true
			return w, reading.ended
		}
	}
	return nil, nil
}

// Close returns once TakeOver has adopted its last connection. It accepts nil.
func (p *Predecessor) Close() {
	if p == nil {
		return
	}
	p.mu.Lock()
	p.closed = true
	for w := range p.followed {
		_ = w.Close()
	}
	p.mu.Unlock()
	p.following.Wait()
}
