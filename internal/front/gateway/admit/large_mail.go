package admit

import (
	"slices"
)

// Heavy requests that may publish have a window for each pair of nodes: that of the keys, and that of the first channel.
// Each lets in one of any size, and there are many pairs. So a request also passes a window for each of its nodes, and
// one for all. Those overlook the load that waits for the busiest other node, so that one which is slow or out holds up
// only the requests that need it.

// HeavyMail is an account's windows for those. A node is known by its address, or as "" if the channel is not known.
type HeavyMail struct {
	all   *Window
	nodes map[string]*Window
	Pairs map[[2]string]*Window
}

// mailStage is what only those windows have.
type mailStage struct {
	Least int
	// A pair's has its one or two nodes, and the windows that its requests pass: the widest first, and its own last.
	ends []string
	Path []*Window
	// The others have their own node, if any, and how much of their load needs each other one.
	own    []string
	byNode map[string]int
}

func newSumOfPairs(own ...string) *Window {
	return &Window{OfMail: true, Stage: &mailStage{Least: LeastHeavy, own: own, byNode: map[string]int{}}}
}

// Pair returns the window for the nodes at two addresses.
func (h *HeavyMail) Pair(keys, channel string) *Window {
	if h.all == nil {
		*h = HeavyMail{newSumOfPairs(), map[string]*Window{}, map[[2]string]*Window{}}
	}
	if win := h.Pairs[[2]string{keys, channel}]; win != nil {
		return win
	}
	s := &mailStage{ends: slices.Compact([]string{keys, channel}), Path: []*Window{h.all}}
	for _, node := range s.ends {
		if h.nodes[node] == nil {
			h.nodes[node] = newSumOfPairs(node)
		}
		s.Path = append(s.Path, h.nodes[node])
	}
	win := &Window{OfMail: true, Stage: s}
	s.Path, h.Pairs[[2]string{keys, channel}] = append(s.Path, win), win
	return win
}

// Sums returns the other windows that a pair's load counts against. It accepts nil.
func (s *mailStage) Sums() []*Window {
	if s == nil || s.Path == nil {
		return nil
	}
	return s.Path[:len(s.Path)-1]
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
