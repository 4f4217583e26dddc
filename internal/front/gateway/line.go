package gateway

import (
	"container/heap"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
)

// line is the clients that wait for something that they share. It serves them by fair queueing: each comes as far behind
// the one being served as its own turn is heavy. So a light turn passes heavy ones, and none waits for ever.
type line struct {
	places  places
	clock   uint64 // the rank of the last that was served
	waiting int
	weight  int          // of their turns
	since   host.Instant // when it was last empty
	// done is the weight of the work that has lately got through what they wait for.
	done meter
}

// place is a client's in a line. It is stale unless the client still has that ticket.
type place struct {
	rank, ticket uint64
	client       *client
}

func (p place) stale() bool { return p.client.waiting.ticket != p.ticket }

// waiting is where a client stands, if line is not nil.
type waiting struct {
	line   *line
	ticket uint64
	weight int
	until  host.Instant // when it looks again, if its turn has not come
	// due is when the last command that waited for a window times out, and heldAt when it was first held (deadline.go).
	heldAt, due host.Instant
	worked      time.Duration // goes with due
}

func (l *line) join(c *client, weight int, until host.Instant) {
	t := &c.worker.turns
	if l.waiting == 0 {
		l.since = c.worker.now
	}
	t.tickets++
	t.waiting++
	l.waiting, l.weight = l.waiting+1, l.weight+weight
	c.waiting.line, c.waiting.ticket, c.waiting.weight, c.waiting.until = l, t.tickets, weight, until
	l.places = append(l.places, place{l.clock + uint64(weight), t.tickets, c})
	heap.Fix(&l.places, len(l.places)-1) // Push would allocate
}

// leaveLine accepts a client that is in none.
func (c *client) leaveLine() {
	l := c.waiting.line
	if l == nil {
		return
	}
	c.worker.turns.waiting--
	l.waiting, l.weight, c.waiting.line, c.waiting.ticket = l.waiting-1, l.weight-c.waiting.weight, nil, 0
	if len(l.places) > 2*l.waiting {
		l.places = slices.DeleteFunc(l.places, place.stale)
		heap.Init(&l.places)
	}
}

// next takes the first client out of a line that has one.
func (l *line) next() *client {
	for {
		p := l.places[0]
		if heap.Pop(&l.places); !p.stale() {
			l.clock = p.rank
			p.client.leaveLine()
			return p.client
		}
	}
}

type places []place

func (h places) Len() int      { return len(h) }
func (h places) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *places) Push(p any)   { *h = append(*h, p.(place)) }

func (h places) Less(i, j int) bool {
	return h[i].rank < h[j].rank || h[i].rank == h[j].rank && h[i].ticket < h[j].ticket
}

// Pop returns nothing, since that would allocate.
func (h *places) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}
