package history

import (
	"errors"
	"strings"
	"time"

	"example.com/baton/internal/storage/record"
)

// LongestPause is how long a backup may have writes wait, while it marks one moment of all partitions.
const LongestPause = 400 * time.Millisecond

// ClockMargin is far more than the times in two partitions' logs can differ by.
const ClockMargin = time.Minute

// ErrSequelTrimmed says that there is no Sequel to give.
var ErrSequelTrimmed = errors.New("the changes after the backup have been trimmed from the history")

// ErrSequelDiverged says that the point is not in the log.
var ErrSequelDiverged = errors.New("its history does not pass through the backup: it was restored or recovered from an earlier state")

// ArchivePrefix starts the names under which history is kept for archives.
const ArchivePrefix = "baton-archive:"

// StandbyName is the one under which a primary keeps the history that its standby lacks.
const StandbyName = ArchivePrefix + "standby"

// IsArchiveName reports whether an archive may have a name.
func IsArchiveName(name string) bool {
	const longest = 128
	return strings.HasPrefix(name, ArchivePrefix) && len(name) <= longest
}

// IsArchive tells an archive's position from a named consumer's.
func IsArchive(c record.Consumer) bool {
	return IsArchiveName(c.Name) && c.Claimed == 0 && !c.Bound
}

// Sequel is what an active tells of its log after some point, so that a backup can be brought forward.
type Sequel struct {
	Branches record.FailoverLog
	// Saved covers every write that was acknowledged before NowMs, a time of day.
	Saved record.Index
	NowMs int64
	// Run holds the records from First on. Any between the point and First have been trimmed, and changed no key.
	First record.Index
	Run   record.Run
	// Consumers, as of Saved, stand in for those trimmed records, if there are any.
	Consumers []record.Consumer `cbor:",omitempty"`
	// So does Ledger. It lacks what ended by record LedgerAt, and so is right only for places from there on.
	Ledger   record.Ledger `cbor:",omitzero"`
	LedgerAt record.Index  `cbor:",omitempty"`
	// NothingLost says that the partition is a database that was first used after its cluster was restored or promoted, and has
	// had no forced recovery. Its first branch is Lossy all the same, for the sake of the old cluster's consumers.
	NothingLost bool `cbor:",omitempty"`
}

// Ties is what a copy in any role tells of transactions across partitions, so that a forced recovery can say which it would tear.
type Ties struct {
	// Last is the log's last record, which is from Epoch. Open has the records of the loans and debts that had not ended then.
	Last  record.Index
	Epoch record.Epoch
	Open  []record.Index
	// Recovery is the log's LastLoss.
	Recovery record.BranchID
	// Lent has the open loans by their homes, Owed what the open debts need, and Needs what the whole log does.
	Lent  map[record.PartitionID][]record.Index
	Owed  []record.Need
	Needs record.Needs
	// TrimmedMs is a time that no trimmed record is later than, or 0 if there is none.
	TrimmedMs int64
	// SureMs is a time before which the log has the end of every loan and debt.
	SureMs int64
	// Records has the commits and returns before Next.
	Records []Tied
	Next    record.Index
}

// Tied is a record with a tie.
type Tied struct {
	Index  record.Index
	Record record.Record
}

// Why a standby's active refuses a snapshot. A shipper knows them by their texts.
var (
	ErrLoadLate     = errors.New("a snapshot can be loaded only at the start of a loading epoch")
	ErrLoadUnderWay = errors.New("another snapshot is being loaded")
)

// Standing is what a standby's active tells a shipper of its log.
type Standing struct {
	Branch record.BranchID // of the last record
	Last   record.Point
	// Held says that every member has synced the place that was asked about, and that it can be in the next mark.
	Held bool `cbor:",omitempty"`
	// Least is the lowest place that can.
	Least record.Index `cbor:",omitempty"`
	// TailBytes is the memory that the records past the saved point take.
	TailBytes int `cbor:",omitempty"`
	// Loadable says that the epoch would take a snapshot.
	Loadable bool `cbor:",omitempty"`
	// Loading says that one is on its way already.
	Loading bool `cbor:",omitempty"`
}
