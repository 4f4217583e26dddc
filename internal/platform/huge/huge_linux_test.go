package huge

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"
)

func mapPages(t *testing.T, n int) []byte {
	b, err := unix.Mmap(-1, 0, (n+1)*PageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(b) })
	return b[-address(&b[0])%PageBytes:][:n*PageBytes]
}

func resident(page *byte) int { return bytes.Count(residence(address(page)), []byte{1}) }

func TestWarmingChangesNoByte(t *testing.T) {
	for _, warm := range []func(uintptr){Warm, Promote} {
		b := mapPages(t, 2)
		Forbid(address(&b[0]), 2*PageBytes)
		b[0], b[PageBytes-1] = 7, 9
		for _, page := range []*byte{&b[0], &b[PageBytes]} {
			if warm(address(page)); resident(page) != len(residence(address(page))) {
				t.Errorf("only %d small pages are resident", resident(page))
			}
		}
		if b[0] != 7 || b[PageBytes-1] != 9 || bytes.Count(b, []byte{0}) != len(b)-2 {
			t.Error("the contents changed")
		}
	}
}

func TestAPromotedPageThatIsReturnedComesBackSmall(t *testing.T) {
	b := mapPages(t, 1)
	Forbid(address(&b[0]), PageBytes)
	Promote(address(&b[0]))
	advise(address(&b[0]), PageBytes, unix.MADV_DONTNEED)
	if Touch(&b[0]); resident(&b[0]) != 1 {
		t.Errorf("one touch made %d small pages resident", resident(&b[0]))
	}
}
