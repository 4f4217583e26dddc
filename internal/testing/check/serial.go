package check

import (
	"fmt"
	"maps"
	"slices"
)

// Strict serializability across groups needs no search, since the streams give the order of each key's versions. A call
// follows the version that it saw or replaced, and precedes the next. It also follows every call that was answered
// before it was sent. One order of all calls exists only if these relations have no cycle.
//
// The relations are of keys, not of groups or partitions. A crossing's part may be logged after writes to other keys that
// followed the crossing.
//
// A mark ties a call to the versions that it wrote. Any other call is placed by its replies. If several versions give
// those, it follows the first and precedes the successor of the last. So an order is never ruled out on a guess.

// version is a key as some moment left it.
type version struct {
	entry
	writer  moment // noMoment for the first, in which the key is missing
	unknown bool   // a gap: it may have been anything
	seq     int64  // of its step
	from    int64  // no call that was answered before this saw it

	// These are for sweeps.
	byExpiry bool
	unlogged int64
	timeMs   int64
	// lentUntil is when a crossing that wrote it had surely returned the key. It is zero for other writers.
	lentUntil int64
}

// precedence is the graph of a whole record's moments.
type precedence struct {
	graph
	ofCrossing map[int]moment   // by serial
	ofCall     map[*call]moment // of one group
}

func newPrecedence() precedence { return precedence{graph: newGraph(), ofCrossing: map[int]moment{}} }

// of returns a call's moment, which the parts of a crossing share.
func (g *precedence) of(c *call) moment {
	m := g.ofCall[c]
	if c.Crosses {
		m = g.ofCrossing[c.Serial]
	}
	if m != noMoment {
		return m
	}
	by := int64(forever)
	if c.Fate == answered {
		by = c.got
	}
	m = g.add(vertex{kind: ofCall, number: int64(c.Serial), from: c.sent, by: by})
	if g.ofCall[c] = m; c.Crosses {
		g.ofCrossing[c.Serial] = m
	}
	return m
}

func (k *checker) checkSerial() {
	g := &k.crossings.order
	g.addTime()
	cycle := g.cycle()
	if cycle == nil {
		return
	}
	var calls []*call
	var others []string
	for _, m := range cycle {
		switch v := g.at(m); v.kind {
		case ofCall:
			calls = append(calls, k.recall(int(v.number)))
		case ofChange:
			others = append(others, fmt.Sprintf("partition %d's change %d", v.partition, v.number))
		case ofGap:
			others = append(others, fmt.Sprintf("partition %d's gap at %d", v.partition, v.number))
		case ofTime:
		}
	}
	k.violate(RuleSerial, "each of these calls must come before the next, and the last before the first, by way of the changes %q", others).by(calls...)
}

func (g *precedence) addGroup(p *partition, tag string, keys []string) map[string][]version {
	g.ofCall = map[*call]moment{}
	defer clear(g.ofCall)
	writers := map[int64]*call{} // by the last sequence of their transactions
	versions := map[string][]version{}
	for _, c := range p.groups[tag] {
		if end := p.endOf(c); end != 0 {
			writers[end] = c
		}
	}
	for _, key := range keys {
		versions[key] = []version{{entry: entry{key: key}}}
	}
	var state keyspace
	for _, s := range p.guide(tag) {
		state = s.appliedTo(state)
		g.addStep(p, s, writers[s.seq], keys, state, versions)
	}
	amid := p.amidSteps(p.groups[tag])
	for _, c := range p.groups[tag] {
		if c.Fate != answered {
			continue
		}
		if n, may := amid[c]; may {
			g.placeAmid(p, c, n, keys, versions)
			continue
		}
		byKey := commandsByKey(c)
		for _, key := range slices.Sorted(maps.Keys(byKey)) {
			g.place(c, byKey[key], versions[key])
		}
	}
	return versions
}

