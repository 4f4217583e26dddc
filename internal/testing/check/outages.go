package check

import (
	"cmp"
	"slices"
)

// Outages come from the faults that were injected, and never from the product's answers, or a partition that is stuck
// would excuse itself. A partition may be out while a node that holds it has a fault, and for a while afterwards.

// ofCluster stands for a partition in the placements that list all the nodes.
const ofCluster = -1

// layout is where partitions were.
type layout struct {
	placements map[int][]*call // by partition, in order
	outages    map[route]spans // those that have been worked out
	// ties has, by partition, when it was in a crossing or had a message, which makes it depend on others.
	ties map[int][]tie
}

// tie stands for calls that follow each other closely.
type tie struct {
	span
	only int // the serial of its call, or 0 if it has several
}

type route struct {
	gateway   string
	partition int
}

func (l *layout) place(c *call) {
	if len(c.Partitions) == 0 {
		l.placements[ofCluster] = append(l.placements[ofCluster], c)
	}
	for _, p := range c.Partitions {
		l.placements[p] = append(l.placements[p], c)
	}
}

// during returns the parts of a span in which a partition's placement was of some kind, or was not known.
func (l *layout) during(s span, partition int, is func(placement *call) bool) (parts []span) {
	since, was := int64(-forever), true
	for _, next := range append(slices.Clip(l.placements[partition]), &call{Event: &Event{}, sent: forever}) {
		if was && s.meets(span{since, next.sent}) {
			parts = append(parts, span{max(s.from, since), min(s.to, next.sent)})
		}
		since, was = next.sent, is(next)
	}
	return parts
}

// changes reports whether a partition's roles did in a span.
func (l *layout) changes(partition int, s span) bool {
	return slices.ContainsFunc(l.placements[partition], func(placement *call) bool { return s.meets(span{placement.sent, placement.sent}) })
}

// struck returns the parts of a fault in which it was on a partition's nodes, or on a gateway's way to them.
func (l *layout) struck(f *call, r route) []span {
	nodes := f.Nodes
	switch {
	case len(f.Link) == 2 && f.Link[0] != r.gateway:
		return nil
	case len(f.Link) == 2:
		nodes = f.Link[1:]
	case len(nodes) == 0 || slices.Contains(nodes, r.gateway):
		return []span{f.span()}
	}
	return l.during(f.span(), r.partition, func(placement *call) bool {
		return slices.ContainsFunc(nodes, func(n string) bool { return slices.Contains(placement.Nodes, n) })
	})
}

// faultsOn returns the faults that struck a route, each cut down to the time for which it did.
func (k *checker) faultsOn(r route) (cut []*call) {
	for _, f := range k.faults.spans {
		if slices.ContainsFunc(f.Nodes, func(n string) bool { return n != r.gateway && k.gateways.timeouts[n] != 0 }) {
			continue
		}
		for _, s := range union(k.layout.struck(f, r)) {
			cut = append(cut, &call{Event: f.Event, sent: s.from, got: s.to})
		}
	}
	return cut
}

// outagesOf returns when a gateway may have lacked a partition. A fault of some other node counts only if the partition
// may need a controller meanwhile: it is out already, or its roles change.
func (k *checker) outagesOf(r route) spans {
	if known, ok := k.layout.outages[r]; ok {
		return known
	}
	var struck []span
	for _, f := range k.faultsOn(r) {
		struck = append(struck, span{f.sent, f.got + int64(k.Aftermath)})
	}
	out := union(struck)
	for _, s := range k.withoutController(r.gateway) {
		if met := out.within(s); k.layout.changes(r.partition, s) {
			out = union(append(out, s))
		} else if met != nil {
			out = union(append(out, span{met[0].from, s.to}))
		}
	}
	k.layout.outages[r] = out
	return out
}

// withoutController returns when a gateway may have got no new map, in order of their starts. One node's fault costs only
// an election. But a node that has restarted may not vote until the others are back, so a second one lasts as long as the first.
func (k *checker) withoutController(gateway string) (all []span) {
	faults := k.faultsOn(route{gateway, ofCluster})
	for _, f := range faults {
		whole := span{f.sent, f.got + int64(k.Aftermath)}
		all = append(all, span{f.sent, f.sent + int64(k.Aftermath)}, span{f.got, whole.to})
		all = append(all, k.layout.during(whole, ofCluster, func(members *call) bool { return len(members.Nodes) < 3 })...)
		for _, other := range faults {
			if (len(f.Nodes) != 1 || !slices.Equal(other.Nodes, f.Nodes)) && whole.meets(span{other.sent, other.got + int64(k.Aftermath)}) {
				all = append(all, span{max(f.sent, other.sent), whole.to})
			}
		}
	}
	slices.SortFunc(all, func(a, b span) int { return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to)) })
	return slices.Compact(all)
}

// noteTie is given each partition of a call.
func (l *layout) noteTie(c *call, partition int) {
	if !c.Crosses && c.Run == 0 && c.Kind != KindPublish && !flushes(c) {
		return
	}
	ties := l.ties[partition]
	if n := len(ties) - 1; n >= 0 && ties[n].meets(span{c.sent - tripTime, c.got}) {
		ties[n].span = span{min(ties[n].from, c.sent), max(ties[n].to, c.got)}
		if ties[n].only != c.Serial {
			ties[n].only = 0
		}
	} else {
		l.ties[partition] = append(ties, tie{c.span(), c.Serial})
	}
}

func (l *layout) tied(partitions []int, during span) bool {
	return slices.ContainsFunc(partitions, func(p int) bool {
		return slices.ContainsFunc(l.ties[p], func(t tie) bool { return t.meets(during) })
	})
}

// outagesFor returns those that can have held up a call on some partitions. If one of them was tied to others as an outage
// of those began, or since, its keys may have been on loan there.
func (k *checker) outagesFor(c *call, partitions []int) spans {
	var all []span
	for _, p := range partitions {
		all = append(all, k.outagesOf(route{c.Node, p})...)
		for other := range k.layout.ties {
			for _, s := range k.outagesOf(route{c.Node, other}) {
				if s.meets(span{c.Turn.Began, c.got}) && k.layout.tied([]int{p}, span{s.from - tripTime, c.got}) {
					all = append(all, s)
				}
			}
		}
	}
	return union(all)
}
