package gateway

import "example.com/baton/internal/platform/rank"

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
}

// charge records what a client holds now. If that breaks the budget, it returns the client to close.
func (b *budget) charge(c *client, bytes int64) (greediest *client) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.total += bytes - b.holders[c]
	if delete(b.holders, c); bytes > 0 {
		if b.holders == nil {
			b.holders = map[*client]int64{}
		}
		b.holders[c] = bytes
	}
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
