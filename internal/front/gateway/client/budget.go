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
// no refusing a reply. Instead, whoever holds the most is closed when all together hold too much.
type budget struct {
	limit int64

	mu      rank.Mutex[rank.Leaf]
	total   int64
	holders map[*client]int64
	// Those that cannot be closed count apart (unread.go). sparedBytes is their sum.
	spared      map[*client]int64
	sparedBytes atomic.Int64
	shortSince  atomic.Int64 // when that last reached half the limit
}

// spare records what a spared client holds now.
func (b *budget) spare(c *client, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.total += enter(&b.holders, c, 0)
	if b.sparedBytes.Load() < b.limit/2 {
		b.shortSince.Store(int64(c.worker.Now))
	}
	b.sparedBytes.Add(enter(&b.spared, c, bytes))
}

// enter sets what a client holds, and returns by how much that has grown.
func enter(holders *map[*client]int64, c *client, bytes int64) (grown int64) {
	grown = bytes - (*holders)[c]
	if delete(*holders, c); bytes > 0 {
		if *holders == nil {
			*holders = map[*client]int64{}
		}
		(*holders)[c] = bytes
	}
	return grown
}

// charge records what a client holds now. If that breaks the budget, it returns the client to close.
func (b *budget) charge(c *client, bytes int64) (greediest *client) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.total += enter(&b.holders, c, bytes)
	b.sparedBytes.Add(enter(&b.spared, c, 0))
	if b.total <= b.limit {
		return nil
	}
	var most int64
	for holder, held := range b.holders {
		if held > most || held == most && holder.state.ID < greediest.state.ID {
			greediest, most = holder, held
		}
	}
	b.total -= most
	delete(b.holders, greediest)
	return greediest
}

func (b *budget) used() int64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.total
}
