package upkeep

import (
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
)

// CompareOnStandby is Compare for an active whose log is its primary's, and may be behind this one. The primary sends
// such records again. It cannot send saved ones from another branch, or any from after a promotion that the map has forgotten.
func (v *Vetting) CompareOnStandby(l *log.Log, active record.FailoverLog, r Recovery) {
	shared, kept, unsure := agreedWith(l, active)
	loss := l.Branches.LastLoss()
	if kept < l.Last.Seq && loss > shared && loss != active.LastLoss() || !unsure && kept < l.SavedPoint().Seq {
		v.orphanedBy, v.keptSeq, v.keptUnsure, v.onlyTail = r, kept, unsure, false
	} else {
		v.vetted = r
	}
}
