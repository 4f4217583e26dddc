package redisio

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/baton/client"
)

// A claim is what a line of CLUSTER NODES says that a node serves. Of two claims to a slot, the higher epoch wins.
type claim struct {
	addr  string
	epoch int64
	runs  []string // of slots
}

// isMove reports whether a run is instead a slot on its way in or out.
func isMove(run string) bool { return strings.HasPrefix(run, "[") }

// slots yields the first and last of each run.
func (c claim) slots(yield func(first, last int64) bool) {
	for _, run := range c.runs {
		from, to, _ := strings.Cut(run, "-")
		first, last := max(number(from), 0), min(number(cmp.Or(to, from)), client.Slots-1)
		if !isMove(run) && first <= last && !yield(first, last) {
			return
		}
	}
}

func (c claim) beats(p *Primary) bool {
	for first, last := range c.slots {
		if c.epoch > p.epoch && slices.Contains(p.Slots[first:last+1], true) {
			return true
		}
	}
	return false
}

// noteClaims keeps the latest that has been heard of each node.
func (m *members) noteClaims(s *server) {
	for id, heard := range s.claims {
		if heard.epoch >= m.claims[id].epoch {
			m.claims[id] = heard
		}
	}
}

// withoutDeposed drops the primaries of a cluster whose slots a silent node has won, and says why. A primary that is cut
// off from its cluster never learns of its successor, so that must be remembered, or heard of from the others.
func (m *members) withoutDeposed(claimants Primaries, answered []*server) (_ Primaries, failures []error) {
	speaks := map[string]bool{}
	for _, s := range answered {
		if s.Cluster {
			m.claims[s.nodeID], speaks[s.nodeID] = s.claims[s.nodeID], true // its own word counts over the others'
		}
	}
	return slices.DeleteFunc(claimants, func(p Primary) bool {
		for id, c := range m.claims {
			if !speaks[id] && c.beats(&p) {
				failures = append(failures, fmt.Errorf("%s has lost slots to %s", p.Addr, c.addr))
				return true
			}
		}
		return false
	}), failures
}
