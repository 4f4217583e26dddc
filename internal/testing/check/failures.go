package check

import (
	"slices"
)

// A gateway may fail a call only if an outage took its time: one of its own partitions, or of a call that it stood behind.

// failure is a call that a gateway answered UNAVAILABLE or UNKNOWN.
type failure struct {
	*call
	needs []int // its partitions, and those of the calls that were unanswered when it was sent
}

func failed(c *call) bool { code := Code(c.Reply); return code == "UNAVAILABLE" || code == "UNKNOWN" }

// noteNeeds is given each call in its connection's order, with its partitions.
func (k *checker) noteNeeds(c *call, partitions []int) {
	g := &k.gateways
	for _, p := range partitions {
		k.testify(c, p)
		k.layout.noteTie(c, p)
	}
	if _, relayed := g.timeouts[c.Node]; !relayed {
		return
	}
	c.Needs = partitions
	ahead := k.join(c)
	if !failed(c) {
		return
	}
	f := failure{new(*c), slices.Clone(partitions)}
	for _, other := range ahead {
		f.needs = append(f.needs, other.Needs...)
	}
	slices.Sort(f.needs)
	f.needs = slices.Compact(f.needs)
	g.failures = append(g.failures, f)
	for _, p := range partitions {
		if c.Got-c.Turn.Began >= k.leastWait(c) {
			g.timedOut[route{c.Node, p}] = append(g.timedOut[route{c.Node, p}], span{c.Turn.Began, c.got})
		}
	}
}

func (k *checker) checkFailures() {
	for _, f := range k.gateways.failures {
		if k.report.Timed && !k.needsNoOutage(f.call) && !k.metOutage(f) {
			k.violate(RuleCause, "a gateway failed a call, though no fault had struck its partitions").by(f.call)
		}
	}
}

// needsNoOutage reports that the machines were too slow for a call's timeout, or that its error names another cause,
// which checkCauses judges.
func (k *checker) needsNoOutage(c *call) bool {
	timeout, text := k.gateways.timeouts[c.Node], c.Reply.(Error).Text
	return timeout <= int64(k.SlowestWrite) || k.stalledFor(c) > timeout/4 || lostItsID(c) || text == errForgotten
}

func (k *checker) metOutage(f failure) bool {
	out, timeout := k.outagesFor(f.call, f.needs), k.gateways.timeouts[f.Node]
	wait := span{max(f.Turn.Began, f.got-timeout), f.got}
	switch {
	case f.Idle, blocksFor(f.call) > 0: // so the reply may have come at any time, or was owed
		return out.within(f.span()) != nil
	case k.layout.tied(f.needs, wait): // so the rest of its time may have gone on rivals
		return out.within(wait) != nil
	}
	return out.within(span{f.got - tripTime, f.got}) != nil && 2*out.cover(wait) >= wait.to-wait.from
}
