package pubsub

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
)

// Door is a listener. Its clients may have sent commands before any worker has their sockets, so a poll waits for them.
type Door struct {
	host.Listener
	passed  atomic.Int64 // connections that have been handed to a worker, or turned away
	walking atomic.Int64 // those whose worker has yet to take them
}

// Pass counts such a connection, before the next Accept. Its worker must call taken once it has the socket.
func (d *Door) Pass() (taken func()) {
	d.walking.Add(1)
	d.passed.Add(1)
	return func() { d.walking.Add(-1) }
}

func (d *Door) greeting() (goesOn func() bool) {
	if g, ok := d.Listener.(host.Greeter); ok {
		return g.Greeting()
	}
	return nil
}

// busy asks in the order in which a connection moves, so that it misses none.
func (d *Door) busy() bool { return d.greeting() != nil || d.Arrivals() > 0 || d.walking.Load() > 0 }

// await blocks until the connections that have arrived so far have passed. Later ones cannot add to its wait.
func (d *Door) await(h host.Host, until host.Instant) {
	const pause = 50 * time.Microsecond
	greeting, all := d.greeting(), int64(d.Arrivals())
	all += d.passed.Load()
	for (greeting != nil && greeting() || d.Arrivals() > 0 && d.passed.Load() < all) && h.Now() < until {
		h.Sleep(pause)
	}
}

// Doors are a process's. One thread may add to them, and any may use them.
type Doors struct{ all atomic.Pointer[[]*Door] }

// Add returns a listener's door.
func (ds *Doors) Add(l host.Listener) *Door {
	d := &Door{Listener: l}
	ds.all.Store(new(append(ds.All(), d)))
	return d
}

// All lists them.
func (ds *Doors) All() []*Door {
	if all := ds.all.Load(); all != nil {
		return *all
	}
	return nil
}

// Busy reports whether a connection that no worker has may have sent a command.
func (ds *Doors) Busy() bool { return slices.ContainsFunc(ds.All(), (*Door).busy) }

// AfterArrivals calls then on another thread, once those connections have been handed to their workers.
func (ds *Doors) AfterArrivals(h host.Host, timeout time.Duration, then func()) {
	until := h.Now().Add(timeout)
	h.Go(func() {
		for _, d := range ds.All() {
			d.await(h, until)
		}
		then()
	})
}
