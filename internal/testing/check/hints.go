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

// hintedSteps returns the steps that the hint has for each group in a gap, which lasts through a sequence.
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
	hinted := &partition{id: p.id, groups: p.groups, history: history{changes: map[int64]*logged{}, steps: map[string][]step{}}}
	for transaction := range k.Hint(p.id, gap.seq-1) {
		var changes []*logged
		for _, c := range transaction {
			hinted.changes[c.Seq] = &logged{Change: c, first: first}
			changes = append(changes, hinted.changes[c.Seq])
		}
		if len(changes) == 0 || changes[0].Seq > through {
			break
		}
		aside.applyTransaction(hinted, groups, changes, gap.notBefore)
	}
	if gap.first != nil {
		maps.DeleteFunc(hinted.steps, func(tag string, _ []step) bool { return !groups[tag].resembles(gap.groups[tag]) })
		for tag := range p.groups {
			if hinted.steps[tag] == nil && before[tag].resembles(gap.groups[tag]) && groups[tag].resembles(gap.groups[tag]) {
				hinted.steps[tag] = []step{}
			}
		}
	}
	return hinted.steps
}

// hintedScouts returns scouts that follow the hint through the gaps of m, or none if it says nothing of those.
func (k *checker) hintedScouts(m groupModel, tag string, calls []*call, judge *search[groupState, *operation]) []*scout {
	var (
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
	m.guide, m.shown = guide, withShownIn(guide, m.shown, calls)
	var scouts []*scout
	for _, guide := range [][]step{guide, k.byDeadlines(guide)} {
		if m.guide = guide; guide != nil {
			moves := newMoves(guide, m.search(calls))
			moves.entrances = entrances
			scouts = append(scouts, newScouts(moves, judge)...)
		}
	}
	return scouts
}

// withShownIn adds the writes in doubt whose marks are only in a guide's hinted steps.
func withShownIn(guide []step, shown map[*call]int64, calls []*call) map[*call]int64 {
	shown, first := maps.Clone(shown), newNeeds(guide).first
	for _, c := range calls {
		if at, inGuide := first[c.Mark]; inGuide && c.Fate == doubtful && shown[c] == 0 {
			shown[c] = guide[at].first.got
		}
	}
	return shown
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
