package system

import (
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
)

// Leases need CLOCK_BOOTTIME, which runs through a suspend, but Go can read it only by a system call.
// It can read the monotonic clock and the time of day without one. Those two keep step unless the time is
// set or the machine is suspended, and the first keeps step with CLOCK_BOOTTIME unless it is suspended.
// So while their difference stands, a known offset gives CLOCK_BOOTTIME. When it moves, the kernel is asked again.
type clock struct {
	origin time.Time
	anchor atomic.Pointer[clockAnchor]
}

type clockAnchor struct {
	wallLead time.Duration // of the time of day over the monotonic clock
	boot     host.Instant  // CLOCK_BOOTTIME less the monotonic clock
}

// clockSlip is how far the two clocks may seem to part because they are read one after the other.
// A suspend shorter than this goes unseen, which is well within the leases' margin for drift.
const clockSlip = 100 * time.Microsecond

var systemClock = clock{origin: time.Now()}

// clockOrigin names the kernel's run, and the offsets that a time namespace adds to its clocks. A kernel without such
// namespaces has no file of them.
var clockOrigin = sync.OnceValue(func() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return ""
	}
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	return strings.Join(strings.Fields(string(id)+string(offsets)), " ")
})

func now() host.Instant {
	t := time.Now()
	return systemClock.read(t.Sub(systemClock.origin), time.Duration(t.UnixNano()), bootOffset)
}

func (c *clock) read(monotonic, wall time.Duration, offset func() host.Instant) host.Instant {
	for {
		a := c.anchor.Load()
		if a != nil && (wall-monotonic-a.wallLead).Abs() <= clockSlip {
			return a.boot.Add(monotonic)
		}
		fresh := &clockAnchor{wallLead: wall - monotonic, boot: offset()}
		if a != nil {
			fresh.boot = max(fresh.boot, a.boot) // it is never too high, and the clock must not go back
		}
		c.anchor.CompareAndSwap(a, fresh)
	}
}

// bootOffset returns what CLOCK_BOOTTIME is ahead of the time since the origin. It is low by less than clockSlip.
func bootOffset() host.Instant {
	for {
		before, boot, after := time.Since(systemClock.origin), bootTime(), time.Since(systemClock.origin)
		if after-before < clockSlip {
			return boot.Add(-after)
		}
	}
}
