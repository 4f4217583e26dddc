// Package backup copies a cluster's partitions to a folder or a bucket, once or as an archive, and from there into a new cluster.
//
// A backup is one snapshot for each partition, the records from those up to a mark, and a manifest that is written last:
//
//	partition-00000 …  block files of history.SnapshotFormat, as a node keeps them
//	records-…          bundles
//	manifest           a block file with one Manifest, as CBOR
//
// Block checksums find damage within a file. Its label shows a file that belongs to another partition or
// another backup. So do the manifest's digests, which also cover backups of format 1, whose files have no labels.
package backup

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	"example.com/baton/internal/cli/objects"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

const (
	manifestName                    = "manifest"
	filePrefix                      = "partition-"
	manifestFormat blockfile.Format = "batonbak"
	bufferBytes                     = 128 << 10
)

// Manifest describes a backup.
type Manifest struct {
	ID                partmap.ID
	Cluster, History  string
	Began             time.Time // the backup has every write that was acknowledged before then
	Copies, MinCopies int
	SkewMs            int64      // of the clock by which its deadlines are kept, from the time of day
	Files             []File     // by partition, of database 0
	Databases         []Database `cbor:",omitempty"`
	// Level is the format level that a cluster needs to hold it. It is stored as the manifest's stamp.
	Level format.Level `cbor:"-"`
	// Marked says that all its partitions are at one mark, or are proved to be at one moment (lull.go).
	Marked bool `cbor:",omitempty"`
	// Source is the backup that this one was brought forward from, if it was, and AtMs the moment that all its partitions are at.
	Source     partmap.ID `cbor:",omitempty"`
	AtMs       int64      `cbor:",omitempty"`
	Occurrence string     `cbor:",omitempty"` // of that moment, if one was named
	From       []string   `cbor:",omitempty"` // the addresses that were given for the history
	// Prefix starts the names of its files.
	Prefix string `cbor:",omitempty"`
	// Stretch leads from the snapshots to the mark, unless they are at that.
	Stretch *stretch `cbor:",omitempty"`

	store objects.Store
	// snapshotBytes, unless 0, is what the files take from which those above have been worked out.
	snapshotBytes int64
}

func (m *Manifest) clone() *Manifest {
	c := *m
	c.Files, c.Databases = slices.Clone(m.Files), slices.Clone(m.Databases)
	return &c
}

// places returns those of the snapshots.
func (m *Manifest) places() places {
	all := places{}
	for _, p := range m.partitions() {
		all[p] = m.file(p).Place
	}
	return all
}

// File describes one partition's snapshot.
type File struct {
	Epoch       record.Epoch
	Seq         record.Seq
	Keys, Bytes int64
	SHA256      [sha256.Size]byte
	Memory      int64  `cbor:",omitempty"` // about what a copy of it takes, or 0 if that is not known
	Suffix      string `cbor:",omitempty"` // of its name
	// Place is stored from format level 4 on.
	Place place `cbor:",omitzero"`
}

// Total sums the files' keys and bytes, and has their highest epoch.
func (m *Manifest) Total() (total File) {
	for _, p := range m.partitions() {
		f := m.file(p)
		total.Epoch, total.Keys, total.Bytes = max(total.Epoch, f.Epoch), total.Keys+f.Keys, total.Bytes+f.Bytes
	}
	return total
}

// StoredBytes is what its snapshots and the records after them take in their place.
func (m *Manifest) StoredBytes() int64 {
	bytes := cmp.Or(m.snapshotBytes, m.Total().Bytes)
	if m.Stretch != nil {
		for _, b := range m.Stretch.Bundles {
			bytes += b.Bytes
		}
	}
	return bytes
}

// Progress counts the work done so far. Any thread may read it.
type Progress struct {
	Partitions, Done, Bytes atomic.Int64
	// Obstacle is what last held a partition up, until one is next done.
	Obstacle atomic.Pointer[error]
}

func (m *Manifest) fileStem(p int) string { return fmt.Sprintf("%s%s%05d", m.Prefix, filePrefix, p) }

func (m *Manifest) fileName(p int) string { return m.fileStem(p) + m.file(p).Suffix }

// objects names all that it lists.
func (m *Manifest) objects() (names []string) {
	for _, p := range m.partitions() {
		names = append(names, m.fileName(p))
	}
	if m.Stretch != nil {
		names = append(names, namesOf(m.Stretch.Bundles)...)
	}
	return names
}

// A backup's files are labelled with its id.
func (m *Manifest) owner() blockfile.Owner { return blockfile.Owner{Cluster: uint64(m.ID)} }

func (m *Manifest) label() blockfile.Label {
	return blockfile.Label{Format: manifestFormat, Owner: m.owner()}
}

