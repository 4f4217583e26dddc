package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
)

// SnapshotFormat is a block file that starts with the blocks of a Base, as CBOR. The other
// blocks hold changes that rebuild the partition's keys. Backups use it too.
const SnapshotFormat blockfile.Format = "batonsnp"

// SnapshotBlockBytes is the size at which a snapshot's blocks are cut.
const SnapshotBlockBytes = 64 << 10

// Base is all that a snapshot says besides the keys. A copy with no snapshot has the zero Base.
type Base struct {
	// Generation rises whenever the copy is replaced. Pieces and journal entries of an earlier generation are ignored.
	Generation uint32
	record.Point
	TimeMs    int64
	Branches  record.FailoverLog
	Consumers []record.Consumer
	// Requesters can be too long for one block, so Blocks gives them some of their own. Backups leave them out.
	Requesters []record.Requester `cbor:"-"`
	// Post has blocks of its own too. Backups leave it out, since a restored cluster owes no subscriber a message.
	Post record.Post `cbor:"-"`
	// Ledger has blocks of its own too. Backups keep it, or they could show half of a transaction.
	Ledger record.Ledger `cbor:"-"`
	// Damaged marks a copy that may have lost saved records, and has not been a member since.
	Damaged bool
}

// baseBlock is the first of a Base's blocks.
type baseBlock struct {
	*Base
	Layering
	RequesterBytes int `cbor:",omitempty"`
	PostBytes      int `cbor:",omitempty"`
	LedgerBytes    int `cbor:",omitempty"`
}

// Blocks yields the base as it is stored and sent.
func (b *Base) Blocks() iter.Seq[[]byte] { return b.blocks(Layering{}) }

func (b *Base) blocks(l Layering) iter.Seq[[]byte] {
	var requesters, post, ledger []byte
	if len(b.Requesters) > 0 {
		requesters = encode(b.Requesters)
	}
	if len(b.Post.Parcels)+len(b.Post.Stamps) > 0 {
		post = encode(b.Post)
	}
	if !b.Ledger.Empty() {
		ledger = encode(b.Ledger)
	}
	blocks := [][]byte{encode(baseBlock{b, l, len(requesters), len(post), len(ledger)})}
	for _, part := range [...][]byte{requesters, post, ledger} {
		blocks = slices.AppendSeq(blocks, slices.Chunk(part, SnapshotBlockBytes))
	}
	return slices.Values(blocks)
}

// ReadBlocks sets the base from what Blocks yielded.
func (b *Base) ReadBlocks(next func() ([]byte, error)) error {
	return b.readBlocks(next, new(Layering))
}

func (b *Base) readBlocks(next func() ([]byte, error), l *Layering) error {
	first := baseBlock{Base: b}
	if err := readPart(next, 1, &first); err != nil {
		return err
	}
	*l = first.Layering
	if err := readPart(next, first.RequesterBytes, &b.Requesters); err != nil {
		return err
	}
	if err := readPart(next, first.PostBytes, &b.Post); err != nil {
		return err
	}
	return readPart(next, first.LedgerBytes, &b.Ledger)
}

// readPart decodes the blocks that make up at least so many bytes, if any.
func readPart(next func() ([]byte, error), bytes int, v any) error {
	if bytes == 0 {
		return nil
	}
	var part []byte
	for len(part) < bytes {
		block, err := next()
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("%w: the snapshot ends in its base", blockfile.ErrCorrupt)
		} else if err != nil {
			return err
		}
		part = append(part, block...)
	}
	return decode(part, v)
}

// Before reports whether a copy had this snapshot earlier than the other.
func (b *Base) Before(other *Base) bool {
	return b.Generation < other.Generation || b.Generation == other.Generation && b.Index < other.Index
}

// SnapshotName is the name of a partition's snapshot file.
func SnapshotName(p record.PartitionID) string { return fmt.Sprintf("snapshot-%05d", p) }

// SnapshotLabel is the label of a partition's snapshot.
func SnapshotLabel(owner blockfile.Owner, p record.PartitionID) blockfile.Label {
	return blockfile.Label{Format: SnapshotFormat, Owner: owner, Place: uint64(p)}
}

// SnapshotWriter builds a snapshot aside.
type SnapshotWriter struct {
	*blockfile.Writer
	disk      host.Disk
	partition record.PartitionID
}

// CreateSnapshot starts a snapshot. Add blocks, then call Finish and Install, or Discard.
func CreateSnapshot(h host.Host, owner blockfile.Owner, p record.PartitionID, base *Base) *SnapshotWriter {
	return CreateWhole(h, owner, p, base, Layering{})
}

