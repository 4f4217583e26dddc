package blockfile

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

// ErrCorrupt reports a file that does not give back what was written: its bytes differ, or the disk cannot read them.
var ErrCorrupt = errors.New("corrupt")

// Classify makes ErrCorrupt of the error with which a disk says that it has lost some bytes. Use it on reads only.
func Classify(err error) error {
	if errors.Is(err, syscall.EIO) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// Damaged reports whether an error from reading a file that should exist calls for mending it.
func Damaged(err error) bool { return errors.Is(err, ErrCorrupt) || errors.Is(err, fs.ErrNotExist) }

// ReadError names the file in an error from reading it. It returns nil for nil.
func ReadError(name string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: "read", Path: name, Err: Classify(err)}
}
