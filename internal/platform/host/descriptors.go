package host

import (
	"errors"
	"syscall"
)

// OutOfDescriptors reports that the process or the machine has too many files open, which says nothing of the disk.
func OutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
