package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
)

// An orphan is a copy with changes that a forced recovery gave up. Its node sets it aside as one file, which needs no
// other and which no node ever reads, changes or removes. That is a block file:
//
//	| Orphan, as CBOR | 'k' + a snapshot's block… | 'r' + index of the first: 8 + records… |
//
// The keys are as of the Orphan's Base. The records are those that were given up, as far as the history still had them,
// and all that follow the Base: a copy cannot tell which of its last records were acknowledged.
//
// A tail is such a file with no keys. It has the last changes of a log that its partition went on without: those past a
// promotion's mark or beyond damage, or those that a restart lacked. After a power cut nobody was told of the last kind,
// but after a start on two old disks somebody may have been, and the disks look the same. A limit on age removes a tail.
const (
	orphanFormat blockfile.Format = "batonorp"

	orphanPrefix, orphanSuffix = "partition-", ".orphan"
	unsureSuffix               = ".unsure" + orphanSuffix
	tailSuffix                 = ".tail"
	salvagedInfix              = ".salvaged"
	orphanKeys, orphanRecords  = 'k', 'r'
)

// Orphan describes such a file.
type Orphan struct {
	Cluster, History uint64
	Partitions       int // of database 0
	Partition        record.PartitionID
	// Kept is the last change that the cluster is known to have too.
	Kept record.Seq
	// Unsure says that the cluster may have later ones too. Only the file's name holds that.
	Unsure bool `cbor:"-"`
	// Tail says that the file is one, as only its name does. Of its Base it has just TimeMs, which is its first record's.
	Tail bool `cbor:"-"`
	// Salvaged marks a tail of a damaged copy whose partition may have all its changes. That too is in the name.
	Salvaged bool `cbor:"-"`
	// NotForEarlier gives a tail a name by which v0.4.1 removes it. That release would keep it past a limit on age.
	NotForEarlier bool `cbor:"-"`
	// Last, LastMs and Branches describe the whole log.
	Last     record.Point
	LastMs   int64
	Branches record.FailoverLog
	Base     Base
	// Finished has the sequences of those records of a promotion's tail whose changes the cluster makes all the same.
	Finished []record.Seq `cbor:",omitempty"`
}

// NoteFinished looks through some records from past a promotion's mark. A transaction whose commit is within the mark
// is finished for each lender whose loan is too.
func (o *Orphan) NoteFinished(run record.Run, markOf func(record.PartitionID) record.Index) {
	for r := range run.All() {
		if r.Kind() != record.KindChanges || len(r.Body()) == 0 || !r.HasTie() || r.Tie().Role() != record.Returns {
			continue
		}
		if back := r.Tie().Return(); back.Loan <= markOf(o.Partition) && back.Commit <= markOf(back.Attempt.Home) {
			o.Finished = append(o.Finished, r.Seq())
		}
	}
}

// Name is the file's. It is the same if a node sets one copy aside twice.
func (o *Orphan) Name() string {
	suffix := orphanSuffix
	switch {
	case o.Tail && o.NotForEarlier:
		suffix = tailSuffix + blockfile.NotForEarlier
	case o.Tail:
		suffix = tailSuffix
	case o.Unsure:
		suffix = unsureSuffix
	}
	if o.Salvaged {
		suffix = salvagedInfix + suffix
	}
	return fmt.Sprintf("%s%05d-%v-%d%s", orphanPrefix, o.Partition, o.Branches.At(o.Last.Index), o.Last.Seq, suffix)
}

// IsIn reports whether a folder has a whole file of the orphan. That may hold records which have been trimmed since.
func (o *Orphan) IsIn(disk host.Disk) bool {
	whole := false
	err := ReadOrphan(disk, o.Name(), func(r *OrphanReader) {
		whole = r.Kept == o.Kept && r.Visit(func([]byte) error { return nil }, func(record.Index, record.Record) error { return nil }) == nil
	})
	return err == nil && whole
}

