package gateway

import (
	"slices"

	"example.com/baton/internal/front/pubsub"
)

// Heavy requests that may publish have a window for each pair of nodes: that of the keys, and that of the first channel.
// Each lets in one of any size, and there are many pairs. So a request also passes a window for each of its nodes, and
// one for all. Those overlook the load that waits for the busiest other node, so that one which is slow or out holds up
// only the requests that need it.

// heavyMail is an account's windows for those. A node is known by its address, or as "" if the channel is not known.
type heavyMail struct {
	all   *window
	nodes map[string]*window
	pairs map[[2]string]*window
}

// mailStage is what only those windows have.
type mailStage struct {
	least int
	// A pair's has its one or two nodes, and the windows that its requests pass: the widest first, and its own last.
	ends []string
	path []*window
	// The others have their own node, if any, and how much of their load needs each other one.
	own    []string
	byNode map[string]int
}

func newSumOfPairs(own ...string) *window {
	return &window{ofMail: true, stage: &mailStage{least: leastHeavy, own: own, byNode: map[string]int{}}}
}

func (h *heavyMail) pair(keys, channel string) *window {
	if h.all == nil {
		*h = heavyMail{newSumOfPairs(), map[string]*window{}, map[[2]string]*window{}}
	}
	if win := h.pairs[[2]string{keys, channel}]; win != nil {
		return win
	}
	s := &mailStage{ends: slices.Compact([]string{keys, channel}), path: []*window{h.all}}
	for _, node := range s.ends {
		if h.nodes[node] == nil {
			h.nodes[node] = newSumOfPairs(node)
		}
		s.path = append(s.path, h.nodes[node])
	}
	win := &window{ofMail: true, stage: s}
	s.path, h.pairs[[2]string{keys, channel}] = append(s.path, win), win
	return win
}

// mailWindowOf returns the window that a request which may publish counts against.
func (q *queue) mailWindowOf(weight int, publications pubsub.Publications) *window {
	if weight < heavyWeight {
		q.mailing.queue, q.mailing.ofMail = q, true
		return &q.mailing
	}
	a, home := q.account, ""
	if slot, known := publications.FirstHome(); known {
		home = a.queueFor(slot).link.addr
	}
	win := a.heavyMail.pair(q.link.addr, home)
	win.stage.least = leastHeavy/max(len(a.links)*len(a.links), 1) + 1
	return win
}

// mailWindowFor returns the window that it has to pass next. With a turn in one, it needs only room in the others.
func (q *queue) mailWindowFor(weight int, publications pubsub.Publications) *window {
	w, own := q.account.worker, q.mailWindowOf(weight, publications)
	if own.stage == nil {
		return own
	}
	path, bars := own.stage.path, w.isFull
	for _, win := range path {
		if w.turns.client != nil && w.turns.from == &win.line {
			own, bars = win, func(other *window) bool { return !w.hasRoomIn(other) }
		}
	}
	if i := slices.IndexFunc(path, bars); i >= 0 {
		return path[i]
	}
	return own
}

// sums returns the other windows that a pair's load counts against. It accepts nil.
func (s *mailStage) sums() []*window {
	if s == nil || s.path == nil {
		return nil
	}
	return s.path[:len(s.path)-1]
}

// attribute notes a change in the load of a pair.
func (s *mailStage) attribute(pair *mailStage, weight int) {
	for _, node := range pair.ends {
		if !slices.Contains(s.own, node) {
			s.byNode[node] += weight
		}
	}
}

// overlooked returns the load that takes no room. It accepts nil.
func (s *mailStage) overlooked() (most int) {
	if s != nil {
		for _, load := range s.byNode {
			most = max(most, load)
		}
	}
	return most
}
