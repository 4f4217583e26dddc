// Package record defines a partition's log: its records, the changes inside
// them, and the failover log that tells its branches apart. The same bytes go to
// the journal, to replicas and to the history files.
package record

import (
	"encoding/binary"
	"iter"
)

// PartitionID numbers a partition, from 0.
type PartitionID uint16

// Epoch counts the changes to a partition's entry in the map, from 1.
type Epoch uint32

// Index numbers a log's records, from 1. Copies compare logs by it.
type Index uint64

// Seq numbers a partition's changes, from 1 and without holes. Consumers see only this.
type Seq uint64

// MaxBytes bounds one record, and so what one command, transaction or script may change.
const MaxBytes = 32 << 20

// Kind says what a record's body holds.
type Kind uint8

// The kinds. Only KindChanges uses sequence numbers.
const (
	KindChanges  Kind = iota + 1 // the changes of one command, transaction or script
	KindBranch                   // the start of an epoch
	KindConsumer                 // a named consumer's owner and position
	KindMessage                  // a published message
	KindPosted                   // the records whose Mail is at its homes
)

// HeaderBytes is the size of a record without its body.
const HeaderBytes = 21

// Record is one encoded record. Numbers are little-endian:
//
//	| size, header included: 4 | kind: 1 | seq: 8 | time: 8 | body | Tie, if any | Mail, if any | Outcome, if any |
//
// Whatever holds records supplies their index and their checksum.
type Record []byte

// Start returns buf's memory with room for a header. Append the body, then call Finish.
func Start(buf []byte) []byte { return append(buf[:0], make([]byte, HeaderBytes)...) }

// Finish fills in the header of a record begun by Start.
func Finish(b []byte, kind Kind, seq Seq, timeMs int64) Record {
	binary.LittleEndian.PutUint32(b, uint32(len(b)))
	b[4] = byte(kind)
	binary.LittleEndian.PutUint64(b[5:], uint64(seq))
	binary.LittleEndian.PutUint64(b[13:], uint64(timeMs))
	return b
}

// Kind says what the body holds.
func (r Record) Kind() Kind { return Kind(r[4] &^ (hasTie | hasMail | hasOutcome)) }

// Seq is the sequence of the last change in or before r.
func (r Record) Seq() Seq { return Seq(binary.LittleEndian.Uint64(r[5:])) }

// TimeMs is the partition's clock when r was made. It never falls along a log.
func (r Record) TimeMs() int64 { return int64(binary.LittleEndian.Uint64(r[13:])) }

// Body is what follows the header, up to any tie, mail or outcome.
func (r Record) Body() []byte {
	end := r.tieEnd()
	if r.HasTie() {
		end = r.tieStart(end)
	}
	return r[HeaderBytes:end]
}

// Run is records laid end to end.
type Run []byte

// Check returns the number of records in a run that came from outside the
// process. The other methods of Run and Record assume that it passed.
func (run Run) Check() (count int, err error) {
	for ; len(run) > 0; count++ {
		if len(run) < HeaderBytes {
			return 0, ErrMalformed
		}
		size := int(binary.LittleEndian.Uint32(run))
		if size < HeaderBytes || size > len(run) {
			return 0, ErrMalformed
		}
		r := Record(run[:size])
		if !r.outcomeIsWhole() || !r.mailIsWhole() || !r.tieIsWhole() {
			return 0, ErrMalformed
		}
		ok := r.Kind() == KindChanges ||
			r.Kind() == KindBranch && isBranch(r.Body()) ||
			r.Kind() == KindConsumer && isConsumer(r.Body()) ||
			r.Kind() == KindMessage && isMessage(r.Body()) ||
			r.Kind() == KindPosted && isPosted(r.Body())
		if !ok {
			return 0, ErrMalformed
		}
		run = run[size:]
	}
	return count, nil
}

// CheckChanges fails unless this release knows every change in a run that passed Check. A copy applies a record only
// after it has acknowledged it, which is too late to find that out.
func (run Run) CheckChanges() error {
	for r := range run.All() {
		if r.Kind() != KindChanges {
			continue
		}
		if err := checkChanges(r.Body()); err != nil {
			return err
		}
	}
	return nil
}

// IsOnePlainRecord reports that a run is a single record of KindChanges with no tie or mail, and passes Check and CheckChanges.
func (run Run) IsOnePlainRecord() bool {
	r := Record(run)
	return len(r) >= HeaderBytes && int(binary.LittleEndian.Uint32(r)) == len(r) && Kind(r[4]&^hasOutcome) == KindChanges &&
		r.outcomeStart() >= HeaderBytes && checkChanges(r[HeaderBytes:r.outcomeStart()]) == nil
}

func checkChanges(body []byte) (err error) {
	var c Change
	for len(body) > 0 && err == nil {
		body, err = c.Cut(body)
	}
	return err
}

// Cut splits off the first record of a run that is not empty.
func (run Run) Cut() (Record, Run) {
	size := binary.LittleEndian.Uint32(run)
	return Record(run[:size:size]), run[size:]
}

// All yields the records in order.
func (run Run) All() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for len(run) > 0 {
			var r Record
			if r, run = run.Cut(); !yield(r) {
				return
			}
		}
	}
}

// Slice returns the records from the from-th up to, but not including, the to-th.
func (run Run) Slice(from, to int) Run {
	for range from {
		_, run = run.Cut()
	}
	rest := run
	for i := from; i < to && len(rest) > 0; i++ {
		_, rest = rest.Cut()
	}
	return run[:len(run)-len(rest)]
}
