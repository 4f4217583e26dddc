package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
)

// A door is a listener. Its clients may have sent commands before any worker has their sockets, so a poll waits for them.
type door struct {
	host.Listener
	passed  atomic.Int64 // connections that have been handed to a worker, or turned away
	walking atomic.Int64 // those whose worker has yet to take them
}

// arrivalPause is how soon a poll looks again.
const arrivalPause = 50 * time.Microsecond

func (g *Gateway) allDoors() []*door {
	if doors := g.doors.Load(); doors != nil {
		return *doors
	}
	return nil
}

// busy asks in the order in which a connection moves, so that it misses none.
func (d *door) busy() bool { return d.Arrivals() > 0 || d.walking.Load() > 0 }

// awaitArrivals blocks until the connections that have arrived so far have passed. Later ones cannot add to its wait.
func (d *door) awaitArrivals(h host.Host, until host.Instant) {
	all := int64(d.Arrivals())
	for all += d.passed.Load(); d.Arrivals() > 0 && d.passed.Load() < all && h.Now() < until; {
		h.Sleep(arrivalPause)
	}
}

// afterInput has each worker call done once it has acted on all that has reached the gateway.
func (w *worker) afterInput(done func()) {
	doors, until := w.allDoors(), w.now.Add(w.cfg.Timeout)
	if !slices.ContainsFunc(doors, (*door).busy) {
		for _, other := range w.workers {
			other.AfterInput(done)
		}
		return
	}
	w.host.Go(func() {
		for _, d := range doors {
			d.awaitArrivals(w.host, until)
		}
		for _, other := range w.workers {
			other.Do(func() { other.AfterInput(done) }) // behind the new sockets
		}
	})
}
