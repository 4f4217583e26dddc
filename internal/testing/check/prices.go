package check

import (
	"cmp"
	"math/bits"
	"slices"
)

// A move's cost says how unlikely it is. The costs only steer a scout, so bad ones can lose nothing but time.
const (
	otherCost    = 1 // any but the likeliest
	unlikelyCost = 4 // one that does not bear on the call that is due
	// wrongKeyDebt is more than it costs to put a key right, so that a trail which has done so comes first.
	wrongKeyDebt = 6
)

// temper holds the costs of a write in doubt that nobody saw. An order seldom needs one, unless it mends a key that nothing else
// can put right. If they are cheap, a wrong order can limp on for long. If they are dear, one that is needed is found late.
type temper struct {
	mending, other int
	// If careful, a scout puts off a call that would keep others from fitting, even if it was answered first.
	careful bool
	// If bold, it pays nothing for a write in doubt without which the call that is due cannot fit.
	bold bool
}

// Few histories are hard for scouts of all of these.
var tempers = []temper{
	{mending: 4, other: 12, careful: true},
	{mending: 60, other: 60, careful: true},
	{mending: 2, other: 6, bold: true},
}

// priced sorts the moves from a state, with the likeliest first. Some calls do not fit yet, and unfit holds their keys.
// The urgent keys need a write in doubt, so that is free and comes first.
func (m *moves) priced(s groupState, next []move, unfit, urgent keySet) []move {
	for _, c := range next {
		if !c.op.optional() {
			unfit &^= m.facts[c.op.number].writes
		}
	}
	unfit |= m.wrongKeys(s)
	for i := range next {
		c := &next[i]
		c.debt = wrongKeyDebt * bits.OnesCount64(uint64(m.wrongKeys(c.state)))
		if m.temper.careful {
			c.spoils = m.spoiled(*c, next)
		}
		switch {
		case !c.op.optional() && urgent != 0:
			c.cost = otherCost
		case !c.op.optional(), m.facts[c.op.number].writes&urgent != 0:
		case m.facts[c.op.number].writes&unfit != 0 || !m.guide[s.next].gap:
			c.cost = m.temper.mending
		default:
			c.cost = m.temper.other
		}
	}
	slices.SortStableFunc(next, func(a, b move) int {
		return cmp.Or(cmp.Compare(a.cost+a.debt, b.cost+b.debt), cmp.Compare(b.state.next, a.state.next),
			cmp.Compare(a.spoils, b.spoils), cmp.Compare(a.op.got, b.op.got))
	})
	for i := 1; i < len(next); i++ {
		next[i].cost += otherCost
	}
	return next
}

// spoiled counts the answered calls that fit before a move, and not after it.
func (m *moves) spoiled(by move, next []move) (count int) {
	for _, other := range next {
		if op := other.op; op != by.op && !op.inDoubt && m.facts[op.number].reads&m.facts[by.op.number].writes != 0 {
			after := machine{keys: by.state.keys, sent: op.sent}
			if !equalReplies(after.call(op.Commands), op.reply) {
				count++
			}
		}
	}
	return count
}

// wrongKeys returns those that differ from the snapshot which ends the gap, and that only a write in doubt can still change.
func (m *moves) wrongKeys(s groupState) (wrong keySet) {
	gap := m.guide[s.next]
	if !gap.gap || gap.first == nil {
		return 0
	}
	for key, bit := range m.bits {
		have, want := s.keys.get(key), gap.after.get(key)
		mayExpire := have.deadline != 0 && !want.exists() || len(have.fields) > 0 && len(have.items) > len(want.items)
		if !mayExpire && !have.resembles(want) {
			wrong |= bit
		}
	}
	later := m.writtenLater(s.next)
	for lane := range m.lanes {
		if left := m.left(s, lane); len(left) > 0 {
			wrong &^= later[left[0].number]
		}
	}
	return wrong
}

// writtenLater returns, for each operation, the keys that it and the rest of its lane may write in a gap without being in doubt.
func (m *moves) writtenLater(gap int) []keySet {
	if m.toCome[gap] != nil {
		return m.toCome[gap]
	}
	m.toCome[gap] = make([]keySet, len(m.facts))
	for _, lane := range m.lanes {
		var keys keySet
		for _, op := range slices.Backward(lane) {
			if !op.optional() && m.mayBeIn(gap, op) {
				keys |= m.facts[op.number].writes
			}
			m.toCome[gap][op.number] = keys
		}
	}
	return m.toCome[gap]
}
