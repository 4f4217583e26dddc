package check

import (
	"cmp"
	"container/heap"
	"hash/maphash"
	"math/bits"
	"slices"
	"time"
)

// A scout looks for a valid order of a group's calls by trying the likeliest first. It is not trusted: what it finds is
// replayed (search.accepts), and only Porcupine refuses a history.
//
// In a gap, a wrong choice between two writes may show only fifty calls later. A search that goes depth first tries every
// order of those fifty before it comes back. The scout instead keeps the untried choices of every depth, and counts how far
// each strays from the likeliest order (prices.go). A sweep goes on from the least stray of each depth in turn.
type scout struct {
	moves
	judge  *search[groupState, *operation] // the one that it searches, unless it follows a hint
	open   []trails                        // by depth
	seen   map[uint64][]*groupState
	seed   maphash.Seed
	sweeps uint
	made   int // trails
	lost   bool
}

// trail is the beginning of an order.
type trail struct {
	state  groupState
	last   *operation
	before *trail
	cost   int // of its moves
	debt   int // of its state
	serial int
	tried  []*operation // if not nil, this trail is back for the unlikely moves, which are all others
}

// shortestSweep is how far behind the deepest trail every other sweep begins. Half as many begin twice as far behind, and so on.
const shortestSweep = 16

// newScouts returns one of each temper.
func newScouts(shared *moves, judge *search[groupState, *operation]) (scouts []*scout) {
	for _, t := range tempers {
		s := &scout{moves: *shared, judge: judge, seen: map[uint64][]*groupState{}, seed: maphash.MakeSeed()}
		s.temper = t
		s.push(0, &trail{state: s.search.start})
		scouts = append(scouts, s)
	}
	return scouts
}

// anyFinds lets scouts take turns, and reports whether one has found a valid order in time. They can go on later.
func (k *checker) anyFinds(scouts []*scout, timeout time.Duration) bool {
	for began := time.Now(); slices.ContainsFunc(scouts, func(s *scout) bool { return !s.lost }); {
		for _, s := range scouts {
			if time.Since(began) >= timeout {
				return false
			}
			if order, found := s.sweep(); found && s.judge.accepts(order) {
				if s.judge != s.search {
					k.report.Hinted++
				}
				return true
			}
		}
	}
	return false
}

func (s *scout) sweep() (order []*operation, found bool) {
	s.sweeps++
	from := max(0, len(s.open)-shortestSweep<<bits.TrailingZeros(s.sweeps))
	s.lost = from == 0
	for depth := from; depth < len(s.open); depth++ {
		t := s.pop(depth)
		if t == nil {
			continue
		}
		if s.lost = false; s.complete(t.state) {
			return s.order(t), true
		}
		s.extend(depth, t)
	}
	return nil, false
}

func (s *scout) extend(depth int, t *trail) {
	var next []move
	if t.tried == nil {
		var tried []*operation
		if next, tried = s.likely(t.state); tried != nil {
			again := *t
			again.tried = tried
			if len(next) == 0 {
				s.extend(depth, &again)
				return
			}
			again.cost += unlikelyCost
			s.push(depth, &again)
		}
	} else {
		next = s.unlikely(t.state, t.tried)
	}
	for _, m := range slices.Backward(next) {
		s.push(depth+1, &trail{state: m.state, last: m.op, before: t, cost: t.cost + m.cost, debt: m.debt})
	}
}

func (s *scout) push(depth int, t *trail) {
	if depth == len(s.open) {
		s.open = append(s.open, nil)
	}
	s.made++
	t.serial = s.made
	heap.Push(&s.open[depth], t)
}

// pop returns the best trail of a depth that has come to a new state, or nil.
func (s *scout) pop(depth int) *trail {
	for len(s.open[depth]) > 0 {
		t := heap.Pop(&s.open[depth]).(*trail)
		if t.tried != nil {
			return t
		}
		hash := s.hash(t.state)
		if !slices.ContainsFunc(s.seen[hash], func(other *groupState) bool { return other.equal(t.state) }) {
			s.seen[hash] = append(s.seen[hash], &t.state)
			return t
		}
	}
	return nil
}

func (s *scout) hash(state groupState) uint64 {
	const odd = 0x9e3779b97f4a7c15
	sum := uint64(state.next)
	for _, l := range state.lanes {
		sum = sum*odd + uint64(l.last)
	}
	for _, e := range state.keys {
		for _, item := range e.items {
			sum = sum*odd + maphash.String(s.seed, item)
		}
	}
	return sum
}

// order returns a trail as the judge's operations, which have the same numbers.
func (s *scout) order(t *trail) (order []*operation) {
	for ; t.before != nil; t = t.before {
		order = append(order, s.judge.operations[t.last.number-1].Input.(*operation))
	}
	slices.Reverse(order)
	return order
}

// trails is a heap, with the cheapest first. Among equals that is the newest, so that a sweep follows one trail to its end.
type trails []*trail

func (h trails) Len() int      { return len(h) }
func (h trails) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *trails) Push(t any)   { *h = append(*h, t.(*trail)) }

func (h trails) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].cost+h[i].debt, h[j].cost+h[j].debt), cmp.Compare(h[j].serial, h[i].serial)) < 0
}

func (h *trails) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
