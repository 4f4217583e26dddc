package handover

import (
	"crypto/rand"
	"maps"
	"net"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/system"
)

// How a connection outlives any crash, even of a gateway that is giving or taking it.
//
// A gateway has its supervisor keep a second descriptor of each port, of each connection that has a trail, and of the
// memory that holds the trails. The supervisor knows them only by name. A port's name is its role, and no other is ever
// used twice. In place of an address, the memory has a briefing.
//
// A gateway that gives a connection away leaves its trail whole, as does one that crashes. Whoever is to serve it next,
// be it a successor, a gateway that salvages, or the giver taking it back, first makes a trail of its own for it. It then
// claims it: the supervisor swaps the old name for the new, if it still has the old. So each connection has just one trail
// at every moment, and just one claim succeeds. That makes it safe to offer what a gateway has left to all the others.

// spareDescriptors is how many a supervisor needs to hear its gateways, and to start more. Each gateway fits its clients to
// the limit, but the supervisor holds those of all. The system gives out the lowest, so a number shows how many are left.
const spareDescriptors = 64

// Stores is all that a supervisor keeps.
type Stores struct {
	name string // of the supervisor

	mu       sync.Mutex // guards what each store holds, too
	all      []*Store   // oldest first
	accepted acceptance
}

// acceptance is the settings that a gateway has last accepted.
type acceptance struct {
	settings []byte
	by       *Store
	at       time.Time
}

// AcceptedAt returns when a gateway last started with its files, or reloaded them.
func (all *Stores) AcceptedAt() time.Time {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.accepted.at
}

// NewStores returns none.
func NewStores() *Stores { return &Stores{name: rand.Text()} }

// Store is the descriptors that a supervisor keeps for one gateway.
type Store struct {
	stores      *Stores
	wire        wire
	ports, rest Ports
	left        bool // its gateway has ended, so the rest is on offer
	claims      atomic.Bool
	offers      chan struct{} // has one if there may be more to offer its gateway
}

// Open begins the store of a gateway that is starting. If it replaces one, it gets that one's ports, and the
// settings that were last accepted.
func (all *Stores) Open(conn *net.UnixConn, replaced *Store) *Store {
	s, unclaimed := &Store{stores: all, wire: wire{UnixConn: conn}, offers: make(chan struct{}, 1)}, new(Ports)
	all.mu.Lock()
	defer all.mu.Unlock()
	all.all = append(all.all, s)
	var settings []byte
	if replaced != nil {
		if settings = all.accepted.settings; settings != nil {
			all.accepted.by = s
		}
		s.ports.held, replaced.ports.held = replaced.ports.held, nil
		if !replaced.Claims() {
			unclaimed.held, replaced.rest.held = replaced.rest.held, nil
		}
	}
	go s.offer(unclaimed, settings, s.offers)
	return s
}

// Claims reports whether the gateway has said that it claims connections. One of an earlier release does not, and shuts
// its socket when it retires. What it leaves goes only to the gateway that replaces it.
func (s *Store) Claims() bool { return s.claims.Load() }

// offer sends the gateway its ports and what others have left, and later what more of them leave.
func (s *Store) offer(unclaimed *Ports, settings []byte, news <-chan struct{}) {
	s.sendCopies(&s.ports)
	s.sendCopies(unclaimed)
	unclaimed.Close()
	offered := map[*Store]bool{}
	for more := true; more; _, more = <-news {
		for _, left := range s.stores.leftOver() {
			if !offered[left] {
				offered[left] = true
				s.sendCopies(&left.rest)
			}
		}
		_ = s.wire.say(&message{Retired: true, Supervisor: s.stores.name, Accepted: settings}) // if the gateway has gone, Collect says so
		settings = nil
	}
}

// sendCopies sends under no lock, so that a frozen gateway holds up no other.
func (s *Store) sendCopies(from *Ports) {
	s.stores.mu.Lock()
	names := slices.Collect(maps.Keys(from.held))
	s.stores.mu.Unlock()
	for _, name := range names {
		if addr, socket, has := s.stores.duplicate(from, name); has {
			_ = s.wire.send(&message{Port: &port{name, addr}}, socket)
			socket.Close()
		}
	}
}

// duplicate drops what it has no descriptor for, since a client must not wait for a gateway that never hears of it.
func (all *Stores) duplicate(from *Ports, name Role) (addr string, socket system.Descriptor, ok bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	held, has := from.held[name]
	if !has {
		return "", none, false
	}
	socket, err := held.socket.Duplicate()
	if err != nil {
		from.drop(name)
	}
	return held.addr, socket, err == nil
}

