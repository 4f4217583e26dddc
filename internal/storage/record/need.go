package record

import (
	"cmp"
	"slices"
)

// A Need is a record of another partition, without which a transaction that has a part in this log is torn.
// A commit needs its loans, and a return its commit.
type Need struct {
	_         struct{} `cbor:",toarray"`
	Partition PartitionID
	// Recovery is that log's LastLoss then. Epochs and indexes mean the same only in logs that have the same.
	Recovery BranchID
	Epoch    Epoch
	Index    Index
	TimeMs   int64 // of the record that has the need
}

// Vital returns the shares without which a transaction may be torn. The only part of one is no such share, unless its
// loan is shared: the changes of the next transaction may build on it.
func (d *Debt) Vital() []Share {
	vital := slices.DeleteFunc(slices.Clone(d.Shares), func(s Share) bool { return len(s.Changes) == 0 })
	if len(vital) == 1 && !d.HomeChanged && !vital[0].Shared {
		return nil
	}
	return vital
}

// Needs returns the loans of the vital shares.
func (d *Debt) Needs() (all []Need) {
	for _, s := range d.Vital() {
		all = append(all, Need{Partition: s.Lender, Recovery: s.Recovery, Epoch: s.Epoch, Index: s.Loan, TimeMs: d.TimeMs})
	}
	return all
}

// Needs returns the commit, if the return's record changes keys and another partition's does too.
func (r *Return) Needs(in Record) []Need {
	if r.Commit == 0 || len(in.Body()) == 0 || !r.Changed.areSeveral() {
		return nil
	}
	return []Need{{Partition: r.Attempt.Home, Recovery: r.Attempt.Recovery, Epoch: r.Attempt.Epoch, Index: r.Commit, TimeMs: in.TimeMs()}}
}

// Needs has a log's latest need in each other partition, in their order. A log that has that one has the earlier ones.
// It may have several in one partition, from different recoveries, since those need not come in the order of their ids.
type Needs []Need

// Raise takes more needs.
func (ns *Needs) Raise(more ...Need) {
	for _, n := range more {
		i, found := slices.BinarySearchFunc(*ns, n.Partition, func(old Need, p PartitionID) int {
			return cmp.Or(cmp.Compare(old.Partition, p), cmp.Compare(old.Recovery, n.Recovery))
		})
		if !found {
			*ns = slices.DeleteFunc(slices.Insert(*ns, i, n), func(old Need) bool { return old.Partition == n.Partition && old.Recovery < n.Recovery })
		} else if old := &(*ns)[i]; cmp.Or(cmp.Compare(n.Epoch, old.Epoch), cmp.Compare(n.Index, old.Index)) > 0 {
			*old = n
		}
	}
}
