package partmap

// What copies tell the controller, so that it changes their entries.

import "example.com/baton/internal/storage/record"

// Proposal is what an active asks of the controller.
type Proposal struct {
	Partition record.PartitionID
	Epoch     record.Epoch
	Admit     []Member
	Successor Member // naming one gives up every lease of this epoch
}

// Answer is a copy's part in the recovery of a partition that has no live member. The copy is sealed at Epoch and, if
// the set names its node, synced. The answers of other nodes are for a forced recovery.
type Answer struct {
	Partition record.PartitionID
	Epoch     record.Epoch
	Branch    record.BranchID
	record.Point
	Damaged bool
	// Saved is the last record that it knows to be saved. An earlier release leaves it out.
	Saved record.Point `cbor:",omitzero"`
	// The times of its log's last restore or forced recovery, and of its last saved record. Both are 0 if it has had none.
	LossMs, EndMs int64 `cbor:",omitempty"`
	// Recoveries are the latest that its log has been through.
	Recoveries []record.BranchID `cbor:",omitempty"`
}

// Stall says that an active cannot save or has lost its lease, for want of one member's answer.
type Stall struct {
	Partition record.PartitionID
	Epoch     record.Epoch
	Node      NodeID
}
