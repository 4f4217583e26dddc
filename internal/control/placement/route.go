package placement

import (
	"cmp"
	"math"
	"slices"
)

// Balancing is a flow problem. Unfilled places and nodes over their quota are
// sources, and nodes under it are sinks. A step puts one node in another's place
// in a group. A route is a chain of steps from a source to a sink, which leaves
// the loads of the nodes between unchanged. Dijkstra's algorithm finds the
// cheapest, paying for each step and for each end of each new pair of peers.
// So copies move directly while nodes have few peers, and take longer ways round
// as they near the limit.
const (
	stepCost     = 2
	peerCost     = 1  // beyond usualPeers
	overflowCost = 40 // for each peer beyond maxPeers
)

// step is a way for some node to take a place in a group.
type step struct {
	group *group
	from  *node // nil for an unfilled place
	cost  int   // of the route up to and including this step
}

// visit is a node's part in the current search.
type visit struct {
	stamp int
	step  step // the cheapest known that ends here
	// Of the holders that it would join in the step being tried: how many are
	// its peers already, and what they would have paid to become so.
	known, saved int
}

// task is a node to go on from or, if that is nil, a leap: a step that any node might take.
type task struct {
	node *node
	leap step
}

type search struct {
	stamp  int
	tasks  [][]task // by cost
	sink   *node    // the end of the best route so far
	cost   int
	others []*node
	near   []*node
}

// balance fills every place and brings each node to its quota. It reports whether anything moved.
func (p *planner) balance() (moved bool) {
	// A route that passes through a group twice may find it empty the second
	// time, and stop half way. The next route goes on from there.
	for progress, retries := true, len(p.nodes); progress && retries > 0; {
		progress = false
		for len(p.short) > 0 {
			if g := p.short[len(p.short)-1]; len(g.partitions) == 0 {
				p.short = p.short[:len(p.short)-1]
			} else {
				p.follow(p.route(g, nil), len(g.partitions))
				moved = true
			}
		}
		for _, n := range p.nodes {
			if n.load > n.quota {
				if !p.follow(p.route(nil, n), n.load-n.quota) {
					retries--
				}
				progress, moved = true, true
			}
		}
	}
	return moved
}

// follow moves up to count partitions along the route that ends at sink, and reports whether they all got there.
func (p *planner) follow(sink *node, count int) (arrived bool) {
	var route []*node
	count = min(count, sink.quota-sink.load)
	for n := sink; n != nil && n.step.group != nil; n = n.step.from {
		route = append(route, n)
		count = min(count, len(n.step.group.partitions))
	}
	// A node that got all its copies from one group would shift them all to the same peers by failing.
	if piece := ceilDiv(sink.quota, p.groups); count > piece*3/2 {
		count = piece
	}
	arrived = true
	for _, n := range slices.Backward(route) {
		if left := len(n.step.group.partitions); left < count {
			count, arrived = left, false
		}
		if count > 0 {
			p.move(n.step.group, count, n.step.from, n)
		}
	}
	return arrived
}

// route searches from a group's unfilled place or from a node, and returns the
// sink at the end of the cheapest route. There is one, since the quotas can be met.
func (p *planner) route(short *group, over *node) *node {
	s := &p.search
	s.stamp++
	s.sink, s.cost = nil, math.MaxInt
	for cost := range s.tasks {
		s.tasks[cost] = s.tasks[cost][:0]
	}
	if over != nil {
		over.stamp, over.step = s.stamp, step{}
		s.push(0, task{node: over})
	} else {
		s.offerToPeers(step{short, nil, stepCost})
	}
	for cost := 0; cost < len(s.tasks) && cost <= s.cost; cost++ {
		for i := 0; i < len(s.tasks[cost]); i++ {
			switch t := s.tasks[cost][i]; {
			case t.node == nil:
				s.offerToAll(t.leap, p.zones)
			case t.node.step.cost == cost && cost+stepCost < s.cost:
				for _, g := range t.node.groups {
					s.offerToPeers(step{g, t.node, cost + stepCost})
				}
			}
		}
	}
	return s.sink
}

func (s *search) push(cost int, t task) {
	for len(s.tasks) <= cost {
		s.tasks = append(s.tasks, nil)
	}
	s.tasks[cost] = append(s.tasks[cost], t)
}

// offerToPeers offers a place to the peers of the holders that stay, and leaves the rest of the nodes for later.
func (s *search) offerToPeers(st step) {
	s.others, s.near = st.group.without(st.from, s.others[:0]), s.near[:0]
	for _, holder := range s.others {
		cost := holder.newPeersCost(1)
		st.cost += cost
		for _, l := range holder.peers {
			if l.peer.known++; l.peer.known == 1 {
				s.near = append(s.near, l.peer)
			}
			l.peer.saved += cost
		}
	}
	take(s.others)
	for _, n := range s.near {
		if n.domain.fits() {
			s.offer(n, st, n.newPeersCost(len(s.others)-n.known)-n.saved)
		}
		n.known, n.saved = 0, 0
	}
	release(s.others)
	if st.cost <= s.cost {
		s.push(st.cost, task{leap: st})
	}
}

// offerToAll offers a place to every node that fits. Leaps come cheapest first, so each node needs only one.
func (s *search) offerToAll(st step, zones []*zone) {
	s.others = st.group.without(st.from, s.others[:0])
	take(s.others)
	for _, z := range zones {
		if z.full(s.others) {
			continue
		}
		if z.stamp != s.stamp {
			z.stamp, z.unoffered = s.stamp, append(z.unoffered[:0], z.nodes...)
		}
		left := z.unoffered[:0]
		for _, n := range z.unoffered {
			if n.domain.fits() {
				s.offer(n, st, n.newPeersCost(len(s.others)))
			} else {
				left = append(left, n)
			}
		}
		z.unoffered = left
	}
	release(s.others)
}

// offer notes a step to n, unless a cheaper one is known.
func (s *search) offer(n *node, st step, extra int) {
	st.cost += extra
	sink := n.load < n.quota
	if st.cost > s.cost || !sink && st.cost+stepCost >= s.cost || n.stamp == s.stamp && n.step.cost <= st.cost {
		return
	}
	n.stamp, n.step = s.stamp, st
	if !sink {
		s.push(st.cost, task{node: n})
	} else if st.cost < s.cost || s.prefers(n, s.sink) {
		s.sink, s.cost = n, st.cost
	}
}

// prefers chooses between sinks that cost the same: the needier, and otherwise
// by a shuffle, or the same nodes would meet again and again.
func (s *search) prefers(a, b *node) bool {
	if c := cmp.Compare(a.quota-a.load, b.quota-b.load); c != 0 {
		return c > 0
	}
	return s.shuffled(a) < s.shuffled(b)
}

func (s *search) shuffled(n *node) uint64 {
	const golden = 0x9e3779b97f4a7c15
	x := (uint64(n.id)<<32 | uint64(s.stamp)) * golden
	return (x ^ x>>32) * golden
}

func (n *node) newPeersCost(count int) (cost int) {
	for peers := len(n.peers) + 1; peers <= len(n.peers)+count; peers++ {
		if peers > n.maxPeers {
			cost += overflowCost * min(peers-n.maxPeers, 4)
		} else if peers > n.usualPeers {
			cost += peerCost
		}
	}
	return cost
}
