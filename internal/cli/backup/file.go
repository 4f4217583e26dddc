package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"

	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// blocks gives a snapshot's blocks to add, its history.Base first. None is empty.
type blocks func(add func(block []byte) error) error

func noBlocks(func([]byte) error) error { return nil }

func addBase(base *history.Base, add func([]byte) error) error {
	for _, block := range base.BackupBlocks() {
		if err := add(block); err != nil {
			return err
		}
	}
	return nil
}

func newSuffix() string { return fmt.Sprintf("-%016x", rand.Uint64()) }

// writeFile stores a partition's snapshot, and describes it. An earlier file stays until this one is whole.
//
// Each try has a name of its own, since an upload that was given up can still land. A backup in a folder, which alone has
// no prefix, keeps plain names. A write there is over when it returns.
func (m *Manifest) writeFile(ctx context.Context, p int, progress *Progress, snapshot blocks) (f File, err error) {
	var suffix string
	if m.Prefix != "" {
		suffix = newSuffix()
	}
	err = m.store.Put(ctx, m.fileStem(p)+suffix, func(w io.Writer) (err error) {
		f, err = m.encodeFile(w, p, progress, snapshot)
		return err
	})
	f.Suffix = suffix
	return f, err
}

func (m *Manifest) encodeFile(file io.Writer, p int, progress *Progress, snapshot blocks) (f File, err error) {
	digest := sha256.New()
	w := bufio.NewWriterSize(io.MultiWriter(file, digest), bufferBytes)
	var e blockfile.Encoder
	var base history.Collector
	framing := e.Start(nil, m.fileLabel(p))
	add := func(block []byte) error {
		if err := f.note(&base, block); err != nil {
			return fmt.Errorf("the node's snapshot cannot be read: %w", err)
		}
		framing = e.Header(framing, block)
		_, _ = w.Write(framing) // a failure is repeated
		_, err := w.Write(block)
		f.Bytes += int64(len(framing) + len(block))
		progress.Bytes.Add(int64(len(block)))
		framing = framing[:0]
		return err
	}
	if err := snapshot(add); err != nil {
		return f, err
	}
	if err := add(nil); err != nil { // the end block
		return f, err
	}
	err = w.Flush()
	digest.Sum(f.SHA256[:0])
	return f, err
}

// rewrite stores a partition as one snapshot. keys gives its blocks, and returns how much memory they take.
func (m *Manifest) rewrite(ctx context.Context, p int, progress *Progress, base *history.Base, keys func(add func([]byte) error) (int64, error)) error {
	var memory int64
	f, err := m.writeFile(ctx, p, progress, func(add func([]byte) error) (err error) {
		if err = addBase(base, add); err == nil {
			memory, err = keys(add)
		}
		return err
	})
	if err == nil {
		f.Memory = memory
		*m.file(p) = f
	}
	return err
}

// note takes each block of a snapshot in turn.
func (f *File) note(c *history.Collector, block []byte) error {
	if c.Complete() {
		return f.noteKeys(block)
	}
	err := c.Add(block)
	f.Place = placeOf(&c.Base)
	f.Epoch, f.Seq = f.Place.Branch.Epoch(), c.Base.Seq
	return err
}

func (f *File) noteKeys(block []byte) error {
	return eachChange(block, func(c *record.Change, _ []byte) {
		if c.Op == record.Put {
			f.Keys++
		}
	})
}
