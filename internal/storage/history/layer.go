package history

// A trim needs a new snapshot of every copy, though few of its keys may have changed. So a
// snapshot can be two files: a whole one from earlier, and a layer with the keys that have changed since. The layer's
// mask has a bit for each change in the whole file, which is set if that is out of date.
//
//	| Base | mask | end | changes | end |
//
// A new layer replaces the old one, so there are never more than two files. Snapshot.Next merges them, and gives each key
// once, so no reader knows of this. See journal/layered-snapshots.md.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
)

const layerFormat blockfile.Format = "batonlyr"

func layerName(p record.PartitionID) string { return SnapshotName(p) + "-layer" }

func layerLabel(owner blockfile.Owner, p record.PartitionID) blockfile.Label {
	return blockfile.Label{Format: layerFormat, Owner: owner, Place: uint64(p)}
}

// Layering is what a snapshot's file says of its layers. Fills and backups do not carry it.
type Layering struct {
	// ID is random for each whole file, and its layers repeat it. A file with 0 can have none.
	ID uint64 `cbor:",omitempty"`
	// Layers counts those that the whole file has had, this one included. EarlierBytes is the size of the others.
	Layers       int64 `cbor:",omitempty"`
	EarlierBytes int64 `cbor:",omitempty"`
}

// layer is the state of a Snapshot that has one.
type layer struct {
	name string
	file *blockfile.File
	mask []byte
	// The fields' deadlines come after the last key. So the layer's first block of those is put off until the whole file has ended.
	stage  stage
	putOff []byte
	passed int // changes of the whole file
}

type stage uint8

const (
	layerKeys stage = iota
	wholeFile
	layerDeadlines
)

// openLayer reads a copy's layer up to its changes, if it has one.
func (s *Snapshot) openLayer(disk host.Disk, owner blockfile.Owner, p record.PartitionID) error {
	f, err := blockfile.Open(disk, layerName(p), layerLabel(owner, p))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		s.layer, s.Layered = &layer{name: layerName(p), file: f}, true
		err = s.readBlocks(f.Next, &s.Layering)
	}
	for err == nil {
		var block []byte
		block, err = f.Next()
		s.layer.mask = append(s.layer.mask, block...)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return blockfile.ReadError(layerName(p), err)
}

// nextMerged is Next for a snapshot with a layer.
func (s *Snapshot) nextMerged() ([]byte, error) {
	l := s.layer
	if l.stage == layerKeys {
		block, err := nextIn(l.file, l.name)
		if !errors.Is(err, io.EOF) && (err != nil || !givesDeadlines(block)) {
			return block, err
		}
		l.stage, l.putOff = wholeFile, block
	}
	for l.stage == wholeFile {
		block, err := nextIn(s.file, s.name)
		if errors.Is(err, io.EOF) && l.putOff != nil {
			l.stage = layerDeadlines
			return l.putOff, nil
		}
		if err == nil {
			block, err = without(block, func([]byte) bool {
				l.passed++
				return masks(l.mask, l.passed-1)
			})
		}
		if err != nil || len(block) > 0 {
			return block, err
		}
	}
	return nextIn(l.file, l.name)
}

func masks(mask []byte, change int) bool {
	return change/8 < len(mask) && mask[change/8]>>(change%8)&1 != 0
}

func givesDeadlines(block []byte) bool {
	var c record.Change
	_, err := c.Cut(block)
	return err == nil && c.Op == record.TouchFields
}

// without removes the changes of some keys from a block, in place. It asks about each change in turn.
func without(block []byte, dropped func(key []byte) bool) ([]byte, error) {
	kept := 0
	for rest := block; len(rest) > 0; {
		var c record.Change
		after, err := c.Cut(rest)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", blockfile.ErrCorrupt, err)
		}
		if !dropped(c.Key) {
			kept += copy(block[kept:], rest[:len(rest)-len(after)])
		}
		rest = after
	}
	return block[:kept], nil
}

