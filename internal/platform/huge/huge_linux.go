package huge

import (
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Available reports whether the system takes advice about huge pages.
const Available = true

// rest follows a slow page. The kernel may hold a core for all of it, and a sync that needs that core three times should not wait for three.
const rest = time.Millisecond

// stepBytes of small pages are populated in one call, which holds the memory map.
const stepBytes = 64 << 10

var (
	mu sync.Mutex // of the scratch page
	// scratch is a mapping of its own, so a fault in it holds up no change to another. It is nil if there was no room.
	scratch = sync.OnceValue(func() *byte {
		b, err := unix.Mmap(-1, 0, 2*PageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if err != nil {
			return nil
		}
		page := &b[-address(&b[0])%PageBytes]
		Prefer(address(page), PageBytes)
		return page
	})
)

// Prefer has faults in a range take huge pages. Whoever is first to use one should Touch it.
func Prefer(start, bytes uintptr) { advise(start, bytes, unix.MADV_HUGEPAGE) }

// Forbid has faults in a range take small pages, whatever the system's default. The huge ones that it has stay.
func Forbid(start, bytes uintptr) { advise(start, bytes, unix.MADV_NOHUGEPAGE) }

// Warm makes resident the PageBytes at an aligned address, where huge pages are preferred. It changes no byte.
func Warm(page uintptr) { warm(page, func() { populate(page, 1) }) }

// Promote is Warm for where they are forbidden. It makes an exception of this one, if no part of it is resident yet.
func Promote(page uintptr) {
	warm(page, func() {
		Prefer(page, PageBytes)
		populate(page, 1)
		Forbid(page, PageBytes)
	})
}

func warm(page uintptr, takeHugePage func()) {
	small := residence(page)
	if !slices.Contains(small, 0) {
		return
	}
	began := time.Now()
	mu.Lock()
	if !slices.Contains(small, 1) && freeWarmPage() {
		takeHugePage()
	}
	mu.Unlock()
	for at := page; at < page+PageBytes; at += stepBytes {
		populate(at, stepBytes)
	}
	if time.Since(began) > rest {
		time.Sleep(rest)
	}
}

// freeWarmPage touches a huge page and frees it. It reports false if the system gave none.
func freeWarmPage() bool {
	page := scratch()
	if page == nil {
		return false
	}
	Touch(page)
	defer advise(address(page), PageBytes, unix.MADV_DONTNEED)
	return !slices.Contains(residence(address(page)), 0)
}

// Touch writes a zero while the runtime takes the thread to be in a system call, and so does not wait for it.
//
//go:nosplit
//go:norace
//go:noinline
func Touch(page *byte) {
	entersyscall()
	*page = 0
	exitsyscall()
}

// Go keeps these two open to other packages: see go.dev/issue/67401.
//
//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// residence has a 1 for each small page that is resident, and a 0 for the others.
func residence(page uintptr) []byte {
	small := make([]byte, PageBytes/os.Getpagesize())
	_, _, _ = unix.Syscall(unix.SYS_MINCORE, page, PageBytes, uintptr(unsafe.Pointer(&small[0])))
	return small
}

func populate(start, bytes uintptr) { advise(start, bytes, unix.MADV_POPULATE_WRITE) }

// advise is refused, harmlessly, by a kernel without huge pages. One before 5.14 also refuses to populate.
func advise(start, bytes, advice uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, bytes, advice)
}

func address(b *byte) uintptr { return uintptr(unsafe.Pointer(b)) }
