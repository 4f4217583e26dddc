package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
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

// moment is a call, a change whose call is unknown, or just a time.
type moment struct {
	call     *call
	what     string // if there is no call
	from, by int64  // it was between these times
	isTime   bool
	next     []*moment
	waitsFor int // how many precede it
}

func (m *moment) precedes(other *moment) {
	if m != other {
		m.next = append(m.next, other)
		other.waitsFor++
	}
}

// version is a key as some moment left it.
type version struct {
	entry
	writer  *moment // nil for the first, in which the key is missing
	unknown bool    // a gap: it may have been anything
}

// precedence is the graph of moments.
type precedence struct {
	moments []*moment
	ofCall  map[*call]*moment
}

func (g *precedence) add(m *moment) *moment {
	g.moments = append(g.moments, m)
	return m
}

func (g *precedence) of(c *call) *moment {
	c = c.entire()
	if g.ofCall[c] == nil {
		g.ofCall[c] = g.add(&moment{call: c, from: c.sent, by: forever})
		if c.outcome == answered {
			g.ofCall[c].by = c.got
		}
	}
	return g.ofCall[c]
}

// checkCrossings judges what no group's search can.
func (k *checker) checkCrossings() {
	if len(k.crossings.all) == 0 {
		return
	}
	for _, parts := range k.crossings.all {
		k.checkAllOrNone(parts)
	}
	k.checkParts()
	g := &precedence{ofCall: map[*call]*moment{}}
	for _, id := range slices.Sorted(maps.Keys(k.partitions)) {
		p := k.partitions[id]
		for _, tag := range slices.Sorted(maps.Keys(p.groups)) {
			if !slices.ContainsFunc(p.groups[tag], func(c *call) bool { return !k.afterLoss(c) }) {
				g.addGroup(p, tag)
			}
		}
	}
	g.addTime()
	if cycle := g.cycle(); cycle != nil {
		k.reportCycle(cycle)
	}
}

func (g *precedence) addGroup(p *partition, tag string) {
	writers := map[int64]*call{} // by the last sequence of their transactions
	versions := map[string][]version{}
	for _, c := range p.groups[tag] {
		if change := p.marks[c.Mark]; change != nil && change.Seq > 0 {
			writers[change.Seq+int64(len(p.transaction(change.Seq)))-1] = c
		}
		for key := range commandsByKey(c) {
			versions[key] = []version{{entry: entry{key: key}}}
		}
	}
	keys := slices.Sorted(maps.Keys(versions))
	var state keyspace
	for _, s := range p.guide(tag) {
		state = s.appliedTo(state)
		g.addStep(p, s, writers[s.seq], keys, state, versions)
	}
	for _, c := range p.groups[tag] {
		if c.outcome != answered {
			continue
		}
		byKey := commandsByKey(c)
		for _, key := range slices.Sorted(maps.Keys(byKey)) {
			g.place(c, byKey[key], versions[key])
		}
	}
}

// addStep adds a version of each key that a step has changed. Its writer may be unknown.
func (g *precedence) addStep(p *partition, s step, writer *call, keys []string, state keyspace, versions map[string][]version) {
	var m *moment
	for _, key := range keys {
		last := versions[key][len(versions[key])-1]
		if !s.gap && state.get(key).equal(last.entry) {
			continue
		}
		switch {
		case s.gap: // whose changes were at different moments
			m = g.add(&moment{what: fmt.Sprintf("partition %d's gap at %d", p.id, s.seq), from: s.notBefore, by: forever})
		case m != nil:
		case writer != nil && s.expired == "":
			m = g.of(writer)
		default:
			m = g.add(&moment{what: fmt.Sprintf("partition %d's change %d", p.id, s.seq), by: forever})
		}
		if s.first != nil && !s.gap {
			m.by = min(m.by, s.first.got)
		}
		if last.writer != nil {
			last.writer.precedes(m)
		}
		versions[key] = append(versions[key], version{state.get(key), m, s.gap})
	}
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
	oldest := len(versions) - 1 // those before it were gone when the call was sent
	for oldest > 0 && versions[oldest].writer.by >= c.sent {
		oldest--
	}
	first, last := -1, -1
	for i := oldest; i < len(versions) && (i == 0 || versions[i].writer.from <= c.got); i++ {
		if !use.fits(versions[i]) {
			continue
		}
		if last = i; first < 0 {
			first = i
		}
	}
	if first > 0 {
		versions[first].writer.precedes(m)
	}
	if last >= 0 && last+1 < len(versions) {
		m.precedes(versions[last+1].writer)
	}
}

// addTime has each moment precede those that began after its end. A chain of times spares it an edge for each pair.
func (g *precedence) addTime() {
	events := slices.Clone(g.moments)
	slices.SortStableFunc(events, func(a, b *moment) int { return cmp.Compare(a.by, b.by) })
	times := make([]*moment, len(events))
	for i, m := range events {
		times[i] = g.add(&moment{isTime: true})
		if m.precedes(times[i]); i > 0 {
			times[i-1].precedes(times[i])
		}
	}
	for _, m := range events {
		if i := sort.Search(len(events), func(i int) bool { return events[i].by >= m.from }); i > 0 {
			times[i-1].precedes(m)
		}
	}
}

// cycle returns a short one, or nil if there is none.
func (g *precedence) cycle() []*moment {
	free := slices.DeleteFunc(slices.Clone(g.moments), func(m *moment) bool { return m.waitsFor > 0 })
	for i := 0; i < len(free); i++ {
		for _, next := range free[i].next {
			if next.waitsFor--; next.waitsFor == 0 {
				free = append(free, next)
			}
		}
	}
	// Each moment that is left has a predecessor that is left, so a walk backwards comes round.
	before := map[*moment]*moment{}
	var at *moment
	for _, m := range g.moments {
		for _, next := range m.next {
			if m.waitsFor > 0 {
				before[next], at = m, m
			}
		}
	}
	if at == nil {
		return nil
	}
	for seen := map[*moment]bool{}; !seen[at]; at = before[at] {
		seen[at] = true
	}
	return shortestCycle(at)
}

// shortestCycle is given a moment that is on one.
func shortestCycle(start *moment) (cycle []*moment) {
	before := map[*moment]*moment{}
	for queue := []*moment{start}; before[start] == nil; queue = queue[1:] {
		for _, next := range queue[0].next {
			if before[next] == nil {
				before[next], queue = queue[0], append(queue, next)
			}
		}
	}
	for m := before[start]; len(cycle) == 0 || m != before[start]; m = before[m] {
		cycle = append(cycle, m)
	}
	slices.Reverse(cycle)
	return cycle
}

func (k *checker) reportCycle(cycle []*moment) {
	var calls []*call
	var others []string
	for _, m := range cycle {
		if m.call != nil {
			calls = append(calls, m.call)
		} else if !m.isTime {
			others = append(others, m.what)
		}
	}
	k.violate(RuleSerial, "each of these calls must come before the next, and the last before the first, by way of the changes %q", others).by(calls...)
}
