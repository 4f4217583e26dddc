package host

import (
	"time"
	_ "unsafe" // for go:linkname
)

// YieldInterval keeps a busy thread under the 10 ms after which the runtime's monitor takes it for a hog, and then watches
// the process closely at a cost of several percent.
const YieldInterval = 4 * time.Millisecond

// Yielder is for a thread that naps, and so may never pass through the runtime's scheduler.
type Yielder struct{ last Instant }

// Yield passes through it, if that is due.
func (y *Yielder) Yield(now Instant) {
	if now.Sub(y.last) > YieldInterval {
		y.last = now
		goyield()
	}
}

// goyield is runtime.Gosched, but wakes no other thread. That one would often take the goroutine over, and then wait for
// a core that the kernel has chosen as for an idle thread. Go keeps it open to other packages: see go.dev/issue/67401.
//
//go:linkname goyield runtime.goyield
func goyield()
