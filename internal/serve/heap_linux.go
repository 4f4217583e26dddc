package serve

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugeHeapBytes covers the heap of a busy node.
const hugeHeapBytes = 512 << 20

// preferHugePages asks for huge pages under the Go heap. A write touches the state and the log
// of one partition in a thousand, so with small pages it misses the TLB at every step. Go offers no
// setting for this, but it reuses its lowest addresses first, and the advice outlives the object.
func preferHugePages() {
	_ = unix.Madvise(make([]byte, hugeHeapBytes), unix.MADV_HUGEPAGE) // a kernel without them refuses, harmlessly
	runtime.GC()
}
