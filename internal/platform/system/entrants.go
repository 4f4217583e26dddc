package system

import (
	"errors"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// A client can finish its half of a handshake, and send a command, before the server has finished its own. Waiting for
// every handshake would let any stranger stall the waiter. So one counts only while the next step is the server's.

// entrant is a connection to a port with TLS, until the program has dealt with it.
type entrant struct {
	tcp    *net.TCPConn
	fd     int32
	list   *entrants
	idle   atomic.Bool // it has acted on all that it has read
	listed atomic.Bool // its client may be able to send a command
}

// entrants has those of a port that are listed.
type entrants struct {
	mu  sync.Mutex
	all map[*entrant]bool
}

func (es *entrants) newEntrant(tcp *net.TCPConn) *entrant {
	e := &entrant{tcp: tcp, list: es}
	_ = withDescriptor(tcp, func(fd int) error { e.fd = int32(fd); return nil }) // nobody can have closed it yet
	return e
}

// setListed accepts nil.
func (e *entrant) setListed(listed bool) {
	if e == nil || e.listed.Swap(listed) == listed {
		return
	}
	e.list.mu.Lock()
	defer e.list.mu.Unlock()
	if listed {
		e.list.all[e] = true
	} else {
		delete(e.list.all, e)
	}
}

// awaitByte returns the client's next byte, and leaves it to be read. Whoever reads next meets any error again.
func (e *entrant) awaitByte() (next byte) {
	e.idle.Store(true)
	defer e.idle.Store(false)
	if raw, err := e.tcp.SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) (done bool) {
			next, err = peek(int(fd))
			return !errors.Is(err, unix.EAGAIN)
		})
	}
	return next
}

func (es *entrants) busy() []*entrant {
	es.mu.Lock()
	all := slices.Collect(maps.Keys(es.all))
	es.mu.Unlock()
	return stillBusy(all)
}

// stillBusy drops those that are dealt with, or that wait for their clients. It asks the kernel first, since input
// leaves that only once its entrant is not idle.
func stillBusy(some []*entrant) (busy []*entrant) {
	if len(some) == 0 {
		return nil
	}
	fds := make([]unix.PollFd, len(some))
	for i, e := range some {
		fds[i] = unix.PollFd{Fd: e.fd, Events: unix.POLLIN}
	}
	_, err := unix.Poll(fds, 0)
	for i, e := range some {
		if (err != nil || fds[i].Revents != 0 || !e.idle.Load()) && e.listed.Load() {
			busy = append(busy, e)
		}
	}
	return busy
}

// Greeting implements host.Greeter.
func (l *Listener) Greeting() (goesOn func() bool) {
	if l.greeter == nil || l.open.Err() != nil {
		return nil
	}
	queued := l.queued()
	all, busy := int64(queued)+l.entered.Load(), l.entrants.busy()
	if queued == 0 && len(busy) == 0 {
		return nil
	}
	return func() bool {
		if queued > 0 && (l.queued() == 0 || l.entered.Load() >= all) {
			queued, busy = 0, l.entrants.busy()
		}
		busy = stillBusy(busy)
		return queued > 0 || len(busy) > 0
	}
}

// queued counts the connections that are about to be entrants, if the port lets them do without TLS.
func (l *Listener) queued() int {
	if l.arrivals == nil || l.stalled.Load() || len(l.handshakes) == cap(l.handshakes) { // then they wait for strangers
		return 0
	}
	return l.arrivals.count()
}
