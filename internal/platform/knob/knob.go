// Package knob lets a benchmark switch between designs in a running cluster, through the file that TRADE_OFF names.
package knob

import (
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// The knobs. Zero is the design in use.
const (
	Noseg = iota
	Late
	Turn
	Raw
	Spin
	Place
	Apply
	Noapply
	Seg
	Yield
	A
	B
	C
	D
	Bin
)

// Names are in the same order.
var Names = []string{"noseg", "late", "turn", "raw", "spin", "place", "apply", "noapply", "seg", "yield", "a", "b", "c", "d", "bin"}

// Values are shared with the benchmark.
var Values = func() *[1024]int32 {
	f, err := os.OpenFile(os.Getenv("TRADE_OFF"), os.O_RDWR, 0)
	if err != nil {
		return new([1024]int32)
	}
	b, err := syscall.Mmap(int(f.Fd()), 0, 4096, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*[1024]int32)(unsafe.Pointer(&b[0]))
}()

// Get returns a knob's value.
func Get(k int) int {
	if Deaf {
		return 0
	}
	return int(Values[k])
}

// Deaf is set by the load, which uses the same pollers.
var Deaf bool

// Counts has a cache line for each of some processes, in which it counts requests.
var Counts = (*[56][8]atomic.Int64)(unsafe.Pointer(&Values[128]))

// Count is this process's.
var Count = &Counts[os.Getpid()%len(Counts)][0]
