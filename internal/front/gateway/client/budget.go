package client

import (
	"sync/atomic"

	"example.com/baton/internal/platform/rank"
)

// smallBytes is the memory that any client may hold without asking the budget.
const smallBytes = 64 << 10

// budget bounds the memory that clients hold: their input, their requests and their replies.
//
// A reply's size is known only once it has come, and a link must never wait for one client, so there is
// no refusing a reply. Instead, whoever holds the most is shed when all together hold too much.
type budget struct {
	limit int64

	mu         rank.Mutex[rank.Leaf]
	holders    [holdings]map[*client]int64
	bytes      [holdings]atomic.Int64
	shortSince atomic.Int64 // when the elements last reached half the limit
}

// holding is what a client's memory counts as.
type holding uint8

const (
	sheddable holding = iota
	// remnants are what is left once a client that has written has been shed (dropping.go).
	remnants
	// elements count apart from the limit (unread.go).
	elements
	holdings
)

// charge records what a client holds now. If that breaks the budget, it returns the client to shed.
func (b *budget) charge(c *client, as holding, bytes int64) (greediest *client) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if as == elements && b.held(elements) < b.limit/2 {
		b.shortSince.Store(int64(c.worker.Now))
	}
	for other := range holdings {
		if other != as {
			b.enter(c, other, 0)
		}
	}
	b.enter(c, as, bytes)
	// Some room always stays, or clients that do not read could have all others shed.
	if as != sheddable || b.held(sheddable) <= max(b.limit-b.held(remnants), b.limit/4) {
		return nil
	}
	var most int64
	for holder, held := range b.holders[sheddable] {
		if held > most || held == most && holder.state.ID < greediest.state.ID {
			greediest, most = holder, held
		}
	}
	b.enter(greediest, sheddable, 0)
	return greediest
}

func (b *budget) enter(c *client, as holding, bytes int64) {
	b.bytes[as].Add(bytes - b.holders[as][c])
	if delete(b.holders[as], c); bytes > 0 {
		if b.holders[as] == nil {
			b.holders[as] = map[*client]int64{}
		}
		b.holders[as][c] = bytes
	}
}

func (b *budget) held(as holding) int64 { return b.bytes[as].Load() }

// used is what counts against the limit.
func (b *budget) used() int64 { return b.held(sheddable) + b.held(remnants) }

// trackingRoom is the memory for tracked keys. They give way to buffers, since to forget one costs only a read.
func (b *budget) trackingRoom() int64 { return max((b.limit-b.used())/2, b.limit/16) }

// isScarce reports that memory is short, and that shedding more clients may not free it.
func (b *budget) isScarce() bool { return b.held(remnants) > 0 && b.used() > b.limit }
