package check

import (
	"maps"
	"slices"
)

// Only gaps make a search hard, since elsewhere the stream gives the order of the writes. The simulator knows what was
// logged in them, and says so (Options.Hint). Some scouts then search a model whose gaps are filled with those steps.
//
// A hint comes from the server that is being judged, so it is no evidence. What those scouts find is replayed against the
// model that the record alone gives, with its gaps, as any scout's order is. A wrong hint can lose nothing but time.

// hintedSteps returns the steps that the hint has for each group in a gap, which lasts through a sequence. It leaves out
// a group that they do not bring to the gap's snapshot.
func (k *checker) hintedSteps(p *partition, gap step, before map[string]keyspace, through int64) map[string][]step {
	if k.Hint == nil {
		return nil
	}
	first := gap.first
	if first == nil {
		first = &call{Event: &Event{}, got: forever - 1}
	}
	// These copies keep the hint out of the history, and its faults out of the report.
	aside, groups := *k, maps.Clone(before)
	aside.report = Report{}
	hinted := &partition{id: p.id, groups: p.groups, history: history{changes: map[int64]*logged{}, marks: p.hintedMarks, steps: map[string][]step{}}}
	for transaction := range k.Hint(p.id, gap.seq-1) {
		if len(transaction) == 0 || transaction[0].Seq > through {
			break
		}
		changes := make([]*logged, len(transaction))
		for i, c := range transaction {
			changes[i] = &logged{Change: c, first: first}
			hinted.changes[c.Seq] = changes[i]
			k.noteMarks(hinted, changes[i], c.Value)
		}
		aside.applyTransaction(hinted, groups, changes, gap.notBefore)
	}
	steps := map[string][]step{}
	for tag := range p.groups {
		if gap.first == nil || groups[tag].resembles(gap.groups[tag]) {
			steps[tag] = hinted.steps[tag]
		}
	}
	return steps
}

// hintedScouts returns scouts that follow the hint through the gaps of m, or none if it says nothing of those.
func (k *checker) hintedScouts(p *partition, tag string, m groupModel, judge *search[groupState, *operation]) []*scout {
	var (
		calls     = p.groups[tag]
		guide     []step
		entrances []entrance
		helps     bool
	)
	for _, s := range m.guide {
		steps, filled := s.hinted[tag]
		if len(steps) > 0 {
			entrances = append(entrances, entrance{len(guide), answeredBefore(s, judge)})
		}
		if guide, helps = append(guide, steps...), helps || len(steps) > 0; !filled || s.first == nil {
			guide = append(guide, s)
		}
	}
	if !helps {
		return nil
	}
	m.shown = maps.Clone(m.shown)
	for _, c := range calls {
		if change := p.hintedMarks[c.Mark]; change != nil && c.Fate == doubtful && m.shown[c] == 0 {
			m.shown[c] = change.first.got
		}
	}
	var scouts []*scout
	for _, guide := range [][]step{guide, k.byDeadlines(p, guide)} {
		if m.guide = guide; guide != nil {
			moves := newMoves(guide, m.search(calls))
			moves.entrances = entrances
			scouts = append(scouts, newScouts(moves, judge)...)
		}
	}
	return scouts
}

// entrance is the first hinted step of a gap. The judge lets no write into a gap before the calls that were answered
// before it began, so a scout must not either.
type entrance struct {
	at    int
	early []int // see groupModel
}

func (m *moves) entersEarly(before, after groupState) bool {
	return slices.ContainsFunc(m.entrances, func(e entrance) bool {
		return before.next <= e.at && (after.next > e.at || after.next == e.at && after.amid != 0) && !before.hasPlaced(e.early)
	})
}