// Sizes returns those of the whole file and of any layer.
func (s *Snapshot) Sizes() (whole, layer int64, err error) {
	if s.layer != nil {
		layer, err = s.layer.file.Size()
	}
	if s.file != nil && err == nil {
		whole, err = s.file.Size()
	}
	return whole, layer, err
}

// LayerWriter builds a layer aside. Give it the blocks of exactly the changed keys, as a store's snapshot orders them.
type LayerWriter struct {
	*blockfile.Writer
	partition record.PartitionID
	old       *Snapshot
	changed   func(key []byte) bool
	pace      func(bytes int) (goOn bool)
	readErr   error
}

// ErrOldSnapshot wraps an error in reading the snapshot that a layer is built on.
var ErrOldSnapshot = errors.New("the old snapshot cannot be built on")

// CreateLayer starts the successor of a snapshot that has just been opened, and that it uses up. Changed must report each
// key that differs between the two, and may report others. Pace is told of the bytes that are read, and can make the layer fail.
// End as with CreateSnapshot.
func CreateLayer(h host.Host, old *Snapshot, base *Base, changed func(key []byte) bool, pace func(bytes int) (goOn bool)) *LayerWriter {
	label := old.file.Label
	p := record.PartitionID(label.Place)
	_, earlier, err := old.Sizes()
	w := &LayerWriter{blockfile.Create(h.Disk(), fmt.Sprintf("%s-%x", layerName(p), h.Random()), layerLabel(label.Owner, p)), p, old, changed, pace, err}
	for block := range base.blocks(Layering{old.Layering.ID, old.Layering.Layers + 1, old.Layering.EarlierBytes + earlier}) {
		w.Block(block)
	}
	for block := range slices.Chunk(w.newMask(), SnapshotBlockBytes) {
		w.Block(block)
	}
	w.End()
	if l := old.layer; l != nil {
		w.eachBlock(l.file, l.name, func(block []byte) (more bool) {
			if givesDeadlines(block) {
				l.putOff = block
				return false
			}
			return w.carryOver(block)
		})
	}
	return w
}

func (w *LayerWriter) eachBlock(f *blockfile.File, name string, visit func([]byte) (more bool)) {
	for w.Err() == nil {
		block, err := nextIn(f, name)
		if errors.Is(err, io.EOF) {
			return
		}
		if w.readErr = err; !w.pace(len(block)) {
			w.readErr = errors.New("it was given up")
		}
		if w.readErr != nil || !visit(block) {
			return
		}
	}
}

func (w *LayerWriter) newMask() (mask []byte) {
	if w.old.layer != nil {
		mask = w.old.layer.mask
	}
	change := 0
	w.eachBlock(w.old.file, w.old.name, func(block []byte) bool {
		_, w.readErr = without(block, func(key []byte) bool {
			if change/8 == len(mask) {
				mask = append(mask, 0)
			}
			if w.changed(key) {
				mask[change/8] |= 1 << (change % 8)
			}
			change++
			return true
		})
		return true
	})
	return mask
}

// carryOver adds what is still true in a block of the old layer.
func (w *LayerWriter) carryOver(block []byte) (more bool) {
	block, w.readErr = without(block, w.changed)
	if len(block) > 0 {
		w.Block(block)
	}
	return true
}

// Err returns the first error so far.
func (w *LayerWriter) Err() error {
	if w.readErr != nil {
		return fmt.Errorf("%w: %w", ErrOldSnapshot, w.readErr)
	}
	return w.Writer.Err()
}

// Finish ends the layer and syncs it.
func (w *LayerWriter) Finish() error {
	if l := w.old.layer; l != nil && l.putOff != nil && w.Err() == nil {
		w.carryOver(l.putOff)
		w.eachBlock(l.file, l.name, w.carryOver)
	}
	w.End()
	return cmp.Or(w.Err(), w.Writer.Finish(0))
}

// Install makes it the copy's layer. That is durable once the disk is synced.
func (w *LayerWriter) Install() error { return w.Rename(layerName(w.partition)) }
