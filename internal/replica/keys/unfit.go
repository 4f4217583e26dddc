package keys

// A record can pass its checksum and still not fit the keys, if a faulty active made it from other keys. The copy then
// applies all else, and is unfit: its log is whole, but its keys may not be the active's. It runs no command, counts as
// damaged in a recovery, and asks to be dropped and refilled. It takes no snapshot, so its files keep the record, and
// each start finds it again.
//
// If no copy is fit, a forced recovery accepts the keys as they are. Its branch says so (record.Branch.Mends), to every
// copy and for as long as a consumer can resume from before it. A recovery whose active has met no misfit accepts none.
// But a copy whose files were corrupt has forgotten any, so its branch is Doubted, and consumers get a snapshot too.

import (
	"slices"

	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
)

// Unfit reports whether the keys have met such a record, which no recovery has accepted.
func (k *Keys) Unfit(l *log.Log) bool { return k.misfit != 0 && k.misfit > acceptedThrough(l) }

// Accept takes the keys as they are.
func (k *Keys) Accept() { k.misfit = 0 }

// acceptedThrough is the branch record of the last recovery that accepted a misfit, or 0. That may have been pruned,
// but only after a snapshot, and so by a fit copy.
func acceptedThrough(l *log.Log) record.Index {
	for _, b := range slices.Backward(l.Branches) {
		if b.Mends() || b.PrunedLoss != 0 {
			return b.Index
		}
	}
	return 0
}

// MendedAfter returns the last recovery that may have accepted a misfit, if that came after a branch. The records before
// it need not add up to the keys, so a consumer that has read them, or would, needs a snapshot.
func MendedAfter(l *log.Log, id record.BranchID) (recovery record.Branch, mended bool) {
	for _, b := range slices.Backward(l.Branches) {
		if b.Doubted() {
			return b, b.ID > id
		}
	}
	return recovery, false
}

// noteMisfit takes the error of the records from applied+1 to last, which are all of one branch.
func (k *Keys) noteMisfit(l *log.Log, last record.Index, err error) {
	known := k.Unfit(l)
	k.misfit = last + 1
	if k.Unfit(l) && !known {
		k.setup.Log.Error("a copy is damaged, since a record does not fit its keys: it needs a refill, or baton recover if no copy is sound",
			"partition", k.setup.Partition, "from", k.applied+1, "to", last, "error", err)
	}
}
