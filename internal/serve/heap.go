package serve

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// tendHeap keeps the heap's pages resident ahead of a busy node's need, and gives them back to
// the system once it is quiet. The runtime collects only as the heap grows, and would keep them for minutes.
func tendHeap(ctx context.Context, pages *hugePages) {
	const (
		interval = 500 * time.Millisecond
		// Allocated in an interval. Between the two, nothing is warmed and nothing given back.
		quietBytes, busyBytes = 1 << 20, 4 << 20
		surplusBytes          = 8 << 20
		// A node frees its log tails only after a quiet second or two, so collect thrice, so many intervals apart.
		spacing = 3
	)
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/heap/goal:bytes"},
	}
	metrics.Read(samples)
	allocated := samples[0].Value.Uint64() // at the last tick
	var grown, kept uint64                 // in the last interval; by the last return
	owed := 0
	for tick, collected := time.Tick(interval), nextCollection(); ; {
		ticked := false
		select {
		case <-ctx.Done():
			return
		case <-collected:
			collected = nextCollection()
		case <-tick:
			ticked = true
		}
		metrics.Read(samples)
		growing := samples[0].Value.Uint64() - allocated
		if ticked {
			allocated, grown = allocated+growing, growing
		}
		if max(grown, growing) > busyBytes {
			pages.warm(samples[3].Value.Uint64())
		}
		if !ticked || grown > quietBytes {
			continue
		}
		if samples[1].Value.Uint64()+samples[2].Value.Uint64() > kept+surplusBytes || pages.warmed > 0 {
			owed = 2*spacing + 1
		}
		if owed--; owed >= 0 && owed%spacing == 0 {
			pages.disown()
			debug.FreeOSMemory()
			metrics.Read(samples)
			allocated, kept = samples[0].Value.Uint64(), samples[1].Value.Uint64()
		}
	}
}

// nextCollection returns a channel that is closed once the collector has run again.
func nextCollection() <-chan struct{} {
	done := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(done chan struct{}) { close(done) }, done)
	return done
}
