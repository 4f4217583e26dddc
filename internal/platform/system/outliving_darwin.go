package system

import "errors"

// SharedMemory needs Linux.
func SharedMemory(int) (Descriptor, error) { return 0, errors.ErrUnsupported }

// ReleaseShared needs Linux.
func ReleaseShared([]byte) {}

// Progress needs Linux.
func (Descriptor) Progress() (read, written uint64, err error) { return 0, 0, errors.ErrUnsupported }
