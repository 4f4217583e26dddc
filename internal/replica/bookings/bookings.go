// Package bookings reserves memory on replicas for large writes.
//
// A write may take far more memory than its record, and a replica cannot refuse to apply it. An active knows each
// replica's room from heartbeats, but so does every other active. So before such a write is logged, it books its room.
//
// The booking goes with the heartbeats to each replica. That grants it if it fits beside those that it has granted, and
// refuses it if it does not fit at all. In between it waits for those to be applied or withdrawn.
package bookings

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/rank"
	"example.com/baton/internal/storage/record"
)

// bookedTime is how long room stays booked for a write that is never applied.
const bookedTime = 10 * time.Second

// Booking asks a replica for room.
type Booking struct {
	ID        uint64
	Partition record.PartitionID
	Bytes     int64
}

// News is what a heartbeat tells a peer: the sender's bookings there, and its answers to the peer's.
type News struct {
	Asks             []Booking `cbor:",omitempty"`
	Granted, Refused []uint64  `cbor:",omitempty"`
}

type bookingState uint8

const (
	undecided bookingState = iota
	granted
	refused
	spent // its write has been applied
)

// booking is one between this node and a peer.
type booking struct {
	Booking
	peer  partmap.NodeID
	state bookingState
	until host.Instant
}

// Book is a node's. It is safe for concurrent use.
type Book struct {
	mu          rank.Mutex[rank.Leaf]
	made, taken []booking
}

// NewsFor returns what to tell a peer, or nil.
func (b *Book) NewsFor(peer partmap.NodeID, now host.Instant) *News {
	b.mu.Lock()
	defer b.mu.Unlock()
	lapsed := func(o booking) bool { return now >= o.until }
	b.made, b.taken = slices.DeleteFunc(b.made, lapsed), slices.DeleteFunc(b.taken, lapsed)
	if len(b.made)+len(b.taken) == 0 {
		return nil
	}
	news := &News{}
	for _, o := range b.made {
		if o.peer == peer {
			news.Asks = append(news.Asks, o.Booking)
		}
	}
	for _, o := range b.taken {
		switch {
		case o.peer != peer || o.state == undecided:
		case o.state == refused:
			news.Refused = append(news.Refused, o.ID)
		default:
			news.Granted = append(news.Granted, o.ID)
		}
	}
	return news
}

// Hear takes a peer's news, which may be nil. Room is what this node has left under its memory limit.
func (b *Book) Hear(peer partmap.NodeID, news *News, room int64, now host.Instant) {
	b.mu.Lock()
	defer b.mu.Unlock()
	news = cmp.Or(news, &News{})
	for i, o := range b.made {
		if o.peer == peer && slices.Contains(news.Granted, o.ID) {
			b.made[i].state = granted
		} else if o.peer == peer && slices.Contains(news.Refused, o.ID) {
			b.made[i].state = refused
		}
	}
	b.taken = slices.DeleteFunc(b.taken, func(o booking) bool { return o.peer == peer && !slices.Contains(news.Asks, o.Booking) })
	for _, ask := range news.Asks {
		i := slices.IndexFunc(b.taken, func(o booking) bool { return o.Booking == ask })
		if i < 0 {
			i, b.taken = len(b.taken), append(b.taken, booking{Booking: ask, peer: peer, until: now.Add(2 * bookedTime)})
		}
		switch o := &b.taken[i]; {
		case o.state != undecided:
		case o.Bytes > room:
			o.state = refused
		case o.Bytes <= room-b.grantedBytes():
			o.state = granted
		}
	}
}

func (b *Book) grantedBytes() (bytes int64) {
	for _, o := range b.taken {
		if o.state == granted {
			bytes += o.Bytes
		}
	}
	return bytes
}

// Spend is told what a copy has grown by in applying a long record. The node's own count has that from now on.
func (b *Book) Spend(p record.PartitionID, growth int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if i := slices.IndexFunc(b.taken, func(o booking) bool { return o.Partition == p && o.state == granted && growth > o.Bytes/2 }); i >= 0 {
		b.taken[i].state = spent
	}
}

// Outcome says whether every replica has granted a booking, and it leaves this node the room that it has granted.
func (b *Book) Outcome(id uint64, room int64) (fits, decided bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, state := range [...]bookingState{refused, undecided} {
		if slices.ContainsFunc(b.made, func(o booking) bool { return o.ID == id && o.state == state }) {
			return false, state == refused
		}
	}
	return b.grantedBytes() <= max(room, 0), true
}

// Ask books room on some peers.
func (b *Book) Ask(ask Booking, peers []partmap.NodeID, now host.Instant) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, peer := range peers {
		b.made = append(b.made, booking{Booking: ask, peer: peer, until: now.Add(bookedTime)})
	}
}

// Withdraw gives a booking up.
func (b *Book) Withdraw(id uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.made = slices.DeleteFunc(b.made, func(o booking) bool { return o.ID == id })
}