// CreateWhole is CreateSnapshot for one that may be given layers.
func CreateWhole(h host.Host, owner blockfile.Owner, p record.PartitionID, base *Base, l Layering) *SnapshotWriter {
	w := blockfile.Create(h.Disk(), fmt.Sprintf("%s-%x", SnapshotName(p), h.Random()), SnapshotLabel(owner, p))
	for block := range base.blocks(l) {
		w.Block(block)
	}
	return &SnapshotWriter{w, h.Disk(), p}
}

// Finish ends the snapshot and syncs it.
func (w *SnapshotWriter) Finish() error {
	w.End()
	return w.Writer.Finish(0)
}

// Install makes it the copy's snapshot. That is durable once the disk is synced.
func (w *SnapshotWriter) Install() error {
	layer, err := w.disk.Open(layerName(w.partition), host.ReadOnly)
	layered := !errors.Is(err, fs.ErrNotExist)
	if err == nil {
		_ = layer.Close()
	}
	if err := w.Rename(SnapshotName(w.partition)); err != nil || !layered {
		return err
	}
	if err := w.disk.Sync(); err != nil { // or a power cut could leave the old file without its layer
		return err
	}
	if err := w.disk.Remove(layerName(w.partition)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Snapshot is an open snapshot. It stays readable when a newer one is installed.
type Snapshot struct {
	Base
	Layering Layering
	// Layered says that its files hold bytes which are out of date.
	Layered bool
	layer   *layer
	name    string
	file    *blockfile.File // nil for a copy with no snapshot
	closed  atomic.Bool
}

// ErrClosed tells a reader that its snapshot was taken away.
var ErrClosed = errors.New("the snapshot was an old one, and the disk needed its room")

// PrefetchSnapshot hints that the start of a copy's snapshot will be read soon.
func PrefetchSnapshot(disk host.Disk, p record.PartitionID, bytes int) {
	prefetch(disk, SnapshotName(p), 0, bytes)
}

// OpenSnapshot opens a copy's snapshot.
func OpenSnapshot(disk host.Disk, owner blockfile.Owner, p record.PartitionID) (*Snapshot, error) {
	s := &Snapshot{name: SnapshotName(p)}
	err := s.openLayer(disk, owner, p) // first, since a whole file is installed before the old layer goes
	if err == nil {
		err = blockfile.ReadError(s.name, s.openWhole(disk, SnapshotLabel(owner, p)))
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Snapshot) openWhole(disk host.Disk, label blockfile.Label) (err error) {
	var base Base
	var own Layering
	s.file, err = blockfile.Open(disk, s.name, label)
	switch missing := errors.Is(err, fs.ErrNotExist); {
	case err == nil:
		err = base.readBlocks(s.file.Next, &own)
	case missing:
		err = nil
	}
	if s.layer != nil && s.Layering.ID != own.ID { // a crash has left another file's
		_, s.layer = s.layer.file.Close(), nil
	}
	if s.layer == nil {
		s.Base, s.Layering = base, own
	}
	return err
}

// Name is the file's name.
func (s *Snapshot) Name() string { return s.name }

// Missing reports whether there was no file.
func (s *Snapshot) Missing() bool { return s.file == nil }

// Next returns some changes, valid until the next call, or io.EOF.
func (s *Snapshot) Next() (b []byte, err error) {
	if s.file == nil {
		return nil, io.EOF
	}
	if s.layer != nil {
		b, err = s.nextMerged()
	} else {
		b, err = nextIn(s.file, s.name)
	}
	if s.Closed() {
		return nil, ErrClosed
	}
	return b, err
}

func nextIn(f *blockfile.File, name string) ([]byte, error) {
	b, err := f.Next()
	if !errors.Is(err, io.EOF) {
		err = blockfile.ReadError(name, err)
	}
	return b, err
}

// NextBytes is about how much Next will return, or 0 if that cannot be told.
func (s *Snapshot) NextBytes() int {
	if s.file == nil {
		return 0
	}
	if l := s.layer; l != nil && l.stage != wholeFile {
		return cmp.Or(l.file.NextBytes(), s.file.NextBytes())
	}
	return s.file.NextBytes()
}

// Close closes the file. Any thread may call it, and more than once.
func (s *Snapshot) Close() {
	if s.closed.Swap(true) {
		return
	}
	if s.file != nil {
		_ = s.file.Close()
	}
	if s.layer != nil {
		_ = s.layer.file.Close()
	}
}

// Closed reports whether Close has been called.
func (s *Snapshot) Closed() bool { return s.closed.Load() }

func encode(v any) []byte {
	b, err := cbor.Marshal(v)
	if err != nil {
		panic(err) // a base is plain data
	}
	return b
}

func decode(b []byte, v any) error {
	if err := blockfile.Decode(b, v); err != nil {
		return fmt.Errorf("%w: %s", blockfile.ErrCorrupt, err.Error())
	}
	return nil
}