func (m *Manifest) fileLabel(p int) blockfile.Label {
	return history.SnapshotLabel(m.owner(), record.PartitionID(p))
}

func (m *Manifest) write(ctx context.Context, name string) error {
	return writeValue(ctx, m.store, name, m.label(), m.Level, m)
}

// writeValue stores a block file with one value, as CBOR.
func writeValue(ctx context.Context, store objects.Store, name string, label blockfile.Label, level format.Level, value any) error {
	body, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	var e blockfile.Encoder
	file := append(e.Header(e.StartWith(nil, label, blockfile.StampOf(level)), body), body...)
	return objects.Write(ctx, store, name, e.Header(file, nil))
}

func decodeValue(r io.Reader, kind blockfile.Format, value any) (format.Level, error) {
	blocks, err := blockfile.NewReader(r, kind)
	if err != nil {
		return 0, err
	}
	return blocks.Stamp.Level(), eachBlock(blocks, r, func(block []byte) error { return blockfile.Decode(block, value) })
}

// ReadManifest reads the manifest of the backup in dest. Its files describe the snapshots, which records may follow.
func ReadManifest(ctx context.Context, dest string) (*Manifest, error) {
	store, err := objects.Open(dest)
	if err != nil {
		return nil, err
	}
	return readManifest(ctx, store, manifestName)
}

func readManifest(ctx context.Context, store objects.Store, name string) (*Manifest, error) {
	content, err := objects.Read(ctx, store, name)
	if err != nil {
		return nil, err
	}
	m, err := decodeManifest(bytes.NewReader(content))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", store.Path(name), err)
	}
	m.store = store
	return m, nil
}

func decodeManifest(r io.Reader) (m *Manifest, err error) {
	m = new(Manifest)
	if m.Level, err = decodeValue(r, manifestFormat, m); err != nil {
		return nil, err
	}
	if n := len(m.Files); n == 0 || n > partmap.Slots {
		return nil, fmt.Errorf("%w: it lists %d partitions", blockfile.ErrCorrupt, n)
	}
	return m, nil
}

// eachBlock reads all the blocks that come from r, after which nothing may follow.
func eachBlock(blocks *blockfile.Reader, r io.Reader, visit func([]byte) error) (err error) {
	for err == nil {
		var block []byte
		if block, err = blocks.Next(); errors.Is(err, io.EOF) {
			if n, _ := r.Read(make([]byte, 1)); n > 0 {
				return fmt.Errorf("%w: it goes on after its end", blockfile.ErrCorrupt)
			}
			return nil
		} else if err == nil {
			err = visit(block)
		}
	}
	return err
}

// read visits the blocks of a partition's snapshot, its history.Base first. They
// can be trusted only once it has returned nil.
func (m *Manifest) read(ctx context.Context, p int, visit func([]byte) error) error {
	file, err := m.store.Get(ctx, m.fileName(p))
	if err != nil {
		return err
	}
	defer file.Close()
	path, digest := m.store.Path(m.fileName(p)), sha256.New()
	r := bufio.NewReader(io.TeeReader(file, digest)) // small, so that blocks bypass it and a base is read alone
	blocks, err := blockfile.NewReader(r, history.SnapshotFormat)
	if err == nil && blocks.Labelled {
		err = blocks.Expect(m.fileLabel(p))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var refused error // which is no fault of the file's
	err = eachBlock(blocks, r, func(block []byte) error {
		if refused = context.Cause(ctx); refused == nil {
			refused = visit(block)
		}
		return refused
	})
	switch {
	case refused != nil:
		return refused
	case err != nil:
		return fmt.Errorf("%s: %w", path, err)
	case !bytes.Equal(digest.Sum(nil), m.file(p).SHA256[:]):
		return fmt.Errorf("%s: %w: it is not the file that the manifest lists", path, blockfile.ErrCorrupt)
	}
	return nil
}

// readKeys is read without the base.
func (m *Manifest) readKeys(ctx context.Context, p int, visit func([]byte) error) error {
	var base history.Collector
	return m.read(ctx, p, func(block []byte) error {
		if !base.Complete() {
			return base.Add(block)
		}
		return visit(block)
	})
}

// has reports whether a partition's file has been written.
func (m *Manifest) has(p int) bool { return m.file(p) != nil && m.file(p).Bytes > 0 }

// base reads only that of a partition's snapshot. A database that was first used after the snapshots starts empty.
func (m *Manifest) base(ctx context.Context, p int) (history.Base, error) {
	var c history.Collector
	if !m.has(p) {
		return c.Base, nil
	}
	enough := errors.New("only the base is wanted")
	err := m.read(ctx, p, func(block []byte) error {
		if err := c.Add(block); err != nil || !c.Complete() {
			return err
		}
		return enough
	})
	if errors.Is(err, enough) {
		err = nil
	}
	return c.Base, err
}
