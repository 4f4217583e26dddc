package upkeep

import (
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
)

// Vetting keeps a recovery from erasing anything.
//
// A log is cut or replaced only after its copy has told an active its Position, and is removed only when a Tick says so.
// Neither happens until the copy has been vetted against the partition's last forced recovery: its log is compared with
// the active's, and if it has changes that the recovery gave up, it is an orphan, and is first set aside as a file.
//
// A recovery from two old disks gives changes up too, as does a restore that loads a partition anew, and no map tells of
// those. So a copy is vetted once more before it discards changes that the active is not known to have. It cannot
// know whether its last few were saved. If it took a restart to drop those, it sets just them aside, as a tail. So does
// the copy that a forced recovery keeps, if it must drop its last records, and a promoted active with those past the mark.
//
// None of this is stored. A node that restarts vets its copies again.
type Vetting struct {
	vetted, orphanedBy Recovery
	keptSeq            record.Seq // the last change of an orphan that the cluster is known to have too
	keptUnsure         bool       // it may have later ones
	onlyTail           bool       // no later one is known to have been saved
	discarding         ending     // the log's, when it was last to be discarded
}

// An ending tells a log's end from any that it had before it was cut, or before it took another branch.
type ending struct {
	branch record.BranchID
	cuts   uint32
}

func endingOf(l *log.Log) ending { return ending{l.Branch.ID, l.Cuts} }

// Recovery is what a copy is vetted against: the last forced recovery that a map knows, and any unforced one after a
// log's end. It is zero if there is no cause to ask.
type Recovery struct {
	line  uint64
	epoch record.Epoch
	after ending
}

// Due returns what the copy is to be vetted against.
func (v *Vetting) Due(m *partmap.Map, p record.PartitionID) Recovery {
	return Recovery{m.Line, m.ForcedEpoch(p), v.discarding}
}

// Lacks reports whether the log has changes, and has not been vetted against a recovery.
func (v *Vetting) Lacks(l *log.Log, r Recovery) bool { return l.Last.Seq > 0 && r != v.vetted }

// Pass says that the log has nothing that a recovery gave up.
func (v *Vetting) Pass(r Recovery) { v.vetted = r }

// Fail says that the whole log was given up.
func (v *Vetting) Fail(r Recovery) {
	v.orphanedBy, v.keptSeq, v.keptUnsure, v.onlyTail = r, 0, false, false
}

// Orphan returns the recovery that last made the copy an orphan, and whether it has been set aside since.
func (v *Vetting) Orphan() (by Recovery, setAside bool) {
	return v.orphanedBy, v.orphanedBy != (Recovery{}) && v.orphanedBy == v.vetted
}

// Kept returns the last change of an orphan that the cluster is known to have too, and whether it may have later ones.
func (v *Vetting) Kept() (_ record.Seq, unsure bool) { return v.keptSeq, v.keptUnsure }

// OnlyTail reports that the orphan's later changes may never have been saved, and that no recovery is known to have lost any.
func (v *Vetting) OnlyTail() bool { return v.onlyTail }

// Discard says that the log's changes are to go. It reports whether that calls for one more vetting.
func (v *Vetting) Discard(l *log.Log) (again bool) {
	if l.Last.Seq == 0 || v.discarding == endingOf(l) {
		return false
	}
	v.discarding = endingOf(l)
	return true
}

// Abandon says that an active is to drop its own changes after one. They make a tail, and it reports whether that has been
// set aside.
func (v *Vetting) Abandon(l *log.Log, m *partmap.Map, p record.PartitionID, kept record.Seq) (setAside bool) {
	v.Discard(l)
	if r := v.Due(m, p); v.orphanedBy != r {
		v.vetted, v.orphanedBy, v.keptSeq, v.keptUnsure, v.onlyTail = Recovery{}, r, kept, false, true
	}
	_, setAside = v.Orphan()
	return setAside
}

// SetAside says that an orphan's file is durable. That has all that discarding the log would lose, too.
func (v *Vetting) SetAside(l *log.Log, r Recovery) {
	r.after = endingOf(l)
	v.vetted, v.discarding = r, r.after
}

// Compare vets the log against a recovery, by the failover log of an active that has begun its epoch.
func (v *Vetting) Compare(l *log.Log, active record.FailoverLog, r Recovery) {
	shared, kept, unsure := agreedWith(l, active)
	followed := shared.Epoch() >= r.epoch || sharesLastRecovery(l, active) || unsure && leadsTo(l, active)
	if unsure && !savedBefore(l, active[0]) || !unsure && (kept < l.SavedPoint().Seq || active.LastLoss() > shared) {
		followed = false // the logs show a loss, whatever the map says
	}
	mayHideLoss := !unsure && active.RestartedWithout(l.Branches, shared)
	if followed && !mayHideLoss || kept >= l.Last.Seq {
		v.vetted = r
	} else {
		v.orphanedBy, v.keptSeq, v.keptUnsure, v.onlyTail = r, kept, unsure, followed
	}
}

// agreedWith returns the newest branch and the last change that the log is known to share with one that goes on. It is
// unsure if they may have parted in a branch that has been pruned.
func agreedWith(l *log.Log, active record.FailoverLog) (_ record.BranchID, _ record.Seq, unsure bool) {
	branch, end := record.Agree(l.Branches, l.Last, active, l.Last)
	return branch, end.Seq, branch == 0 && record.MayShare(l.Branches, active)
}

func sharesLastRecovery(l *log.Log, active record.FailoverLog) bool {
	last := l.Branches.LastRecovery()
	return last != 0 && last == active.LastRecovery()
}

// leadsTo reports whether the active's oldest branch came after this log with no loss in between, and so began with all
// its saved changes. An earlier release cuts its list to ToldBranches, which can hide a loss.
func leadsTo(l *log.Log, active record.FailoverLog) bool {
	own := l.Branches
	return len(active) != ToldBranches && own[len(own)-1].ID < active[0].ID && own.LastLoss() == active[:1].LastLoss() &&
		savedBefore(l, active[0])
}

// savedBefore reports whether a branch can have begun with all of the log's saved changes.
func savedBefore(l *log.Log, b record.Branch) bool {
	saved := l.SavedPoint()
	return l.BranchAt(saved.Index) < b.ID && saved.Seq <= b.Seq
}

// OrphanedBy reports whether the log of a stopped node has changes that an active's lacks. Where the logs no longer show
// that, it has none unless the partition has been recovered without it.
func (v *Vetting) OrphanedBy(l *log.Log, active record.FailoverLog, everRecovered bool) bool {
	_, v.keptSeq, v.keptUnsure = agreedWith(l, active)
	neverRecovered := !everRecovered && l.Branches.LastLoss() == 0
	if v.keptUnsure && savedBefore(l, active[0]) && (sharesLastRecovery(l, active) || leadsTo(l, active) || neverRecovered) {
		return false
	}
	return v.keptSeq < l.Last.Seq
}
