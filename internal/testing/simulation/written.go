package simulation

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"example.com/baton/internal/front/feed"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/workload"
)

// written keeps all changes that actives have logged, so that the checker gets a hint where history was trimmed unread.
type written struct {
	branches map[record.PartitionID][]*writtenBranch
	over     bool // the clients have finished, so later changes are of no call in their record
}

type writtenBranch struct {
	record.Branch
	parent  *writtenBranch // or nil
	records []record.Record
}

// note takes no lock and draws nothing, so a seed runs as it would without it.
func (w *written) note(p record.PartitionID, on record.BranchID, r record.Record) {
	var b *writtenBranch
	if i := slices.IndexFunc(w.branches[p], func(b *writtenBranch) bool { return b.ID == on }); i >= 0 {
		b = w.branches[p][i]
	}
	switch {
	case r.Kind() == record.KindBranch:
		if w.branches == nil {
			w.branches = map[record.PartitionID][]*writtenBranch{}
		}
		w.branches[p] = append(w.branches[p], &writtenBranch{Branch: r.Branch(0), parent: b})
	case r.Kind() == record.KindChanges && len(r.Body()) > 0 && b != nil && !w.over:
		b.records = append(b.records, slices.Clone(r))
	}
}

// after is a check.Options.Hint. It gives the line of the newest branch, without the ends that failovers abandoned.
func (w *written) after(partition int, seq int64) iter.Seq[[]check.Change] {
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
		if all := w.branches[p]; len(all) > 0 {
			walk(slices.MaxFunc(all, func(a, b *writtenBranch) int { return cmp.Compare(a.ID, b.ID) }), math.MaxUint64)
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
