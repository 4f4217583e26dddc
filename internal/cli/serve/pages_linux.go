package serve

import "golang.org/x/sys/unix"

const hasHugePages = true

// preferHugePages is refused, harmlessly, by a kernel that was built without them.
func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }

// populate makes pages resident, and leaves their contents alone. A kernel before 5.14 refuses, harmlessly.
func populate(start, bytes uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, bytes, unix.MADV_POPULATE_WRITE)
}
