package system

import "errors"

// SharedMemory needs Linux.
func SharedMemory() (Descriptor, error) { return 0, errors.ErrUnsupported }

// ReleaseShared needs Linux.
func ReleaseShared([]byte) {}

// Progress needs Linux.
func (Descriptor) Progress() (read, written uint64, shut bool, err error) {
	return 0, 0, false, errors.ErrUnsupported
}
