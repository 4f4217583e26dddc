package record

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// Mail is the messages that a transaction or script has published, in order. It follows the changes in their record, so
// that the two are saved or lost together:
//
//	record:  | header | changes | message… | fence: 8 | epoch: 4 | length of the messages: 4 | outcome, if any |
//	message: | sharded: 1 | channel length | channel | payload length | payload |
//
// The record is of KindChanges, with hasMail set in its kind. It may have no changes.
type Mail []byte

const (
	hasMail = 0x40
	// MailBytes is what mail takes in a record besides its messages.
	MailBytes = 16
)

// With returns the mail with one more message.
func (mail Mail) With(m *Message) Mail {
	return appendInParts(binary.AppendUvarint(m.AppendHead(mail, nil), uint64(len(m.Payload))), m.Payload)
}

// appendInParts is append for bytes that may be many. One long copy would hold up the collector.
func appendInParts(b, more []byte) []byte {
	for part := range slices.Chunk(more, 256<<10) {
		b = append(b, part...)
	}
	return b
}

func (mail Mail) cut() (m Message, rest Mail, err error) {
	if mail[0]&^isSharded != 0 {
		return m, nil, ErrMalformed
	}
	m.Sharded = mail[0] == isSharded
	if m.Channel, rest, err = CutElement(mail[1:]); err != nil {
		return m, nil, err
	}
	m.Payload, rest, err = CutElement(rest)
	return m, rest, err
}

// All yields the messages, which share the mail's memory.
func (mail Mail) All() iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for rest := mail; len(rest) > 0; {
			var m Message
			m, rest, _ = rest.cut()
			if !yield(m) {
				return
			}
		}
	}
}

// Append follows a record's changes with the mail, which was published in an epoch, and under a map with that fence.
// MarkMail must follow Finish.
func (mail Mail) Append(b []byte, e Epoch, fence uint64) []byte {
	le := binary.LittleEndian
	b = le.AppendUint64(appendInParts(b, mail), fence)
	return le.AppendUint32(le.AppendUint32(b, uint32(e)), uint32(len(mail)))
}

// MarkMail says in a finished record's header that it has mail.
func (r Record) MarkMail() { r[4] |= hasMail }

// HasMail reports whether the record has mail.
func (r Record) HasMail() bool { return r[4]&hasMail != 0 }

// mailStart is where the record's mail begins, given where that ends.
func (r Record) mailStart(end int) int {
	return end - MailBytes - int(binary.LittleEndian.Uint32(r[end-4:]))
}

// Mail returns the record's mail, which shares its memory, and the epoch and fence that Append was given.
func (r Record) Mail() (_ Mail, _ Epoch, fence uint64) {
	le, end := binary.LittleEndian, r.outcomeStart()
	trailer := r[end-MailBytes:]
	return Mail(r[r.mailStart(end) : end-MailBytes]), Epoch(le.Uint32(trailer[8:])), le.Uint64(trailer)
}

// mailIsWhole assumes that the outcome is.
func (r Record) mailIsWhole() bool {
	if !r.HasMail() {
		return true
	}
	if r.Kind() != KindChanges || r.mailStart(r.outcomeStart()) < HeaderBytes {
		return false
	}
	mail, _, _ := r.Mail()
	err := ErrMalformed // unless there is a message
	for len(mail) > 0 {
		_, mail, err = mail.cut()
	}
	return err == nil
}

// Stamp names one message of a partition's mail. A partition's stamps rise along its log. The epoch keeps them rising
// after a forced recovery, which may use an index again.
type Stamp struct {
	_       struct{} `cbor:",toarray"`
	From    PartitionID
	Epoch   Epoch
	Index   Index
	Message uint32 // counts the record's from 0
	Fence   uint64 // as in its Parcel
}

const stampBytes = 26

// After reports whether s is later than another stamp of its partition.
func (s Stamp) After(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Index, other.Index), cmp.Compare(s.Message, other.Message)) > 0
}

// Append encodes s as | partition: 2 | epoch: 4 | index: 8 | message: 4 | fence: 8 |.
func (s Stamp) Append(b []byte) []byte {
	le := binary.LittleEndian
	b = le.AppendUint32(le.AppendUint16(b, uint16(s.From)), uint32(s.Epoch))
	b = le.AppendUint32(le.AppendUint64(b, uint64(s.Index)), s.Message)
	return le.AppendUint64(b, s.Fence)
}

// ParseStamp undoes Append.
func ParseStamp(b []byte) (_ Stamp, ok bool) {
	if len(b) != stampBytes {
		return Stamp{}, false
	}
	le := binary.LittleEndian
	return Stamp{
		From: PartitionID(le.Uint16(b)), Epoch: Epoch(le.Uint32(b[2:])), Index: Index(le.Uint64(b[6:])), Message: le.Uint32(b[14:]),
		Fence: le.Uint64(b[18:]),
	}, true
}

// AppendPosted adds to the body of a record of KindPosted. That lists, in 8 bytes each, the indexes of earlier records
// whose mail is now saved at its channels' homes.
func AppendPosted(b []byte, i Index) []byte { return binary.LittleEndian.AppendUint64(b, uint64(i)) }

// Posted yields the indexes in a record of KindPosted.
func (r Record) Posted() iter.Seq[Index] {
	return func(yield func(Index) bool) {
		for index := range slices.Chunk(r.Body(), 8) {
			if !yield(Index(binary.LittleEndian.Uint64(index))) {
				return
			}
		}
	}
}

func isPosted(body []byte) bool { return len(body)%8 == 0 }

// Parcel is the mail of one record.
type Parcel struct {
	Index  Index
	Epoch  Epoch
	Fence  uint64 // the last in the map of the node that ran it
	TimeMs int64
	Mail   Mail
	// ID and Number are those of the record's outcome, if it has one.
	ID     RequestID
	Number uint64
}

// Post is what a snapshot holds of mail.
type Post struct {
	Parcels []Parcel // that no record up to the snapshot's lists as posted, oldest first
	Stamps  []Stamp  // the last that the partition has taken from each other, as a home
}
