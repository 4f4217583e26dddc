package arena

import "golang.org/x/sys/unix"

const adviseReturn = unix.MADV_DONTNEED

// preferHugePages saves a TLB miss on most lookups. A kernel without huge pages refuses, harmlessly.
func preferHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_HUGEPAGE) }

// forbidHugePages stops the kernel from filling in absent pages to make a huge one.
func forbidHugePages(b []byte) { _ = unix.Madvise(b, unix.MADV_NOHUGEPAGE) }

// populate makes pages resident, and leaves their contents alone. A kernel before 5.14 refuses, harmlessly.
func populate(b []byte) { _ = unix.Madvise(b, unix.MADV_POPULATE_WRITE) }
