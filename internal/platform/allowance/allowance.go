// Package allowance bounds the memory that a node uses on its clients' behalf, by having them ask first.
//
// The allowance is cut into fixed pools: for each use, one for small claims and one for large. So a crowd that waits
// for megabytes holds up nobody who needs kilobytes. Work that holds one use's memory may wait for a later use's, but
// never for an earlier one's, so pools cannot deadlock with each other.
//
// A pool serves claims in order. A claim can grow, as a request does while it arrives, so it can happen that every
// holder in a pool is waiting for more. The one that holds the most then goes ahead, past the pool's size. It stays the
// largest until it is done, so at most one claim overdraws a pool. The same rule serves a claim that is larger than its
// whole pool.
//
// Nothing here blocks. A claim that has to wait is woken when it is worth asking again.
package allowance

import (
	"slices"
	"sync/atomic"

	"example.com/baton/internal/platform/rank"
)

// MaxBytes is the largest allowance, and the default.
const MaxBytes = 512 << 20

// largeBytes is where large claims begin.
const largeBytes = 2 << 20

// Use is what memory is for.
type Use uint8

// The uses.
const (
	Requests Use = iota // and transactions that are being queued
	Borrowed            // by the homes of transactions, which wait for their lenders' Replies
	Replies             // and the commands and scripts that make them
	Batches             // of streams
	// Standing is for what a connection may keep for ever, such as watches. Nobody can wait for that, so only Try for it.
	Standing
	// Recalled is for the strings that a stream keeps between batches, to save work. Only Try for it.
	Recalled
	uses
)

// sixteenths divides the allowance among each use's small and large claims. Borrowed, Standing and Recalled come on top.
var sixteenths = [uses][2]int64{Requests: {1, 3}, Borrowed: {2, 2}, Replies: {2, 6}, Batches: {1, 3}, Standing: {2, 2}, Recalled: {1, 0}}

// Allowance is safe for concurrent use.
type Allowance struct {
	bytes int64
	pools [uses][2]pool

	mu    rank.Mutex[rank.Leaf]
	lanes map[string]*[2]pool // by user
}

type pool struct {
	size    int64
	used    atomic.Int64 // written under mu, like waiting
	waiting atomic.Int32 // the length of line
	waits   atomic.Uint64

	mu   rank.Mutex[rank.Leaf]
	line []*Claim
	// stuck is the part of used that the claims in line hold.
	stuck int64
}

// New returns an allowance of so many bytes.
func New(bytes int64) *Allowance {
	a := &Allowance{bytes: bytes, lanes: map[string]*[2]pool{}}
	for use := range a.pools {
		for i := range a.pools[use] {
			a.pools[use][i].size = bytes / 16 * sixteenths[use][i]
		}
	}
	return a
}

// Bytes is the whole allowance.
func (a *Allowance) Bytes() int64 { return a.bytes }

// Used is how much is claimed for a use.
func (a *Allowance) Used(use Use) int64 {
	return a.pools[use][0].used.Load() + a.pools[use][1].used.Load()
}

// Plenty reports whether a use has so much left that some may go on what can wait, such as running ahead of a client.
func (a *Allowance) Plenty(use Use) bool {
	small, large := &a.pools[use][0], &a.pools[use][1]
	return small.used.Load() < small.size/2 && large.used.Load() < large.size/2
}

// Waits counts the times that a claim has had to wait.
func (a *Allowance) Waits() (n uint64) {
	for use := range a.pools {
		n += a.pools[use][0].waits.Load() + a.pools[use][1].waits.Load()
	}
	return n
}

// Waker is told that a claim's turn may have come.
type Waker interface{ Post() }

// Claim is one holder's memory for one use. It belongs to one thread at a time, and must not be copied once used.
type Claim struct {
	pools *[2]pool
	waker Waker
	bytes int64 // in poolFor(bytes)
	// wanted is what it waits for, in poolFor(wanted), or 0.
	wanted int64
	asked  bool // since the last Settle
}

// Claim returns a claim to nothing.
func (a *Allowance) Claim(use Use, w Waker) Claim { return Claim{pools: &a.pools[use], waker: w} }

// Lane returns a claim for one large request of a user's link, when Requests has no room. A lane's pools have no size, so
// one claim goes at a time.
func (a *Allowance) Lane(user string, w Waker) Claim {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lanes[user] == nil {
		a.lanes[user] = new([2]pool)
	}
	return Claim{pools: a.lanes[user], waker: w}
}

// IsLarge reports which of its use's two pools a claim of that size is in.
func IsLarge(bytes int) bool { return bytes > largeBytes }

func (c *Claim) poolFor(bytes int64) *pool {
	if IsLarge(int(bytes)) {
		return &c.pools[1]
	}
	return &c.pools[0]
}

// heldIn is how much of a pool the claim has.
func (c *Claim) heldIn(p *pool) int64 {
	if c.poolFor(c.bytes) == p {
		return c.bytes
	}
	return 0
}