func (all *Stores) leftOver() []*Store {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.all = slices.DeleteFunc(all.all, func(s *Store) bool { return s.left && len(s.rest.held) == 0 })
	return slices.DeleteFunc(slices.Clone(all.all), func(s *Store) bool { return !s.left })
}

// Collect acts on the gateway's messages until its socket is shut. It calls retired if the gateway says that it has.
func (s *Store) Collect(retired func()) {
	defer s.stopOffering()
	for {
		switch m, socket, err := s.wire.receive(); {
		case err != nil:
			return
		case m.Hello != nil:
			if s.claims.Store(true); !m.Hello.Resumes {
				s.accept(nil)
			}
		case m.Retired:
			s.accept(nil)
			retired()
		case m.Accepted != nil:
			s.accept(m.Accepted)
		default:
			granted := s.change(m, socket)
			if m.Claim != nil {
				_ = s.wire.say(&message{Claimed: &claimed{m.Claim.Serial, granted}})
			}
		}
	}
}

// accept is given nil if the gateway is of an earlier release, which reads the files and does not tell of them. So it is
// once it has retired, since its successor may be such.
func (s *Store) accept(settings []byte) {
	s.stores.mu.Lock()
	defer s.stores.mu.Unlock()
	if settings != nil || s.stores.accepted.by == s {
		s.stores.accepted = acceptance{settings, s, time.Now()}
	}
}

func (s *Store) stopOffering() {
	s.stores.mu.Lock()
	defer s.stores.mu.Unlock()
	close(s.offers)
	s.offers = nil
}

// change keeps a descriptor, lets go of one, or for a claim does both or neither.
func (s *Store) change(m *message, socket system.Descriptor) (granted bool) {
	s.stores.mu.Lock()
	defer s.stores.mu.Unlock()
	switch {
	case m.Claim != nil:
		granted = s.stores.drop(m.Claim.Name)
	case m.Port == nil:
		_ = s.part(Role(m.Released)).drop(Role(m.Released)) || s.stores.drop(Role(m.Released))
	}
	switch {
	case m.Port == nil:
	case m.Claim != nil && !granted:
		socket.Close()
	default:
		if isConnection(m.Port.Role) && int(socket) >= system.DescriptorLimit()-spareDescriptors {
			socket.Close()
			socket = none // its name still lets it be handed over, but a crash closes it
		}
		s.part(m.Port.Role).drop(m.Port.Role)
		s.part(m.Port.Role).hold(m.Port.Role, m.Port.Addr, socket)
	}
	return granted
}

func isConnection(name Role) bool {
	return !slices.Contains(roles, name) && path.Base(string(name)) != trailsName
}

func (s *Store) part(name Role) *Ports {
	if slices.Contains(roles, name) {
		return &s.ports
	}
	return &s.rest
}

func (all *Stores) drop(name Role) (had bool) {
	return slices.ContainsFunc(all.all, func(s *Store) bool { return s.Claims() && s.rest.drop(name) })
}

// HasPorts reports whether the gateway serves, or did when it crashed.
func (s *Store) HasPorts() bool {
	s.stores.mu.Lock()
	defer s.stores.mu.Unlock()
	return s.ports.Has(Plain)
}

// HasConnections reports whether it holds more than the memory of the trails.
func (s *Store) HasConnections() bool {
	s.stores.mu.Lock()
	defer s.stores.mu.Unlock()
	return len(s.rest.held) > 1
}

// DropPorts is for a gateway whose ports are now another's.
func (s *Store) DropPorts() {
	s.stores.mu.Lock()
	defer s.stores.mu.Unlock()
	s.ports.Close()
}

// Leave offers the connections and scripts of a gateway that has ended to the others. One that has handed over to its
// end has passed its scripts on.
func (s *Store) Leave(handedOver bool) {
	s.stores.mu.Lock()
	defer s.stores.mu.Unlock()
	if s.left = true; !s.Claims() || handedOver && len(s.rest.held) == 1 {
		s.rest.Close()
		return
	}
	for _, other := range s.stores.all {
		select {
		case other.offers <- struct{}{}:
		default:
		}
	}
}

// DropLeftOver is for when the gateway that serves will claim nothing.
func (all *Stores) DropLeftOver() {
	for _, s := range all.leftOver() {
		all.mu.Lock()
		s.rest.Close()
		all.mu.Unlock()
	}
}

// Stop asks the gateway to. One that claims still gets its answers.
func (s *Store) Stop() {
	if s.Claims() {
		_ = s.wire.say(&message{Refusal: "the supervisor is stopping"})
	} else {
		_ = s.wire.CloseWrite()
	}
}
