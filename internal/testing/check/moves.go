package check

import (
	"cmp"
	"slices"
)

// moves tells a scout which calls may come next, and how likely each is.
//
// The likeliest order puts each write as late as it can be, and each read as early. So the call to place is the one that was
// answered first, and the only others worth a try are those that may have to precede it: earlier ones of its connection,
// those on its keys, and so on from them. Calls on other keys can wait, which spares the search their interleavings.
type moves struct {
	search    *search[groupState, *operation]
	guide     []step
	lanes     [][]*operation
	facts     []facts // by operation's number
	needs     needs
	counts    counts
	temper    temper
	bits      map[string]keySet
	toCome    map[int][]keySet // see writtenLater
	entrances []entrance
}

// keySet has a bit for each key. If a group has over 64, they share bits.
type keySet uint64

// facts is what moves keeps of an operation.
type facts struct {
	reads, writes keySet
	index         int   // in its lane
	by            int64 // when it had surely taken effect or lost its turn, or forever
}

type move struct {
	op     *operation
	state  groupState
	cost   int
	debt   int // see wrongKeyDebt
	spoils int // how many of the other moves
}

func newMoves(guide []step, s *search[groupState, *operation]) *moves {
	m := &moves{
		search: s, guide: guide, lanes: make([][]*operation, len(s.start.lanes)), facts: make([]facts, len(s.operations)+1),
		needs: newNeeds(guide), bits: map[string]keySet{}, toCome: map[int][]keySet{},
	}
	for _, o := range s.operations {
		op := o.Input.(*operation)
		f := facts{index: len(m.lanes[op.lane]), by: op.latest}
		for _, args := range op.Commands {
			_, writes, _ := describe(args)
			writes = writes && (scriptOf(args) != ScriptRelease || op.Reply != int64(0)) // it mostly finds nothing to release
			for _, key := range keysOf(args) {
				m.bits[key] = cmp.Or(m.bits[key], 1<<(len(m.bits)%64))
				if f.reads |= m.bits[key]; writes {
					f.writes |= m.bits[key]
				}
			}
		}
		m.lanes[op.lane], m.facts[op.number] = append(m.lanes[op.lane], op), f
		m.needs.add(op)
	}
	m.counts = newCounts(m.lanes)
	for _, lane := range m.lanes {
		for i := len(lane) - 2; i >= 0; i-- {
			f := &m.facts[lane[i].number]
			f.by = min(f.by, m.facts[lane[i+1].number].by)
		}
	}
	return m
}

// left returns the operations of a lane that may still take effect.
func (m *moves) left(s groupState, lane int) []*operation {
	if last := s.lanes[lane].last; last != 0 {
		return m.lanes[lane][m.facts[last].index+1:]
	}
	return m.lanes[lane]
}

func (op *operation) optional() bool { return op.latest == forever }

// due returns the operation that must take effect soonest, or nil if none has to.
func (m *moves) due(s groupState) *operation {
	var first []*operation
	by := int64(forever)
	for lane := range m.lanes {
		if left := m.left(s, lane); len(left) > 0 && m.facts[left[0].number].by < by {
			first, by = left, m.facts[left[0].number].by
		}
	}
	if first == nil {
		return nil
	}
	return first[slices.IndexFunc(first, func(op *operation) bool { return !op.optional() })]
}

func (m *moves) complete(s groupState) bool { return m.due(s) == nil && m.search.done(s) }

// waiting returns the operations that were sent in time to precede the one that is due. Those that are ready have no
// operation before them in their lane that has to take effect.
func (m *moves) waiting(s groupState, due *operation) (ready, all []*operation) {
	by := int64(forever)
	if due != nil {
		by = m.facts[due.number].by
	}
	for lane := range m.lanes {
		blocked := false
		for _, op := range m.left(s, lane) {
			if op.sent > by {
				break
			}
			if all = append(all, op); !blocked {
				ready = append(ready, op)
			}
			blocked = blocked || !op.optional()
		}
	}
	return ready, all
}

