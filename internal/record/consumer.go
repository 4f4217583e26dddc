package record

import "encoding/binary"

// Consumer is a named consumer's state in one partition. Each control record
// replaces it whole:
//
//	| owner: 8 | branch: 8 | seq: 8 | name |
type Consumer struct {
	Name string
	// Owner is the token of the process that may move the position. Zero forgets the consumer.
	Owner uint64
	// Branch and Seq are the position. Branch is zero until one is stored.
	Branch BranchID
	Seq    Seq
}

const consumerFixedBytes = 24

// Record encodes c, for a log whose last change is seq.
func (c Consumer) Record(seq Seq, timeMs int64) Record {
	b := binary.LittleEndian.AppendUint64(Start(nil), c.Owner)
	b = binary.LittleEndian.AppendUint64(b, uint64(c.Branch))
	b = binary.LittleEndian.AppendUint64(b, uint64(c.Seq))
	return Finish(append(b, c.Name...), KindConsumer, seq, timeMs)
}

// Consumer decodes a record of KindConsumer.
func (r Record) Consumer() Consumer {
	b := r.Body()
	return Consumer{
		Owner:  binary.LittleEndian.Uint64(b),
		Branch: BranchID(binary.LittleEndian.Uint64(b[8:])),
		Seq:    Seq(binary.LittleEndian.Uint64(b[16:])),
		Name:   string(b[consumerFixedBytes:]),
	}
}
