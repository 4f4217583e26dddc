package partition

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// In a healthy cluster, a turn's hundreds of replies wait for the same few frames. So they can share one gate, which
// opens when all those frames are complete.
//
// A Gate trusts a frame only while its own active stays calm. A SharedGate asks that of all the node's actives, and so
// needs one counter for any number of replies. If that moves, or a frame is dropped, the gate is broken. Each reply then
// gets a Gate of its own again, made from its Stub, which asks its copy. So role changes need know nothing of sharing.

// leaseMargin is how much of its lease a read must have left, to share a gate. One that runs out would break the gate.
const leaseMargin = 3 * time.Millisecond

// RouteID is the same for the actives whose frames go to the same replicas, and so are complete at about the same time.
type RouteID **frame.Queue

// Awaited is all that a reply waits for, as long as its node stays calm.
type Awaited struct {
	Stub
	Route         RouteID
	unsaved, call *frame.Frame // either may be nil
	leaseUntil    host.Instant // of a read that has a lease in place of a call, and otherwise 0
}

// NeedsSync reports whether the reply waits for a disk.
func (a *Awaited) NeedsSync() bool { return a.unsaved != nil }

// Stub is enough of a gate to make it again.
type Stub struct {
	lead  *lead
	index record.Index
	wrote bool
}

// Gate returns one that trusts no frame. Pass a time read after the command ran.
func (s Stub) Gate(c *Copy, now host.Instant) Gate {
	g := Gate{copy: c, lead: s.lead, index: s.index, branch: s.lead.branch.ID, wrote: s.wrote}
	if !s.wrote {
		g.tenure, g.readBy = s.lead.tenure, now
	}
	return g
}

// MayShare reports whether a SharedGate can stand in for the gate of a command that began at some time, and if so sets a.
func (g *Gate) MayShare(began host.Instant, a *Awaited) bool {
	l := g.lead
	if l == nil || g.mail != 0 {
		return false
	}
	*a = Awaited{Stub: Stub{l, g.index, g.wrote}, Route: l.routeID.Load()}
	calm := l.calm.Load()
	if !g.saved {
		if g.frame == nil || g.calm != calm {
			return false
		}
		a.unsaved = g.frame
	}
	switch {
	case g.readBy == 0:
		return true
	case g.call.frame != nil:
		a.call = g.call.frame
		return g.call.calm == calm
	}
	a.leaseUntil = g.leaseUntil
	return g.readBy == host.Never && began.Add(leaseMargin) < g.leaseUntil
}

// SharedGate holds back any number of replies. Its zero value has none.
type SharedGate struct {
	frames     []*frame.Frame // not yet seen to be complete
	lastCall   *frame.Frame   // which is among them
	leaseUntil host.Instant   // the earliest that has yet to be checked, or 0
}

// Add has the gate hold one more reply.
func (g *SharedGate) Add(a *Awaited) {
	if a.call != g.lastCall && a.call != nil {
		g.lastCall = a.call
		g.await(a.call)
	}
	if a.unsaved != nil {
		g.await(a.unsaved)
	}
	if a.leaseUntil != 0 {
		g.leaseUntil = min(cmp.Or(g.leaseUntil, host.Never), a.leaseUntil)
	}
}

func (g *SharedGate) await(f *frame.Frame) {
	for _, known := range slices.Backward(g.frames) {
		if known == f {
			return
		}
	}
	g.frames = append(g.frames, f)
}

// Stamp checks the leases against a reading of the clock taken after the last command ran.
func (g *SharedGate) Stamp(now host.Instant) {
	if now < g.leaseUntil {
		g.leaseUntil = 0
	}
}

// Poll says whether a stamped gate has opened, or never will. If neither, the watch's waker is posted later.
//
// It reads the frames first and the counter second, for the reason that lead.pollFrame gives.
func (g *SharedGate) Poll(w *CalmWatch) (open, broken bool) {
	for n := len(g.frames); n > 0; n-- {
		f := g.frames[n-1]
		if !f.Progress().Settled() && f.Await(w.waker) {
			w.await()
			return false, !w.Holds() || g.leaseUntil != 0
		}
		if !f.Progress().Complete() {
			return false, true
		}
		g.frames[n-1], g.frames = nil, g.frames[:n-1]
	}
	open = w.Holds() && g.leaseUntil == 0
	return open, !open
}

// Reset empties the gate, for other replies.
func (g *SharedGate) Reset() {
	clear(g.frames)
	*g = SharedGate{frames: g.frames[:0]}
}

// calm is lead.calm for the whole node: disturb raises both.
type calm struct {
	count atomic.Uint32

	mu      rank.Mutex[rank.Leaf]
	watches []*CalmWatch // to be woken at the next change
}

// Post wakes the watches.
func (k *calm) Post() {
	k.mu.Lock()
	watches := k.watches
	k.watches = nil
	k.mu.Unlock()
	for _, w := range watches {
		w.listed.Store(false)
		w.waker.Post()
	}
}

// CalmWatch tells whether the node has stayed calm since Renew. One serves all the shared gates of a waker.
type CalmWatch struct {
	calm   *calm
	waker  loop.Waker
	count  uint32
	listed atomic.Bool
}

// WatchCalm returns a watch, which must be closed.
func (e *Env) WatchCalm(waker loop.Waker) *CalmWatch { return &CalmWatch{calm: &e.calm, waker: waker} }

// Renew starts the watch afresh. No gate may depend on it at the time, and it must come before whatever sets the Awaited
// of the next: an active that is disturbed in between then shows in one or the other.
func (w *CalmWatch) Renew() { w.count = w.calm.count.Load() }

// Holds reports whether the node has stayed calm.
func (w *CalmWatch) Holds() bool { return w.calm.count.Load() == w.count }

func (w *CalmWatch) await() {
	if k := w.calm; !w.listed.Load() {
		w.listed.Store(true)
		k.mu.Lock()
		k.watches = append(k.watches, w)
		k.mu.Unlock()
	}
}

// Close lets go of the waker.
func (w *CalmWatch) Close() {
	k := w.calm
	k.mu.Lock()
	defer k.mu.Unlock()
	k.watches = slices.DeleteFunc(k.watches, func(other *CalmWatch) bool { return other == w })
}
