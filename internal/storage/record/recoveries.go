package record

import "cmp"

// Recoveries lists the restores and forced recoveries that the log is known to have been through, oldest first.
// Each goes by the id of its Lossy branch, which is random. One that was pruned below level 4 has left no id.
func (f FailoverLog) Recoveries() (ids []BranchID) {
	for _, b := range f {
		if b.LossMs != 0 || b.PrunedLoss != 0 && !b.Unnamed {
			ids = append(ids, cmp.Or(b.PrunedLoss, b.ID))
		}
	}
	return ids
}

// LastRecovery returns the last of those, or 0.
func (f FailoverLog) LastRecovery() (last BranchID) {
	if ids := f.Recoveries(); len(ids) > 0 {
		last = ids[len(ids)-1]
	}
	return last
}
