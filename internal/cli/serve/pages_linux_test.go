package serve

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pagesAtStart is made as a node makes it: before the heap has large gaps.
var pagesAtStart = newHugePages()

func TestWarmPagesAreResidentUntilTheyAreGivenBack(t *testing.T) {
	const goal = 128 << 20
	p := pagesAtStart
	resident := func() int { return residentBytes(t, p.start, goal) }
	if !p.inUse() {
		t.Fatal("this Go does not reuse the heap's lowest addresses first, so the heap has no huge pages")
	}
	debug.FreeOSMemory()
	p.warm(goal)
	if got := resident(); got < goal*9/10 {
		t.Fatalf("%d of %d bytes are resident after warming", got, goal)
	}
	p.disown()
	debug.FreeOSMemory()
	if got := resident(); got > goal/10 {
		t.Fatalf("%d of %d bytes are still resident", got, goal)
	}
}

func TestPagesThatTheHeapDoesNotUseAreLeftAlone(t *testing.T) {
	elsewhere, err := unix.Mmap(-1, 0, hugeHeapBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(elsewhere) //nolint:errcheck // the test is over
	p := &hugePages{start: uintptr(unsafe.Pointer(&elsewhere[0]))}
	if p.warm(32 << 20); residentBytes(t, p.start, hugeHeapBytes) > 0 {
		t.Error("memory that is not the heap's was made resident")
	}
}

func residentBytes(t *testing.T, start uintptr, length int) (bytes int) {
	pages := make([]byte, length/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start, uintptr(length), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
		t.Fatal(errno)
	}
	for _, page := range pages {
		bytes += int(page&1) * os.Getpagesize()
	}
	return bytes
}

func TestWhoeverOutrunsTheWarmPagesTakesNoHugeFault(t *testing.T) {
	const bytes, stride = 32 << 20, 2 << 20
	debug.FreeOSMemory()
	b := make([]byte, bytes)
	start := uintptr(unsafe.Pointer(&b[0]))
	if offset := int64(start - pagesAtStart.start); offset < -bytes/2 || offset > hugeHeapBytes-bytes {
		t.Fatalf("the object is %d bytes from the low end of the heap", offset)
	}
	// The runtime has cleared it, since these addresses were used before.
	if err := unix.Madvise(b, unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	for at := 0; at < bytes; at += stride {
		b[at] = 1
	}
	if got := residentBytes(t, start, bytes); got > bytes/4 {
		t.Errorf("%d touches made %d bytes resident", bytes/stride, got)
	}
	runtime.KeepAlive(b)
}
