package system

import (
	"errors"

	"golang.org/x/sys/unix"
)

// SharedMemory returns a file of zeros that is on no disk, and takes memory only as it is touched.
func SharedMemory(bytes int) (Descriptor, error) {
	fd, err := unix.MemfdCreate("baton", unix.MFD_CLOEXEC)
	if err != nil {
		return 0, err
	}
	if err := unix.Ftruncate(fd, int64(bytes)); err != nil {
		return 0, errors.Join(err, unix.Close(fd))
	}
	return Descriptor(fd), nil
}

// ReleaseShared gives back whole pages of such a file, which then read as zeros.
func ReleaseShared(pages []byte) { _ = unix.Madvise(pages, unix.MADV_REMOVE) } // if it fails, they are only kept

// Progress returns how many bytes have been read from a TCP connection and written to it, by any process, give or take a
// constant. It fails if either end has shut it, since the kernel counts that as a byte.
func (d Descriptor) Progress() (read, written uint64, err error) {
	const established = 1
	for {
		before, errBefore := unix.GetsockoptTCPInfo(int(d), unix.IPPROTO_TCP, unix.TCP_INFO)
		unread, errUnread := unix.IoctlGetInt(int(d), unix.SIOCINQ)
		unacked, errUnacked := unacknowledged(int(d))
		after, errAfter := unix.GetsockoptTCPInfo(int(d), unix.IPPROTO_TCP, unix.TCP_INFO)
		switch err := errors.Join(errBefore, errUnread, errUnacked, errAfter); {
		case err != nil:
			return 0, 0, err
		case after.State != established:
			return 0, 0, unix.ENOTCONN
		case before.Bytes_received == after.Bytes_received && before.Bytes_acked == after.Bytes_acked:
			return after.Bytes_received - uint64(unread), after.Bytes_acked + uint64(unacked), nil
		}
	}
}
