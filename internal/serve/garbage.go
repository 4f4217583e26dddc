package serve

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// returnGarbage gives the heap that a burst of work has left back to the system, once the node
// is quiet. The runtime collects only as the heap grows, and would keep it for minutes.
func returnGarbage(ctx context.Context) {
	const (
		interval     = 500 * time.Millisecond
		quietBytes   = 1 << 20 // allocated in an interval
		surplusBytes = 8 << 20
		// A node frees its log tails only after a quiet second or two, so collect thrice, so many intervals apart.
		spacing = 3
	)
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	var allocated, kept uint64
	owed := 0
	for tick := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		metrics.Read(samples)
		before, held := allocated, samples[1].Value.Uint64()+samples[2].Value.Uint64()
		if allocated = samples[0].Value.Uint64(); allocated-before > quietBytes {
			continue
		}
		if held > kept+surplusBytes {
			owed = 2*spacing + 1
		}
		if owed--; owed >= 0 && owed%spacing == 0 {
			debug.FreeOSMemory()
			metrics.Read(samples)
			kept = samples[1].Value.Uint64()
		}
	}
}
