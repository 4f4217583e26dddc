package system

import "golang.org/x/sys/unix"

// ReserveDescriptors makes room for about so many in the process's table. Linux doubles the table
// as it fills, and each time holds up every thread that wants a descriptor for tens of milliseconds.
func ReserveDescriptors(n int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(uint64(n), limit.Cur-1))); err == nil {
		_ = unix.Close(fd)
	}
}
