package system

import (
	"errors"

	"golang.org/x/sys/unix"
)

// SharedMemory returns an empty file that is on no disk, and takes memory only as it is touched.
func SharedMemory() (Descriptor, error) {
	fd, err := unix.MemfdCreate("baton", unix.MFD_CLOEXEC)
	return Descriptor(fd), err
}

// ReleaseShared gives back whole pages of such a file, which then read as zeros.
func ReleaseShared(pages []byte) { _ = unix.Madvise(pages, unix.MADV_REMOVE) } // if it fails, they are only kept

// Progress returns how many bytes have been read from a TCP connection and written to it, by any process, give or take a
// constant. It also says whether the peer has shut its side, and fails if this end has.
func (d Descriptor) Progress() (read, written uint64, shut bool, err error) {
	const established, closeWait = 1, 8
	for {
		before, errBefore := unix.GetsockoptTCPInfo(int(d), unix.IPPROTO_TCP, unix.TCP_INFO)
		unread, errUnread := unix.IoctlGetInt(int(d), unix.SIOCINQ)
		unacked, errUnacked := unacknowledged(int(d))
		after, errAfter := unix.GetsockoptTCPInfo(int(d), unix.IPPROTO_TCP, unix.TCP_INFO)
		switch err := errors.Join(errBefore, errUnread, errUnacked, errAfter); {
		case err != nil:
			return 0, 0, false, err
		case after.State != established && after.State != closeWait:
			return 0, 0, false, unix.ENOTCONN
		case before.State == after.State && before.Bytes_received == after.Bytes_received && before.Bytes_acked == after.Bytes_acked:
			if shut = after.State == closeWait; shut {
				unread++ // the end of the input counts as a byte received, but never as one to read
			}
			return after.Bytes_received - uint64(unread), after.Bytes_acked + uint64(unacked), shut, nil
		}
	}
}
