package check

import (
	"slices"
	"time"
)

// limit is P5's.
const limit = int64(5 * time.Second)

// faults says when nodes were running and connected.
type faults struct {
	nodes []string
	since int64
	spans []*call
}

func (f *faults) add(c *call) {
	if c.Kind == KindWatch {
		f.nodes, f.since = c.Nodes, c.sent
		return
	}
	if c.Got == 0 {
		c.got = forever
	}
	f.spans = append(f.spans, c)
}

// well reports whether a node, and a majority with it, was running and connected all the time.
func (f *faults) well(node string, from, to int64) bool {
	if from < f.since || !slices.Contains(f.nodes, node) {
		return false
	}
	var overlapping []*call
	for _, span := range f.spans {
		if span.sent <= to && from <= span.got {
			overlapping = append(overlapping, span)
		}
	}
	for _, start := range overlapping { // the most nodes are ill just as some fault starts
		ill := map[string]bool{}
		for _, span := range overlapping {
			if span.sent <= start.sent && max(from, start.sent) <= span.got {
				for _, n := range span.Nodes {
					if slices.Contains(f.nodes, n) { // and not a gateway
						ill[n] = true
					}
				}
			}
		}
		if ill[node] || 2*len(ill) >= len(f.nodes) {
			return false
		}
	}
	return true
}

// touched reports whether a node or a gateway had a fault at some time in a span.
func (f *faults) touched(addr string, from, to int64) bool {
	return slices.ContainsFunc(f.spans, func(span *call) bool {
		return span.sent <= to && from <= span.got && slices.Contains(span.Nodes, addr)
	})
}

// checkTimely requires an answer, or a failure, from a node that was well for as long as it had.
func (k *checker) checkTimely(c *call) {
	allowed := limit
	if i := slices.Index(c.args(), "BLOCK"); c.args()[0] == "CHANGES.READ" && i > 0 && i+1 < len(c.args()) {
		allowed += number(c.args()[i+1]) * int64(time.Millisecond)
	}
	if !c.Idle && c.Got-c.Sent > allowed && k.faults.well(c.Node, c.sent, c.got-(c.Got-c.Sent)+allowed) {
		k.violate(RuleTimely, "a stream request waited %v on a node that was running and connected", time.Duration(c.Got-c.Sent)).by(c)
	}
}

// checkLingering looks for a stream that was still open 5 s after some reply showed a
// later epoch of its partition, or a later owner of its name.
func (k *checker) checkLingering(p *partition) {
	for _, s := range p.streams {
		if len(s.alive) == 0 || s.alive[len(s.alive)-1].sent-s.got <= limit {
			continue
		}
		var doom *call
		note := func(c *call) {
			if doom == nil || c.got < doom.got {
				doom = c
			}
		}
		for _, v := range p.views {
			if v.Epoch > s.Epoch && p.afterLoss(s.call) == p.afterLoss(v.call) {
				note(v.call)
			}
		}
		for _, c := range p.named[s.request.owner] {
			if c.args()[0] == "CHANGES.CLAIM" && c.Fate == answered && c.sent > s.got {
				note(c)
			}
		}
		for _, read := range s.alive {
			if doom != nil && read.sent-doom.got > limit && k.faults.well(read.Node, read.sent-limit, read.got) {
				k.violate(RuleLingering, "partition %d: a stream of epoch %d outlived its epoch or its owner", p.id, s.Epoch).by(s.call, doom, read)
				break
			}
		}
	}
}

// waits holds the times at which callers began to wait, and at which one was served.
type waits struct{ begins, serves []int64 }

func (w *waits) began(t int64)  { w.begins = append(w.begins, t) }
func (w *waits) served(t int64) { w.serves = append(w.serves, t) }

func (w *waits) longest() (longest time.Duration) {
	slices.Sort(w.serves)
	for _, t := range w.begins {
		if i, _ := slices.BinarySearch(w.serves, t); i < len(w.serves) {
			longest = max(longest, time.Duration(w.serves[i]-t))
		}
	}
	return longest
}
