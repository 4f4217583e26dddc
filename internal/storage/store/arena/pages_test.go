package arena

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// playLargePages has memory returned as Linux does it with pages of that size, and counts the bytes that go back.
func playLargePages(t *testing.T, size int) (returned *int) {
	realSize, realCall := systemPageBytes, giveBack
	t.Cleanup(func() { systemPageBytes, giveBack = realSize, realCall })
	returned, systemPageBytes = new(int), size
	giveBack = func(b []byte) error {
		if uintptr(unsafe.Pointer(&b[0]))%uintptr(size) != 0 {
			return unix.EINVAL
		}
		whole := Addr(uintptr(unsafe.Pointer(&b[0]))).bytes((len(b) + size - 1) / size * size)
		clear(whole)
		*returned += len(whole)
		return nil
	}
	return returned
}

func TestReturningLargePagesErasesNoLiveBlock(t *testing.T) {
	returned := playLargePages(t, 64<<10)
	var a Arena
	defer a.Close()
	h, rng := a.NewHeap(), rand.New(rand.NewPCG(1, 0))
	var blocks [600][]byte
	for i := range blocks {
		size := 130<<10 + rng.IntN(270<<10)
		blocks[i] = h.Alloc(size).bytes(size)
		copy(blocks[i], bytes.Repeat([]byte{1}, size))
	}
	for i := 0; i < len(blocks); i += 2 {
		h.Free(Addr(uintptr(unsafe.Pointer(&blocks[i][0]))), len(blocks[i]))
	}
	before := a.Resident()
	for more := true; more; {
		more = a.Trim()
	}
	for i := 1; i < len(blocks); i += 2 {
		if at := bytes.IndexByte(blocks[i], 0); at >= 0 {
			t.Fatalf("block %d was erased from byte %d", i, at)
		}
	}
	if fall := before - a.Resident(); fall == 0 || fall != int64(*returned) {
		t.Errorf("the arena counts %d bytes as returned, and the system took %d", fall, *returned)
	}
}
