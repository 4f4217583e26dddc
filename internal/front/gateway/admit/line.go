package admit

import (
	"container/heap"
	"slices"

	"example.com/baton/internal/platform/host"
)

// Line is the clients that wait for something that they share. It serves them by fair queueing: each comes as far behind
// the one being served as its own turn is heavy. So a light turn passes heavy ones, and none waits for ever.
type Line struct {
	places  places
	clock   uint64 // the rank of the last that was served
	Waiting int
	weight  int          // of their turns
	Since   host.Instant // when it was last empty
	// Done is the weight of the work that has lately got through what they wait for.
	Done Meter
}

// place is a client's in a line. It is stale unless the client still has that ticket.
type place struct {
	rank, ticket uint64
	client       *Waiter
}

func (p place) stale() bool { return p.client.ticket != p.ticket }

// Waiter is a client, as the lines know it.
type Waiter struct {
	TakeTurn    func()
	Arrears     arrears
	behindAt    host.Instant // when it was last counted as behind
	floodsUntil host.Instant
	rest        rest

	// Where it stands, if line is not nil.
	Line   *Line
	ticket uint64
	weight int
	Until  host.Instant // when it looks again, if its turn has not come
}

// LineUp puts a client that is in no line in one, until a time at the latest.
func (t *Turns) LineUp(l *Line, c *Waiter, weight int, until host.Instant) {
	if l.Waiting == 0 {
		l.Since = t.Now
	}
	if l == &t.Line && t.resumes(c) {
		weight = 0
	}
	t.tickets++
	t.Waiting++
	l.Waiting, l.weight = l.Waiting+1, l.weight+weight
	c.Line, c.ticket, c.weight, c.Until = l, t.tickets, weight, until
	l.places = append(l.places, place{l.clock + uint64(weight), t.tickets, c})
	heap.Fix(&l.places, len(l.places)-1) // Push would allocate
}

// LeaveLine accepts a client that is in none.
func (t *Turns) LeaveLine(c *Waiter) {
	if c.Line != nil {
		t.remove(c)
	}
}

func (t *Turns) remove(c *Waiter) {
	l := c.Line
	t.Waiting--
	l.Waiting, l.weight, c.Line, c.ticket = l.Waiting-1, l.weight-c.weight, nil, 0
	if len(l.places) > 2*l.Waiting {
		l.places = slices.DeleteFunc(l.places, place.stale)
		heap.Init(&l.places)
	}
}

// next takes the first client out of a line that has one.
func (t *Turns) next(l *Line) *Waiter {
	for {
		p := l.places[0]
		if heap.Pop(&l.places); !p.stale() {
			l.clock = p.rank
			t.LeaveLine(p.client)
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
