package system

import (
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
)

func TestTheClockAsksTheKernelOnlyWhenTheTimeOfDaySlips(t *testing.T) {
	var c clock
	var monotonic, wall, suspended time.Duration
	asked := 0
	for _, step := range []struct {
		what                   string
		running, asleep, setBy time.Duration
		asks                   int
	}{
		{"the first reading", time.Second, 0, 0, 1},
		{"time passes", time.Hour, 0, 0, 0},
		{"a suspend", 0, time.Minute, 0, 1},
		{"a short one", time.Millisecond, time.Millisecond, 0, 1},
		{"the time is set forward", time.Second, 0, time.Hour, 1},
		{"and back", time.Second, 0, -2 * time.Hour, 1},
		{"time passes again", time.Second, 0, 0, 0},
	} {
		monotonic, suspended, wall, asked = monotonic+step.running, suspended+step.asleep, wall+step.running+step.asleep+step.setBy, 0
		got := c.read(monotonic, wall, func() host.Instant { asked++; return host.Instant(suspended) })
		if want := host.Instant(monotonic + suspended); got != want || asked != step.asks {
			t.Errorf("%s: read %d, want %d, and asked the kernel %d times", step.what, got, want, asked)
		}
	}
}
