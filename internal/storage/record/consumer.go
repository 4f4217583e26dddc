package record

import "encoding/binary"

// Consumer is a named consumer's state in one partition. Each control record
// replaces it whole:
//
//	| owner: 8 | branch: 8 | seq: 8 | claimed: 8 | heeded: 8 | name |
type Consumer struct {
	Name string
	// Owner is the token of the process that may move the position. Zero forgets the consumer.
	Owner uint64
	// Branch and Seq are the position. Branch is zero until one is stored.
	Branch BranchID
	Seq    Seq
	// Claimed is the branch in which the owner claimed. The consumer has dealt with any loss of
	// saved changes up to the start of branch Heeded.
	Claimed, Heeded BranchID
}

const consumerFixedBytes = 40

// Record encodes c, for a log whose last change is seq.
func (c Consumer) Record(seq Seq, timeMs int64) Record {
	b := binary.LittleEndian.AppendUint64(Start(nil), c.Owner)
	b = binary.LittleEndian.AppendUint64(b, uint64(c.Branch))
	b = binary.LittleEndian.AppendUint64(b, uint64(c.Seq))
	b = binary.LittleEndian.AppendUint64(b, uint64(c.Claimed))
	b = binary.LittleEndian.AppendUint64(b, uint64(c.Heeded))
	return Finish(append(b, c.Name...), KindConsumer, seq, timeMs)
}

// Consumer decodes a record of KindConsumer.
func (r Record) Consumer() Consumer {
	b := r.Body()
	return Consumer{
		Owner:   binary.LittleEndian.Uint64(b),
		Branch:  BranchID(binary.LittleEndian.Uint64(b[8:])),
		Seq:     Seq(binary.LittleEndian.Uint64(b[16:])),
		Claimed: BranchID(binary.LittleEndian.Uint64(b[24:])),
		Heeded:  BranchID(binary.LittleEndian.Uint64(b[32:])),
		Name:    string(b[consumerFixedBytes:]),
	}
}
