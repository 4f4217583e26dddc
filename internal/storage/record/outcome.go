package record

import (
	"encoding/binary"
	"slices"
)

// RequestID names a series of numbered writes to one partition. It is never 0, and is below 2^63.
type RequestID uint64

// Step says what an Outcome does to its id.
type Step uint8

// The steps.
const (
	Ran     Step = iota + 1 // a numbered write ran, and Text is its reply
	Skipped                 // its number was used up by an empty write
	Opened                  // the id was given to the user in Text
	Expired                 // the id was dropped
)

// Window bounds a write's number, which must be less than its floor plus this.
const Window = 4096

// Outcome is a change to a partition's table of request ids. It ends the record of the write that it
// reports, so that the two are saved or lost together:
//
//	| header | changes | text | id: 8 | number: 8 | number less floor: 2 | step: 1 | length of the text: 4 |
//
// The record is of KindChanges or KindMessage, with hasOutcome set in its kind. It may have no changes.
type Outcome struct {
	Step
	ID     RequestID
	Number uint64
	Floor  uint64 // the id's replies below it are no longer wanted
	Text   []byte
}

const (
	hasOutcome = 0x80
	// OutcomeBytes is the size of an outcome without its text.
	OutcomeBytes = 23
)

// Append ends a record's body with the outcome. Follow it with Finish and MarkOutcome.
func (o *Outcome) Append(b []byte) []byte {
	le := binary.LittleEndian
	b = appendInParts(b, o.Text)
	b = le.AppendUint64(le.AppendUint64(b, uint64(o.ID)), o.Number)
	return le.AppendUint32(append(le.AppendUint16(b, uint16(o.Number-o.Floor)), byte(o.Step)), uint32(len(o.Text)))
}

// MarkOutcome says in a finished record's header that it ends with an outcome.
func (r Record) MarkOutcome() { r[4] |= hasOutcome }

// HasOutcome reports whether the record ends with an outcome.
func (r Record) HasOutcome() bool { return r[4]&hasOutcome != 0 }

// outcomeStart is where the record's outcome begins, or its length if it has none.
func (r Record) outcomeStart() int {
	if !r.HasOutcome() {
		return len(r)
	}
	return len(r) - OutcomeBytes - int(binary.LittleEndian.Uint32(r[len(r)-4:]))
}

// Outcome decodes the record's outcome, whose Text shares its memory.
func (r Record) Outcome() (o Outcome) {
	o.Decode(r)
	return o
}

// RequestID is that of the record's outcome.
func (r Record) RequestID() RequestID {
	return RequestID(binary.LittleEndian.Uint64(r[len(r)-OutcomeBytes:]))
}

// Decode is Record.Outcome in place.
func (o *Outcome) Decode(r Record) {
	le, fixed := binary.LittleEndian, r[len(r)-OutcomeBytes:]
	o.Step, o.ID, o.Number = Step(fixed[18]), RequestID(le.Uint64(fixed)), le.Uint64(fixed[8:])
	o.Floor, o.Text = o.Number-uint64(le.Uint16(fixed[16:])), r[r.outcomeStart():len(r)-OutcomeBytes]
}

func (r Record) outcomeIsWhole() bool {
	return !r.HasOutcome() || (r.Kind() == KindChanges || r.Kind() == KindMessage) && r.outcomeStart() >= HeaderBytes
}

// Requester is an id's entry in the table, as a snapshot holds it.
type Requester struct {
	ID      RequestID
	User    string
	UsedMs  int64    // the time of its last record
	First   uint64   // the number of the first reply
	Replies []string // up to its last number; that of a skipped write is empty
	TimesMs []int64  // of each reply's record
}

// forgotten takes the place of a reply that may no longer be kept.
const forgotten = "-UNKNOWN The write ran, but its reply is older than history-age allows\r\n"

func showsData(reply string) bool { return reply != "" && reply != "+OK\r\n" && reply != forgotten }

// Forget replaces the replies from before a time that may show a value. Their numbers stay used.
func (q *Requester) Forget(beforeMs int64) {
	for i, reply := range q.Replies {
		if q.TimesMs[i] < beforeMs && showsData(reply) {
			q.Replies[i] = forgotten
		}
	}
}

// OldestMs is the time of the oldest reply that may show a value, or 0.
func (q *Requester) OldestMs() int64 {
	if i := slices.IndexFunc(q.Replies, showsData); i >= 0 {
		return q.TimesMs[i]
	}
	return 0
}
