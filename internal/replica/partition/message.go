package partition

import (
	"encoding/binary"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// Kind says what a Message means.
type Kind uint8

// An epoch's conversation between its active and one other copy is Open, Position, then Start, or else Offer and Accept.
// After a plain Start come records: in Append messages until the copy is level, and then in frames.
// They are acknowledged by the packet. After Fill or Refill the copy fetches what it lacks on a
// connection of its own, and sends Position again.
const (
	Open     Kind = iota + 1 // asks the copy to follow; Index is that of the map which began the epoch
	Position                 // its log ends at Index, is saved up to Saved, and Body has its branches
	Start                    // keep the log up to Index; Body is the active's clock in milliseconds
	Fill                     // Start, for a copy that is far behind
	Refill                   // Start, for a copy that must take a snapshot
	Append                   // Body is the records from Index on; the log is saved up to Saved
	Saved                    // the log is saved up to Saved
	History                  // Index is the copy's stock of older history, which says whether it can take over
	Leave                    // the copy has sealed: later answers on this link say nothing of it
	Backlog                  // Index is 0 unless the copy is far behind in applying its log (backlog.go)
	Offer                    // Open, followed at once by the records after Saved (offer.go)
	Accept                   // the copy takes them, and its log ends at Index
)

// Message is one step of that conversation. Numbers are little-endian:
//
//	| kind: 1 | partition: 2 | epoch: 4 | index: 8 | saved: 8 | body length: 4 | body |
type Message struct {
	Kind      Kind
	Partition record.PartitionID
	Epoch     record.Epoch
	Index     record.Index
	Saved     record.Index
	Body      []byte
	last      record.Index // that the copy holds once it has synced a Start or Append; not sent
}

func (m *Message) opens() bool { return m.Kind == Open || m.Kind == Offer }

// MessageHeaderBytes is the size of a message with no body.
const MessageHeaderBytes = 27

var le = binary.LittleEndian

// Append appends the message's bytes.
func (m *Message) Append(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint16(append(b, byte(m.Kind)), uint16(m.Partition)), uint32(m.Epoch))
	b = le.AppendUint64(le.AppendUint64(b, uint64(m.Index)), uint64(m.Saved))
	return host.AppendLong(le.AppendUint32(b, uint32(len(m.Body))), m.Body)
}

// Cut sets m to the first message in b, whose memory it shares, and returns what follows.
func (m *Message) Cut(b []byte) (rest []byte, err error) {
	if len(b) < MessageHeaderBytes || int(le.Uint32(b[23:])) > len(b)-MessageHeaderBytes {
		return nil, record.ErrMalformed
	}
	end := MessageHeaderBytes + int(le.Uint32(b[23:]))
	*m = Message{
		Kind: Kind(b[0]), Partition: record.PartitionID(le.Uint16(b[1:])), Epoch: record.Epoch(le.Uint32(b[3:])),
		Index: record.Index(le.Uint64(b[7:])), Saved: record.Index(le.Uint64(b[15:])), Body: b[MessageHeaderBytes:end],
	}
	if m.Kind == Append {
		_, err = record.Run(m.Body).Check()
	}
	return b[end:], err
}

// cutEntry is Cut for a frame's entry, which means the same as an Append.
func (m *Message) cutEntry(b []byte) (rest []byte, err error) {
	var e frame.Entry
	rest, err = e.Cut(b)
	*m = Message{Kind: Append, Partition: e.Partition, Epoch: e.Epoch, Index: e.First, Saved: e.Saved, Body: e.Run}
	return rest, err
}

// A Position's body is | branch id: 8 | index: 8 |, repeated.
func appendBranches(b []byte, branches record.FailoverLog) []byte {
	for _, branch := range branches {
		b = le.AppendUint64(le.AppendUint64(b, uint64(branch.ID)), uint64(branch.Index))
	}
	return b
}

func decodeBranches(b []byte) (branches record.FailoverLog) {
	for ; len(b) >= 16; b = b[16:] {
		branches = append(branches, record.Branch{ID: record.BranchID(le.Uint64(b)), Index: record.Index(le.Uint64(b[8:]))})
	}
	return branches
}