// Bytes is how much the claim has.
func (c *Claim) Bytes() int { return int(c.bytes) }

// Waiting reports whether the claim is in line.
func (c *Claim) Waiting() bool { return c.wanted != 0 }

// InTheWay reports whether another claim waits for the memory that this one has.
func (c *Claim) InTheWay() bool {
	return c.bytes > 0 && c.wanted == 0 && c.poolFor(c.bytes).waiting.Load() > 0
}

// Ask raises the claim to so many bytes in all, and reports whether it has them. If not it is in line,
// and its waker will be posted. It keeps its place only if it asks again before every Settle.
func (c *Claim) Ask(bytes int) bool { return int64(bytes) <= c.bytes || c.raise(int64(bytes), true) }

// Try is Ask for work that cannot wait. It takes nothing that another claim waits for.
func (c *Claim) Try(bytes int) bool { return int64(bytes) <= c.bytes || c.raise(int64(bytes), false) }

func (c *Claim) raise(bytes int64, wait bool) (granted bool) {
	p, old := c.poolFor(bytes), c.poolFor(c.bytes)
	if c.wanted != 0 && c.poolFor(c.wanted) != p {
		c.leaveLine()
	}
	p.mu.Lock()
	joins := c.wanted == 0
	if joins {
		p.line, p.stuck = append(p.line, c), p.stuck+c.heldIn(p)
	}
	c.wanted = bytes
	if granted = p.next() == c; granted || !wait {
		p.remove(c)
	} else if joins {
		p.waits.Add(1)
	}
	had := c.bytes
	if c.asked = c.wanted != 0; granted {
		p.used.Add(bytes - c.heldIn(p))
		c.bytes = bytes
	}
	p.unlockAndWake()
	if granted && old != p {
		old.add(-had)
	}
	return granted
}

// Settle sets the claim to what its holder has in fact, whether or not there is room for that.
func (c *Claim) Settle(bytes int) {
	if c.wanted != 0 || c.bytes != int64(bytes) {
		c.settle(int64(bytes))
	}
}

// Release gives everything back, and leaves the line.
func (c *Claim) Release() {
	c.asked = false
	c.Settle(0)
}

// TakeOver releases the claim, and gives it the memory and the place in line of another of the same use.
func (c *Claim) TakeOver(from *Claim) {
	c.Release()
	if from.wanted != 0 {
		p := from.poolFor(from.wanted)
		p.mu.Lock()
		defer p.unlockAndWake()
		p.line[slices.Index(p.line, from)] = c
	}
	c.bytes, c.wanted, c.asked = from.bytes, from.wanted, from.asked
	from.bytes, from.wanted, from.asked = 0, 0, false
}

func (c *Claim) settle(bytes int64) {
	if c.wanted != 0 && !c.asked {
		c.leaveLine()
	}
	if c.asked = false; bytes == c.bytes {
		return
	}
	from, to, had := c.poolFor(c.bytes), c.poolFor(bytes), c.bytes
	if c.wanted == 0 {
		c.bytes = bytes
	} else { // other threads read a claim that is in line
		p := c.poolFor(c.wanted)
		p.mu.Lock()
		p.stuck -= c.heldIn(p)
		c.bytes = bytes
		p.stuck += c.heldIn(p)
		p.used.Add(c.heldIn(p))
		if from == p {
			p.used.Add(-had)
			had = 0
		}
		bytes -= c.heldIn(p)
		p.unlockAndWake()
	}
	if from == to {
		to.add(bytes - had)
	} else {
		to.add(bytes)
		from.add(-had)
	}
}

func (c *Claim) leaveLine() {
	p := c.poolFor(c.wanted)
	p.mu.Lock()
	p.remove(c)
	p.unlockAndWake()
}

func (p *pool) remove(c *Claim) {
	i := slices.Index(p.line, c)
	p.line, p.stuck, c.wanted = slices.Delete(p.line, i, i+1), p.stuck-c.heldIn(p), 0
}

func (p *pool) add(bytes int64) {
	if bytes != 0 {
		p.mu.Lock()
		p.used.Add(bytes)
		p.unlockAndWake()
	}
}

// next returns the claim in line that may have what it wants, if any may.
func (p *pool) next() *Claim {
	if len(p.line) == 0 {
		return nil
	}
	first, used := p.line[0], p.used.Load()
	switch {
	case used-first.heldIn(p)+first.wanted <= p.size:
		return first
	case used > p.stuck: // some holder is not waiting, and will give memory back
		return nil
	}
	return slices.MaxFunc(p.line, func(a, b *Claim) int { return int(a.heldIn(p) - b.heldIn(p)) })
}

func (p *pool) unlockAndWake() {
	var w Waker
	if next := p.next(); next != nil {
		w = next.waker
	}
	p.waiting.Store(int32(len(p.line)))
	if p.mu.Unlock(); w != nil {
		w.Post()
	}
}
