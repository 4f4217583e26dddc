package simhost

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
)

// origin is the time of day at which every world begins.
var origin = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Machine has a name on the network, a clock and a disk, and runs one process at a time.
type Machine struct {
	// Naps counts those of all its processes, which take them only when they have a beat.
	Naps int
	// Writes counts those to its attached sockets, and Runs those of them that go to another machine than the last did.
	Writes, Runs int
	lastWritten  *Machine

	// Port limits the machine's packets, unless it is nil.
	Port *Port
	// ByteTime is what it takes to send a byte, on each connection that is made while it is set.
	ByteTime time.Duration

	world   *World
	name    string
	disk    *Disk
	process *Process // nil if none runs
	off     bool
	cuts    int // of its power

	// The clock read clockAt at the true time clockSince, and has run at rate since.
	clockAt, clockSince time.Duration
	rate                float64
	wallOffset          time.Duration
	clockStopped        bool // since clockSince
}

// NewMachine adds a machine with an empty disk. Its addresses are name:port.
func (w *World) NewMachine(name string) *Machine {
	if w.machine(name) != nil {
		panic("simhost: two machines are named " + name)
	}
	m := &Machine{world: w, name: name, rate: 1}
	m.disk = newDisk(m)
	w.machines = append(w.machines, m)
	return m
}

func (w *World) machine(name string) *Machine {
	if i := slices.IndexFunc(w.machines, func(m *Machine) bool { return m.name == name }); i >= 0 {
		return w.machines[i]
	}
	return nil
}

// Name returns the machine's name.
func (m *Machine) Name() string { return m.name }

// Disk returns the handle for the disk's faults.
func (m *Machine) Disk() *Disk { return m.disk }

// Process returns the running process, or nil.
func (m *Machine) Process() *Process { return m.process }

// Boot turns the machine on if need be, and starts a process with no threads.
func (m *Machine) Boot() *Process {
	if m.process != nil {
		panic("simhost: " + m.name + " already runs a process")
	}
	w := m.world
	m.process = &Process{
		world: w, machine: m,
		clockOffset: time.Second + w.upTo(1000*time.Hour),
		random:      rand.NewPCG(w.dice.Uint64(), w.dice.Uint64()),
	}
	if m.off {
		m.off = false
		w.releaseHeld()
	}
	return m.process
}

// PowerCut turns the machine off until the next Boot. The network hears nothing
// of it, and the disk keeps only a random part of what was not synced.
func (m *Machine) PowerCut() {
	m.off = true
	m.cuts++
	m.disk.losePower()
	if m.process != nil {
		m.process.end((*endpoint).vanish)
	}
}

// JumpWall moves the time of day.
func (m *Machine) JumpWall(d time.Duration) { m.wallOffset += d }

// SetClockRate makes the machine's clocks and timers run at this multiple of true time.
func (m *Machine) SetClockRate(rate float64) {
	m.clockAt, m.clockSince, m.rate = m.clock(), m.world.now, rate
}

func (m *Machine) stopClock() {
	m.SetClockRate(m.rate)
	m.clockStopped = true
}

// startClock also puts the time of day right, as a hypervisor or NTP would.
func (m *Machine) startClock() {
	if m.clockStopped {
		m.wallOffset += m.world.now - m.clockSince
		m.clockSince, m.clockStopped = m.world.now, false
	}
}

func (m *Machine) clock() time.Duration {
	if m.clockStopped {
		return m.clockAt
	}
	return m.clockAt + time.Duration(float64(m.world.now-m.clockSince)*m.rate)
}

// Process is one run of a program on a machine.
type Process struct {
	world       *World
	machine     *Machine
	clockOffset time.Duration
	random      *rand.PCG

	dead, paused bool
	starved      bool // the pause leaves its pulse running
	threads      []*thread
	frozen       []*thread // due to run, but paused
	listeners    []*listener
	endpoints    []*endpoint // open ones
	dials        int         // under way
}

var _ host.Host = (*Process)(nil)

// Kill ends the process as SIGKILL would. Its connections end or are reset, and
// its unsynced writes stay in the page cache. A thread that kills its own process does not return.
func (p *Process) Kill() { p.end((*endpoint).abandon) }

func (p *Process) end(drop func(*endpoint)) {
	if p.dead {
		return
	}
	w := p.world
	p.dead, p.machine.process = true, nil
	p.machine.startClock()
	for len(p.endpoints) > 0 {
		drop(p.endpoints[len(p.endpoints)-1])
	}
	p.machine.disk.recount()
	w.doomed = append(w.doomed, p.threads...)
	p.threads, p.frozen = nil, nil
	if w.current == nil {
		w.unwindDoomed()
	} else if w.current.process == p {
		p.park(nil, never)
	}
}

// Alive reports whether the process has not ended.
func (p *Process) Alive() bool { return !p.dead }

// Pause freezes the threads, as SIGSTOP would. The clock runs on, and the
// machine still accepts connections and data.
func (p *Process) Pause() { p.paused, p.starved = true, false }

// PauseWithClock is Pause for a virtual machine whose clock stops too, so that no timer shows the pause.
func (p *Process) PauseWithClock() {
	p.Pause()
	if !p.machine.clockStopped {
		p.machine.stopClock()
	}
}

// Resume undoes either kind of pause.
func (p *Process) Resume() {
	if !p.dead {
		p.machine.startClock()
	}
	p.world.wakeAll(p.frozen)
	p.paused, p.starved, p.frozen = false, false, nil
}

// Now implements host.Host. A preemption falls after the reading, which is then stale.
func (p *Process) Now() host.Instant {
	t := p.now()
	p.call()
	return t
}

func (p *Process) now() host.Instant { return host.Instant(p.clockOffset + p.machine.clock()) }

func (p *Process) deadline(timeout time.Duration) host.Instant {
	if timeout < 0 || timeout > never/4 {
		return host.Never
	}
	return p.now().Add(timeout)
}

// trueTime returns when the process's clock will have reached t.
func (p *Process) trueTime(t host.Instant) time.Duration {
	if t == host.Never {
		return never
	}
	return p.world.now + time.Duration(float64(t.Sub(p.now()))/p.machine.rate) + 1
}

// Wall implements host.Host.
func (p *Process) Wall() time.Time { return origin.Add(p.machine.clock()).Add(p.machine.wallOffset) }

// Uptime implements host.Host.
func (p *Process) Uptime() host.Uptime {
	m := p.machine
	return host.Uptime{Origin: fmt.Sprint(m.name, " ", m.cuts), Ms: m.clock().Milliseconds()}
}

// Random implements host.Host.
func (p *Process) Random() uint64 { return p.random.Uint64() }

// Nap implements host.Host.
func (p *Process) Nap(d time.Duration) {
	p.machine.Naps++
	p.Sleep(d)
}

// Sleep implements host.Host.
func (p *Process) Sleep(d time.Duration) {
	deadline := p.deadline(max(d, time.Microsecond))
	for p.now() < deadline {
		until := p.trueTime(deadline)
		if until != never {
			until += p.world.upTo(maxWakeDelay)
		}
		p.park(nil, until)
	}
}