// likely returns the moves that bear on the call that is due, and all the operations that it tried, or nil if no other can help.
func (m *moves) likely(s groupState) (next []move, tried []*operation) {
	due := m.due(s)
	ready, all := m.waiting(s, due)
	steps := make([][]groupState, len(ready))
	for i, op := range ready {
		if m.facts[op.number].writes != 0 || op.args()[0] == "WATCH" || s.lanes[op.lane].last != op.previous {
			continue
		}
		// A read that fits now may as well come now.
		steps[i] = m.steps(s, op)
		if j := slices.IndexFunc(steps[i], s.unchangedIn); j >= 0 {
			return []move{{op: op, state: steps[i][j]}}, nil
		}
	}
	tried = ready
	inGap := due != nil && m.mayBeIn(s.next, due)
	if inGap {
		tried = []*operation{due}
	}
	include := func(op *operation) {
		if !slices.Contains(tried, op) {
			tried = append(tried, op)
		}
	}
	var unfit keySet
	for n := 0; n < len(tried); n++ {
		op := tried[n]
		i := slices.Index(ready, op)
		for _, other := range ready {
			if other.lane == op.lane && other.number < op.number {
				include(other)
			}
		}
		if i < 0 {
			continue
		}
		if steps[i] == nil {
			steps[i] = m.steps(s, op)
		}
		if len(steps[i]) == 0 && !op.optional() && m.mayBeIn(s.next, op) {
			unfit |= m.facts[op.number].reads
		}
		for _, state := range steps[i] {
			next = append(next, move{op: op, state: state})
		}
		for _, other := range all {
			if f, g := m.facts[op.number], m.facts[other.number]; inGap && other.lane != op.lane && (f.reads&g.writes != 0 || f.writes&g.reads != 0) {
				include(other)
			}
		}
	}
	if !slices.ContainsFunc(ready, func(op *operation) bool { return !slices.Contains(tried, op) }) {
		tried = nil
	}
	// Nothing but a write in doubt can help the call that is due, if it is stuck and so are all that write its keys.
	stuck := func(op *operation) bool {
		i := slices.Index(ready, op)
		return i >= 0 && len(steps[i]) == 0
	}
	var urgent keySet
	if m.temper.bold && inGap && stuck(due) && !slices.ContainsFunc(all, func(op *operation) bool {
		return !op.optional() && m.facts[op.number].writes&m.facts[due.number].reads != 0 && !stuck(op)
	}) {
		urgent = m.facts[due.number].reads
	}
	return m.priced(s, next, unfit, urgent), tried
}

// unlikely returns the other moves. A gap's end may need them, since its snapshot has all keys.
func (m *moves) unlikely(s groupState, tried []*operation) (next []move) {
	due := m.due(s)
	ready, _ := m.waiting(s, due)
	for _, op := range ready {
		if !slices.Contains(tried, op) {
			for _, state := range m.steps(s, op) {
				next = append(next, move{op: op, state: state})
			}
		}
	}
	return m.priced(s, next, 0, 0)
}

// mayBeIn reports that a step of the guide is a gap, and that op is not known to come after it.
func (m *moves) mayBeIn(at int, op *operation) bool {
	gap := m.guide[at]
	return gap.gap && (gap.first == nil || op.sent <= gap.first.got) && m.needs.first[op.Mark] <= at
}

func (s groupState) unchangedIn(after groupState) bool {
	return s.next == after.next && s.amid == after.amid && s.keys.equal(after.keys)
}

// steps returns the states that op leads to, but for those that are seen to lead nowhere. It is never nil.
func (m *moves) steps(s groupState, op *operation) []groupState {
	states := append([]groupState{}, m.search.step(s, op)...)
	return slices.DeleteFunc(states, func(after groupState) bool {
		return m.needs.early(op, after) || m.needs.lost(s, after) || m.counts.passed(op, after) || m.entersEarly(s, after)
	})
}
