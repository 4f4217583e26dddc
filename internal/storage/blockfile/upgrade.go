package blockfile

import (
	"errors"
	"io"

	"example.com/baton/internal/platform/host"
)

// Upgrade describes how to give a file of format 1 its label.
type Upgrade struct {
	Label Label
	// Check, if set, may refuse a block with ErrCorrupt. The first block is number 0.
	Check func(number int, block []byte) error
	// Reserve is above 0 for a file that is appended to. It has no end block, and keeps that much room.
	Reserve int64
}

// AddLabel replaces a file of format 1 by one with the same contents and a label. A crash leaves
// one or the other. It leaves alone a file that is missing, damaged or labelled already: the
// file's usual reader will judge that. The new file's name is durable once the disk is synced.
func (u Upgrade) AddLabel(disk host.Disk, name string) error {
	old, err := Inspect(disk, name, u.Label.Format)
	if err != nil {
		return unlessDamaged(name, err)
	}
	defer old.Close()
	if old.Labelled {
		return nil
	}
	w := CreateAs(disk, name, u.Label, Format1)
	defer w.Discard()
	if err := u.copy(w, old); err != nil {
		return unlessDamaged(name, err)
	}
	if err := w.Finish(w.Size() + u.Reserve); err != nil {
		return err
	}
	return w.Rename(name)
}

func unlessDamaged(name string, err error) error {
	if Damaged(err) {
		return nil
	}
	return ReadError(name, err)
}

func (u Upgrade) copy(w *Writer, old *File) error {
	for number := 0; w.Err() == nil; number++ {
		block, err := old.Next()
		if err == nil && u.Check != nil {
			err = u.Check(number, block)
		}
		switch {
		case err == nil:
			w.Block(block)
		case errors.Is(err, io.EOF):
			w.End()
			w.CopyRaw(old.file, old.Offset)
			return nil
		case errors.Is(err, ErrCorrupt) && u.Reserve > 0 && number > 0:
			return nil
		default:
			return err
		}
	}
	return nil
}
