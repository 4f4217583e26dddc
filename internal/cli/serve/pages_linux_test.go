package serve

import (
	"os"
	"runtime/debug"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestWarmPagesAreResidentUntilTheyAreGivenBack(t *testing.T) {
	const goal = 128 << 20
	p := newHugePages()
	resident := func() (bytes int) {
		pages := make([]byte, goal/os.Getpagesize())
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, p.start, goal, uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
			t.Fatal(errno)
		}
		for _, page := range pages {
			bytes += int(page&1) * os.Getpagesize()
		}
		return bytes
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
