package host

import (
	"runtime"
	"time"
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
		runtime.Gosched()
	}
}