// ReadOrphan opens a file for the length of a call.
func ReadOrphan(disk host.Disk, name string, use func(*OrphanReader)) error {
	file, err := disk.Open(name, host.ReadOnly)
	if err != nil {
		return err
	}
	defer file.Close()
	r, err := NewOrphanReader(bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64)), name)
	if err == nil {
		use(r)
	}
	return err
}

// IsTail reports whether a file has a tail's name.
func IsTail(name string) bool {
	return strings.HasPrefix(name, orphanPrefix) && endsAsTail(name)
}

func endsAsTail(name string) bool {
	return strings.HasSuffix(strings.TrimSuffix(name, blockfile.NotForEarlier), tailSuffix)
}

// IsOrphan reports whether a file has an orphan's name.
func IsOrphan(name string) bool { return strings.HasSuffix(name, orphanSuffix) }

// CountOrphans counts those in a folder.
func CountOrphans(disk host.Disk) (int, error) {
	names, err := disk.List()
	return len(slices.DeleteFunc(names, func(name string) bool { return !IsOrphan(name) })), err
}

// OrphanWriter builds an orphan's file. Add the keys and then the records, and end with Commit or Discard.
type OrphanWriter struct {
	file  *blockfile.Writer
	name  string
	block []byte
}

// CreateOrphan starts one.
func CreateOrphan(disk host.Disk, owner blockfile.Owner, o *Orphan) *OrphanWriter {
	label := blockfile.Label{Format: orphanFormat, Owner: owner, Place: uint64(o.Partition)}
	w := &OrphanWriter{file: blockfile.Create(disk, o.Name(), label), name: o.Name()}
	w.file.Value(o)
	return w
}

// Keys adds a block of a snapshot.
func (w *OrphanWriter) Keys(block []byte) error { return w.add([]byte{orphanKeys}, block) }

// Records adds records, of which the first has this index.
func (w *OrphanWriter) Records(first record.Index, run record.Run) error {
	return w.add(binary.LittleEndian.AppendUint64([]byte{orphanRecords}, uint64(first)), run)
}

// Record adds one.
func (w *OrphanWriter) Record(i record.Index, r record.Record) error {
	return w.Records(i, record.Run(r))
}

func (w *OrphanWriter) add(head, body []byte) error {
	w.block = append(append(w.block[:0], head...), body...)
	w.file.Block(w.block)
	return w.file.Err()
}

// Commit makes the file durable, under its name.
func (w *OrphanWriter) Commit() error {
	w.file.End()
	return w.file.Commit(w.name, 0)
}

// Discard removes the file, unless it has been committed.
func (w *OrphanWriter) Discard() { w.file.Discard() }

// OrphanReader reads an orphan's file.
type OrphanReader struct {
	Orphan
	blocks *blockfile.Reader
}

// NewOrphanReader reads the description in a file of some name.
func NewOrphanReader(from io.Reader, name string) (r *OrphanReader, err error) {
	r = &OrphanReader{Orphan: Orphan{Unsure: strings.HasSuffix(name, unsureSuffix), Tail: endsAsTail(name)}}
	r.Salvaged = strings.Contains(name, salvagedInfix+tailSuffix)
	if r.blocks, err = blockfile.NewReader(from, orphanFormat); err != nil {
		return nil, err
	}
	return r, r.blocks.Value(&r.Orphan)
}

// Visit reads the rest: first the blocks of keys, and then each record.
func (r *OrphanReader) Visit(keys func([]byte) error, records func(record.Index, record.Record) error) error {
	for {
		block, err := r.blocks.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case block[0] == orphanKeys:
			err = keys(block[1:])
		case block[0] == orphanRecords && len(block) > 9:
			err = visitRun(record.Index(binary.LittleEndian.Uint64(block[1:])), block[9:], records)
		default:
			err = fmt.Errorf("%w: a block is of an unknown kind", blockfile.ErrCorrupt)
		}
		if err != nil {
			return err
		}
	}
}

func visitRun(i record.Index, run record.Run, visit func(record.Index, record.Record) error) error {
	if _, err := run.Check(); err != nil {
		return err
	}
	for r := range run.All() {
		if err := visit(i, r); err != nil {
			return err
		}
		i++
	}
	return nil
}
