package conn

import (
	"container/list"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
)

// Kind is what a connection counts as on a roster.
type Kind uint8

// The kinds.
const (
	Stranger Kind = iota // it has never logged in
	User
	Moved // it is a User that another gateway has seated, so it has room even past the limit
	Peer  // it is from a node of the cluster, so it always has room and takes none
)

// KindOf returns that of a new client with these rights.
func KindOf(rights auth.Rights) Kind {
	if rights == 0 {
		return Stranger
	}
	return User
}

// seat is a connection's place on its roster.
type seat struct {
	id       uint64
	peer     bool
	stranger *list.Element // nil once it has logged in
}

// member is a pointer to a type that embeds Conn.
type member interface{ place() *seat }

func (c *Conn) place() *seat { return &c.seat }

// Roster lists the connections of all workers. When it is full, the oldest stranger makes way for a new one. A user logs
// in within a round trip, so strangers who hold connections open cannot keep users out. It is safe for concurrent use.
type Roster[C member] struct {
	limit atomic.Int64 // not under mu, since a forwarder is started under a lock of the same rank

	mu        rank.Mutex[rank.Connections]
	held      int
	lent      int // descriptors
	lentSeats int // as many of those as were not spare
	seated    map[uint64]C
	strangers list.List // of C, oldest first
	peers     int
	shut      bool
}

// SetLimit says how many clients there is room for. A lower limit closes nobody.
func (r *Roster[C]) SetLimit(clients int) { r.limit.Store(int64(clients)) }

// Hold changes how many seats are kept for connections that are to move here.
func (r *Roster[C]) Hold(more int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.held += more
}

// Lend sets more descriptors aside for another use, or fewer. Those beyond the spare ones each need a free seat.
// It also returns how many seats that comes to in all.
func (r *Roster[C]) Lend(more, spare int) (lent bool, seats int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if seats = max(r.lent+more-spare, 0); seats > r.lentSeats && seats-r.lentSeats > r.free() {
		return false, seats
	}
	r.lent, r.lentSeats = r.lent+more, seats
	return true, seats
}

// Shut has the roster take only peers from now on.
func (r *Roster[C]) Shut() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.shut = true
}

// Seat lists a connection if there is room. The caller must close the stranger that made way, if one did.
func (r *Roster[C]) Seat(c C, id uint64, kind Kind) (room bool, ousted C) {
	r.mu.Lock()
	defer r.mu.Unlock()
	needsRoom := kind == Stranger || kind == User
	if needsRoom && r.full() && r.strangers.Len() > 0 {
		ousted = r.strangers.Remove(r.strangers.Front()).(C)
		delete(r.seated, ousted.place().id)
	}
	if kind != Peer && r.shut || needsRoom && r.full() {
		return false, ousted
	}
	if r.seated == nil {
		r.seated = map[uint64]C{}
	}
	s := c.place()
	r.seated[id], s.id = c, id
	switch kind {
	case Stranger:
		s.stranger = r.strangers.PushBack(c)
	case Peer:
		s.peer = true
		r.peers++
	case User, Moved:
	}
	return true, ousted
}

func (r *Roster[C]) free() int {
	return int(r.limit.Load()) - (len(r.seated) - r.peers + r.held + r.lentSeats)
}

func (r *Roster[C]) full() bool { return r.free() <= 0 }

// TurnAway closes a connection for which there was no room. It blocks briefly.
func (r *Roster[C]) TurnAway(c host.Conn) {
	r.mu.Lock()
	shut := r.shut
	r.mu.Unlock()
	if !shut {
		c.SetTimeout(10 * time.Millisecond)
		_, _ = c.Write([]byte("-ERR max number of clients reached\r\n"))
	}
	_ = c.Close()
}

// Recognize notes that a connection is no stranger any more. Call it on its worker.
func (r *Roster[C]) Recognize(c *Conn) {
	if c.seat.stranger != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.strangers.Remove(c.seat.stranger)
		c.seat.stranger = nil
	}
}

// Remove takes a connection off the roster, if it is still there. Call it on its worker.
func (r *Roster[C]) Remove(c *Conn) {
	r.Recognize(c)
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.seated, c.seat.id)
	if c.seat.peer {
		c.seat.peer = false
		r.peers--
	}
}

// Find returns the connection with an id, or nil.
func (r *Roster[C]) Find(id uint64) C {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.seated[id]
}

// Count includes the peers.
func (r *Roster[C]) Count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.seated)
}

// All returns the connections, oldest first.
func (r *Roster[C]) All() (all []C) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(r.seated)) {
		all = append(all, r.seated[id])
	}
	return all
}
