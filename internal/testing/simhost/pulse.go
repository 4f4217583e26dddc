package simhost

import (
	"cmp"
	"net"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/pulse"
)

// Starve is Pause for a process that only lacks cores: its pulse still answers.
func (p *Process) Starve() { p.paused, p.starved = true, !p.paused || p.starved }

// pulsePort answers from the network's events, with no thread. A cut loses its packets, and so does a frozen process.
type pulsePort struct {
	listener *listener
	pulse    *pulse.Pulse
	inbox    []pulse.Packet
}

// StartPulse implements host.PulseListener.
func (l *listener) StartPulse(s *pulse.Pulse) (host.PulsePort, error) {
	l.pulse = &pulsePort{listener: l, pulse: s}
	return l.pulse, nil
}

func (from *pulsePort) Ask(to net.Addr, packet pulse.Packet) {
	asker := from.listener.process
	w := asker.world
	name, port, _ := net.SplitHostPort(to.String())
	target := cmp.Or(w.routes[to.String()], w.machine(name))
	if asker.dead {
		return
	}
	w.link(asker.machine, target).carry(func() {
		l := target.process.listener(port)
		if l != nil && l.pulse != nil && (!l.process.paused || l.process.starved) && l.pulse.pulse.Answer(&packet) {
			w.link(target, asker.machine).carry(func() { from.inbox = append(from.inbox, packet) })
		}
	})
}

// carry sends a datagram.
func (l *link) carry(arrive func()) {
	l.from.world.After(l.latency(), func() {
		if l.open() || l.passesDatagrams && !l.to.off {
			arrive()
		}
	})
}

// CutConnections is Cut by a firewall that lets datagrams through.
func (w *World) CutConnections(a, b *Machine) {
	w.Cut(a, b)
	w.link(a, b).passesDatagrams, w.link(b, a).passesDatagrams = true, true
}

func (from *pulsePort) Receive() (packet pulse.Packet, ok bool) {
	if len(from.inbox) == 0 {
		return packet, false
	}
	packet, from.inbox = from.inbox[0], from.inbox[1:]
	return packet, true
}

func (from *pulsePort) Close() { from.listener.pulse = nil }