// addStep adds a version of each key that a step has changed. Its writer may be unknown.
func (g *precedence) addStep(p *partition, s step, writer *call, keys []string, state keyspace, versions map[string][]version) {
	var m moment
	for _, key := range keys {
		last := versions[key][len(versions[key])-1]
		same := state.get(key).equal(last.entry)
		if same && !s.gap {
			continue
		}
		switch {
		case s.gap && same && s.first != nil:
			// The gap may have had only other keys, so the next writer may be a crossing that took effect before it.
			m = g.add(vertex{kind: ofGap, partition: int32(p.id), number: s.seq, by: forever})
		case s.gap: // whose changes were at different moments
			m = g.add(vertex{kind: ofGap, partition: int32(p.id), number: s.seq, from: p.earliestIn(s, key), by: forever})
		case m != noMoment:
		case writer != nil && s.expired == "":
			m = g.of(writer)
		default:
			m = g.add(vertex{kind: ofChange, partition: int32(p.id), number: s.seq, by: forever})
		}
		if s.first != nil && !s.gap {
			g.at(m).by = min(g.at(m).by, s.first.got)
		}
		if last.writer != noMoment {
			g.link(last.writer, m)
		}
		versions[key] = append(versions[key], version{state.get(key), m, s.gap, s.seq, max(g.at(m).from, s.notBefore), s.expired != "", s.unlogged, s.timeMs, lentUntil(s, writer)})
	}
}

// earliestIn returns when a gap's first change of a key can have taken effect. That is before the gap began only for a
// crossing's part, which a lender logs after its home has committed it. Any call of a run may be one.
func (p *partition) earliestIn(gap step, key string) int64 {
	from := gap.notBefore
	for _, c := range p.groups[Tag(key)] {
		open := c.Fate == doubtful || c.Fate == answered && c.got >= gap.notBefore
		if !c.Crosses && c.Run == 0 || c.Mark == "" || c.sent >= from || !open {
			continue
		}
		shown := p.marks[c.Mark]
		elsewhere := shown != nil && (shown.Seq > 0 || shown.first != gap.first)
		if !elsewhere && slices.ContainsFunc(cellsOf(c), func(written cell) bool { return written.key == key }) {
			from = c.sent
		}
	}
	return from
}

// keyUse is what a call did with one key.
type keyUse struct {
	commands [][]string
	replies  []any
}

// commandsByKey leaves scripts out.
func commandsByKey(c *call) map[string]keyUse {
	uses := map[string]keyUse{}
	commands, replies := plainCommands(c)
	for i, args := range commands {
		if scriptOf(args) == "" {
			key, _ := keyFirst(args)
			use := uses[key]
			uses[key] = keyUse{append(use.commands, args), append(use.replies, inModelOrder(commands[i:i+1], replies[i]))}
		}
	}
	return uses
}

func (u keyUse) fits(v version) bool {
	m := machine{keys: keyspace{}.with(v.entry)}
	for i, args := range u.commands {
		if !v.unknown && !equalReplies(m.run(args...), u.replies[i]) {
			return false
		}
	}
	return true
}

// place puts a call among the versions of a key. If none fits, its group's search says why.
func (g *precedence) place(c *call, use keyUse, versions []version) {
	m := g.of(c)
	if slices.ContainsFunc(versions, func(v version) bool { return v.writer == m }) {
		return
	}
	first, last := g.fitting(versions, c.sent, c.got, func(i int) bool { return use.fits(versions[i]) })
	g.between(m, versions, first, last)
}

// placeAmid is for a call whose replies may fit no version, or the wrong one. It still follows what its neighbour before it
// replaced, and precedes the step of its neighbour after it.
func (g *precedence) placeAmid(p *partition, c *call, n neighbours, keys []string, versions map[string][]version) {
	m := g.of(c)
	for _, key := range keys {
		made := func(by *call) int {
			if by == nil {
				return -1
			}
			end := p.endOf(by)
			return slices.IndexFunc(versions[key], func(v version) bool { return v.seq == end && !v.byExpiry })
		}
		if i := made(n.before); i > 1 {
			g.link(versions[key][i-1].writer, m)
		}
		if i := made(n.after); i > 0 && versions[key][i].writer != m {
			g.link(m, versions[key][i].writer)
		}
	}
}

// fitting returns the first and last versions that fit, of those that a call may have seen. Both are -1 if none does.
func (g *precedence) fitting(versions []version, sent, got int64, fits func(i int) bool) (first, last int) {
	oldest := len(versions) - 1 // those before it were gone when the call was sent
	for oldest > 0 && g.at(versions[oldest].writer).by >= sent {
		oldest--
	}
	first, last = -1, -1
	for i := oldest; i < len(versions) && (i == 0 || versions[i].from <= got); i++ {
		if !fits(i) {
			continue
		}
		if last = i; first < 0 {
			first = i
		}
	}
	return first, last
}

// between puts a moment after the first of some versions, and before the successor of the last.
func (g *precedence) between(m moment, versions []version, first, last int) {
	if first > 0 {
		g.link(versions[first].writer, m)
	}
	if last >= 0 && last+1 < len(versions) {
		g.link(m, versions[last+1].writer)
	}
}
