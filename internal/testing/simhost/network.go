package simhost

import (
	"cmp"
	"fmt"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	maxRetransmit = 200 * time.Millisecond // from a heal until held data is sent again
	firstResend   = 208 * time.Millisecond // from its loss, if the world BacksOff
	keepAlive     = time.Minute            // until a connection to a machine that lost power fails
)

// link is the way from one machine to another.
type link struct {
	from, to        *Machine
	cut             bool
	passesDatagrams bool          // though it is cut
	delay, jitter   time.Duration // added to the world's
	clearAt         time.Duration // when the last packet that they have held up arrives
}

func (w *World) link(from, to *Machine) *link {
	key := [2]*Machine{from, to}
	if w.links[key] == nil {
		w.links[key] = &link{from: from, to: to}
	}
	return w.links[key]
}

func (l *link) open() bool { return !l.cut && !l.to.off }

// latency sends one packet, and returns how long it takes.
func (l *link) latency() time.Duration {
	w := l.from.world
	queued := l.from.Port.pass(w.now)
	if l.open() {
		queued = max(queued, l.to.Port.pass(w.now))
	}
	took := queued + w.Delay + l.delay + w.upTo(w.Jitter+l.jitter)
	if l.delay+l.jitter > 0 {
		l.clearAt = max(l.clearAt, w.now+took)
	}
	return took
}

// Port is a way onto the network that takes one packet at a time, in or out. Machines may share one.
type Port struct {
	PerPacket time.Duration
	// PerHandshake, unless it is zero, makes the machine's connections exposed. Encrypting one holds the port up for that long.
	PerHandshake time.Duration
	freeAt       time.Duration
}

// pass queues a packet, and returns how long until it is through.
func (p *Port) pass(now time.Duration) time.Duration {
	if p == nil {
		return 0
	}
	return p.hold(p.PerPacket, now)
}

func (p *Port) hold(d, now time.Duration) time.Duration {
	p.freeAt = max(p.freeAt, now) + d
	return p.freeAt - now
}

// Route makes later dials to an address reach that port of a machine, whatever its name.
func (w *World) Route(addr string, to *Machine) { w.routes[addr] = to }

// Cut parts two machines. Like TCP, their connections hold data until the cut heals.
func (w *World) Cut(a, b *Machine) {
	w.CutOneWay(a, b)
	w.CutOneWay(b, a)
}

// CutOneWay holds up what one machine sends to another. Open connections still
// carry data the other way, but no new one can be made.
func (w *World) CutOneWay(from, to *Machine) {
	l := w.link(from, to)
	l.cut, l.passesDatagrams = true, false
}

// Isolate cuts a machine from all that exist now.
func (w *World) Isolate(m *Machine) {
	for _, other := range w.machines {
		if other != m {
			w.Cut(m, other)
		}
	}
}

// Heal ends the cuts between two machines.
func (w *World) Heal(a, b *Machine) {
	w.link(a, b).cut, w.link(b, a).cut = false, false
	w.releaseHeld()
}

// HealAll ends every cut.
func (w *World) HealAll() {
	for _, l := range w.links {
		l.cut = false
	}
	w.releaseHeld()
}

// Slow adds delay and jitter to what one machine sends to another. Zeros undo it.
func (w *World) Slow(from, to *Machine, delay, jitter time.Duration) {
	l := w.link(from, to)
	l.delay, l.jitter = delay, jitter
}

// StillSlowFor returns for how long packets that Slow has delayed are on their way, and so hold up their connections.
func (w *World) StillSlowFor(from, to *Machine) time.Duration {
	return max(w.link(from, to).clearAt-w.now, 0)
}

func (w *World) releaseHeld() {
	w.held = slices.DeleteFunc(w.held, func(e *endpoint) bool {
		if !e.inbound.open() {
			return false
		}
		e.held = false
		if w.chance(w.ResetOnHeal) {
			e.reset()
		}
		w.schedule(&e.arrival, e.resendAt())
		return true
	})
}

// ResetConnections resets each of the process's connections with the given chance, at both ends.
func (p *Process) ResetConnections(chance float64) {
	for _, e := range p.endpoints {
		if p.world.chance(chance) {
			e.reset()
		}
	}
}

type listener struct {
	given   int // 1 from when Accept returns until its next call
	process *Process
	port    string
	backlog []*endpoint
	waiting waitList
	closed  bool
	pulse   *pulsePort // may be nil
}

// Listen listens on addr's port, whatever its host.
func (p *Process) Listen(addr string) (host.Listener, error) {
	_, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	if p.listener(port) != nil {
		return nil, fmt.Errorf("listen %s: %w", addr, syscall.EADDRINUSE)
	}
	l := &listener{process: p, port: port}
	p.listeners = append(p.listeners, l)
	return l, nil
}

func (p *Process) listener(port string) *listener {
	if p != nil {
		for _, l := range p.listeners {
			if l.port == port {
				return l
			}
		}
	}
	return nil
}

func (l *listener) Accept() (host.Conn, error) {
	l.given = 0
	l.process.block()
	l.process.await(&l.waiting, host.Never, func() bool { return l.closed || len(l.backlog) > 0 })
	if l.closed {
		return nil, net.ErrClosed
	}
	e := l.backlog[0]
	l.backlog, l.given = l.backlog[1:], 1
	return newConn(e), nil
}

func (l *listener) Arrivals() int {
	if l.closed {
		return 0
	}
	return len(l.backlog) + l.given
}

func (l *listener) Close() error {
	p := l.process
	if l.closed || p.dead {
		return net.ErrClosed
	}
	l.closed, p.listeners = true, remove(p.listeners, l)
	for _, e := range l.backlog {
		e.reset()
		e.close()
	}
	p.world.wakeAll(l.waiting)
	return nil
}

// Dial implements host.Host.
func (p *Process) Dial(addr string, timeout time.Duration) (host.Conn, error) {
	e, err := p.connect(addr, p.deadline(timeout))
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", addr, err)
	}
	return newConn(e), nil
}

func (p *Process) connect(addr string, deadline host.Instant) (*endpoint, error) {
	w := p.world
	p.block()
	name, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	target := cmp.Or(w.routes[addr], w.machine(name))
	if target == nil {
		return nil, &net.DNSError{Err: "no such host", Name: name, IsNotFound: true}
	}
	inTime := func(d time.Duration) bool {
		p.delay(min(d, p.trueTime(deadline)-w.now))
		return p.now() < deadline
	}
	out, back := w.link(p.machine, target), w.link(target, p.machine)
	p.dials++
	defer func() { p.dials-- }()
	for wait := out.latency(); inTime(wait); wait = max(host.DialGap(p.dials), out.latency()) {
		if !out.open() || !back.open() {
			continue
		}
		l := target.process.listener(port)
		if l == nil {
			if inTime(back.latency()) {
				return nil, syscall.ECONNREFUSED
			}
			break
		}
		client := newEndpoint(p, back, address(addr))
		server := newEndpoint(l.process, out, address(fmt.Sprintf("%s:%d", p.machine.name, 32768+w.dice.IntN(28000))))
		client.peer, server.peer = server, client
		l.backlog = append(l.backlog, server)
		w.wakeAll(l.waiting)
		if inTime(back.latency()) {
			return client, nil
		}
		client.close()
		break
	}
	return nil, os.ErrDeadlineExceeded
}

type address string

func (address) Network() string  { return "tcp" }
func (a address) String() string { return string(a) }
