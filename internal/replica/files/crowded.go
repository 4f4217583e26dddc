package files

// History that a full disk has crowded out.
//
// One node's disk says nothing of the others', so a copy that trims what a name has yet to read still wants it, and
// fetches it back (older.go). It may have no room for that, though. It then only asks who holds the changes of the name
// that is least far behind:
//
//   - If some copy does, the search goes on, and an active hands over to such a member. That one has more history, so
//     handovers never go round in a circle. It sees to any name that is further behind in the same way.
//   - If none does, no name can be served from before this copy's history. Later changes may be held all the same.

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
)

const (
	// askAgainTime is how long a copy with no room goes by the others' answers.
	askAgainTime = 2 * time.Second
	// crampedTime is longer than the usual wait for the next trim. See Cramped.
	crampedTime = 20 * time.Second
)

// Need is the position of the name that is least far behind, of those whose changes a copy lacks.
type Need struct {
	Named bool // there is such a name
	After record.Seq
}

// Lacks reports whether the changes after a position are among those that the copy lacks, and that may not be gone.
func (f *Files) Lacks(l *log.Log, after record.Seq) bool {
	return max(f.unwanted(l).Seq, f.older.gone.Seq) <= after && after < l.PiecesStart().Seq
}

// SetNeed follows the names. Once none needs what was crowded out, the copy does without it.
func (f *Files) SetNeed(need Need, now host.Instant) (moved bool) {
	o := &f.older
	expired := len(o.holders) > 0 && now >= o.askAgainAt
	if o.probed && need != o.need || expired {
		o.refused, o.holders, o.excused, o.probed = nil, nil, false, false
	}
	if len(o.holders) == 0 {
		o.askAgainAt = now.Add(askAgainTime)
	}
	o.need = need
	if now >= f.crampedUntil {
		f.crampedUntil = 0
	}
	if need.Named || o.crowdedOut.Index <= o.trimmed.Index {
		return false
	}
	o.trimmed, f.crampedUntil = o.crowdedOut, now.Add(crampedTime)
	return true
}

// Cramped reports that a name has only just read past what was crowded out. The next trim is likely to leave it behind
// again, so a copy that took the partition back now would soon hand it over once more.
func (f *Files) Cramped() bool { return f.crampedUntil != 0 }

// Holders lists the nodes that have what a name needs and this copy has no room for.
func (f *Files) Holders() []partmap.NodeID { return f.older.holders }

// EndProbe takes the answer to a fetch that only asked whether its source holds what a name needs.
func (f *Files) EndProbe(l *log.Log, answer Supply) {
	o, fetch := &f.older, f.older.fetching
	if fetch.Need != o.need || fetch.Last != l.PiecesStart().Index {
		o.fetching = nil // the answer is to a question that no longer stands
		return
	}
	f.EndFetch(l, nil, answer)
	o.probed = true
	if answer == Supplied {
		o.holders, o.absent = append(o.holders, fetch.Source), record.Point{}
		o.failed = slices.DeleteFunc(o.failed, func(id partmap.NodeID) bool { return id == fetch.Source })
		o.waitingSince, o.outwaited, o.lastCall = 0, false, false
	}
}

// giveUpNeed follows a probe that all have refused. That shows only that the name's next change is gone, so the search
// starts again for the later ones. Nothing tells which record had that change, so the bounds keep their indexes.
func (f *Files) giveUpNeed(l *log.Log) {
	o := &f.older
	o.trimmed = record.Point{Index: f.unwanted(l).Index, Seq: o.need.After + 1}
	o.gone.Seq, o.round = o.trimmed.Seq, round{}
}

// HoldsOlder answers such a probe. It says whether the log has the changes after a position, up to a record of a branch.
func (f *Files) HoldsOlder(l *log.Log, after record.Seq, last record.Index, branch record.BranchID) Supply {
	switch {
	case l.Floor().Seq <= after && last <= l.Last.Index && l.BranchAt(last) == branch:
		return Supplied
	case after < later(f.older.trimmed, f.older.gone).Seq:
		return TrimmedOut
	}
	return NeverHad
}
