package partmap

import (
	"slices"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/record"
)

const (
	// The steps by which a new line leaves the last known indexes, epochs and node ids behind.
	indexStep, epochStep, nodeStep = 1 << 24, 1 << 16, 4096
	// A line has far fewer maps than microseconds, so a clock that is this far past its index is past all of them.
	indexMargin = 1 << 16

	mostAncestors = 64
)

// Renewed returns the first map of a new line, for voters that cannot know whether m is the latest.
//
// A node that is away may hold later maps, and copies with later epochs. All of that must lose when it returns, so the
// numbers leap past any that it can have. They go by the time of day too, since an earlier renewal may be among the
// things that m does not know, and must lose too. Without a clock to tell two such apart, their terms do.
// The clock is only a guess at their order, which nothing relies on: see Continues.
//
// Nor can m say who has the saved writes. So no member keeps its boot id, and every partition waits for a forced
// recovery, which compares all the copies that there are.
func (m *Map) Renewed(term uint64, wall time.Time) *Map {
	next := *m
	terms, micros := max(term-min(term, m.Term), 1), uint64(max(wall.UnixMicro(), 0))
	if next.Index = micros; micros < m.Index+indexMargin { // the clock is behind
		next.Index = m.Index + terms*indexStep + micros%indexStep // so that no two lines have one number
	}
	next.Line, next.Term, next.NewVoter, next.LastNode = next.Index, term, 0, m.LastNode+nodeStep
	next.Leaver, next.Cuts = 0, nil
	served := m.served()
	next.Fence, next.Ancestors = next.Index, served[max(0, len(served)-mostAncestors):]

	highest := max(m.RestoredEpoch, m.LineEpoch)
	for _, e := range m.Entries {
		highest = max(highest, e.Epoch)
	}
	// Rounded up, so that of two lines that start from this one, the later is not lower for knowing of fewer role changes.
	highest += epochStep - (highest-m.LineEpoch)%epochStep
	const mostSeconds, longestLine = 1 << 30, 1 << 24 // so that a wrong clock cannot use the epochs up
	if m.Line != 0 {
		highest += record.Epoch(min((next.Line-m.Line)/1e6, longestLine))
	}
	seconds := wall.Unix() - time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
	next.LineEpoch = max(EpochPast(highest), record.Epoch(min(max(seconds, 0), mostSeconds)))

	next.Entries = slices.Clone(m.Entries)
	for p, e := range m.Used() {
		next.Entries[p] = &Entry{
			Epoch: next.LineEpoch, Active: Member{Node: e.Active.Node}, Set: Placeholders(e.Set), Cause: ForcedRecovery, Index: next.Index,
		}
	}
	next.Forced = slices.Repeat([]record.Epoch{next.LineEpoch}, len(m.Entries))
	return &next
}

// EpochPast returns one that is past all those of a line which is known to have reached e.
func EpochPast(e record.Epoch) record.Epoch { return e + epochStep }

// AwaitsRecovery reports that a new line has had no forced recovery yet. A database that it takes for unused may have copies.
func (m *Map) AwaitsRecovery() bool { return m.Line != 0 && m.Entries[0].HasNoMember() }

// MayLackNodes reports that a node which the map does not have may have been forgotten, rather than removed.
func (m *Map) MayLackNodes() bool { return m.AwaitsRecovery() }

// served lists the lines in which the cluster is known to have served, apart from its first.
func (m *Map) served() []uint64 {
	if m.Line == 0 || m.AwaitsRecovery() {
		return m.Ancestors
	}
	return append(slices.Clip(m.Ancestors), m.Line)
}

// Continues reports that a node can go by m in place of old without undoing a recovery: m knows of old's last, or has
// yet to compare all the copies. Below level 4 a map does not say what it knows of.
func (m *Map) Continues(old *Map) bool {
	served := old.served()
	return len(served) == 0 || m.AwaitsRecovery() || m.Level() < format.Level4 || slices.Contains(m.served(), served[len(served)-1])
}

// HasNoMember reports that the whole set is placeholders, as at the start of a line.
func (e *Entry) HasNoMember() bool { return e.Fenced() && slices.Contains(e.Set, e.Active) }

// Supplants reports that both entries start a line, in the same epoch, and that e's is the later line. Two leaders can
// each start one within a second, from different maps.
func (e *Entry) Supplants(was *Entry) bool {
	return e.Epoch == was.Epoch && e.Index > was.Index && e.Active.IsPlaceholder() && was.Active.IsPlaceholder()
}

// IsPlaceholder reports that a member only keeps a place in its set. Its node is not known to hold the saved writes, so
// it is never live, and its answer does not count towards a recovery. It is replaced when its node is admitted.
func (m Member) IsPlaceholder() bool { return m.Boot == 0 }

// Placeholders returns one for each member.
func Placeholders(set []Member) []Member {
	places := make([]Member, len(set))
	for i, m := range set {
		places[i].Node = m.Node
	}
	return places
}
