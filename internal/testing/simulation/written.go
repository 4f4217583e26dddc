package simulation

import (
	"iter"
	"maps"
	"math"
	"slices"

	"example.com/baton/internal/front/feed"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/workload"
)

// written keeps all changes that actives have logged, so that the checker gets a hint where history was trimmed unread.
type written map[record.PartitionID]map[record.BranchID]*writtenBranch

type writtenBranch struct {
	record.Branch
	parent  *writtenBranch // or nil
	records []record.Record
}

// note takes no lock and draws nothing, so a seed runs as it would without it.
func (w written) note(p record.PartitionID, on record.BranchID, r record.Record) {
	switch b := w[p][on]; {
	case r.Kind() == record.KindBranch:
		if w[p] == nil {
			w[p] = map[record.BranchID]*writtenBranch{}
		}
		w[p][r.Branch(0).ID] = &writtenBranch{Branch: r.Branch(0), parent: b}
	case r.Kind() == record.KindChanges && len(r.Body()) > 0 && b != nil:
		b.records = append(b.records, slices.Clone(r))
	}
}

// after is a check.Options.Hint. It gives the line of the newest branch, without the ends that failovers abandoned.
func (w written) after(partition int, seq int64) iter.Seq[[]check.Change] {
	p := record.PartitionID(partition)
	return func(yield func([]check.Change) bool) {
		var walk func(b *writtenBranch, through record.Seq) (more bool)
		walk = func(b *writtenBranch, through record.Seq) bool {
			if b == nil {
				return true
			}
			return walk(b.parent, min(through, b.Seq)) && !slices.ContainsFunc(b.records, func(r record.Record) bool {
				return record.Seq(seq) < r.Seq() && r.Seq() <= through && !yield(changesOf(p, b.Branch, r))
			})
		}
		if len(w[p]) > 0 {
			walk(w[p][slices.Max(slices.Collect(maps.Keys(w[p])))], math.MaxUint64)
		}
	}
}

// changesOf returns none if the record cannot be read, since a hint may be wrong.
func changesOf(p record.PartitionID, branch record.Branch, r record.Record) []check.Change {
	reply, _ := workload.ParseReply(feed.Show(p, branch, r))
	if events, err := check.ParseRead(reply); err == nil {
		return events[0].Changes
	}
	return nil
}
