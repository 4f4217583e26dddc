package agent

import (
	"testing"
	"time"

	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

func TestADatabaseBecomesHeavySoonAndLightSlowly(t *testing.T) {
	s, now, u := scale{}, host.Instant(1), partition.Usage{Commands: 1<<32 - 100}
	run := func(d time.Duration, perSecond uint32, want controller.Weight) {
		t.Helper()
		for range d / time.Second {
			now, u.Commands = now.Add(time.Second), u.Commands+perSecond
			s.read(u, 1<<30, now)
		}
		if s.weight != want {
			t.Fatalf("after %v at %d a second, its weight is %d, want %d", d, perSecond, s.weight, want)
		}
	}
	run(time.Minute, 1000, controller.Unweighed)
	run(time.Second, 50_000, controller.Unweighed)
	run(time.Minute, 0, controller.Unweighed)
	run(20*time.Second, 20_000, controller.Heavy)
	run(50*time.Minute, 0, controller.Heavy)
	run(20*time.Minute, 0, controller.Light)
	u.Commands = 0 // its keys were replaced
	run(20*time.Second, 0, controller.Light)
	u.Bytes = 200 << 20
	run(20*time.Second, 0, controller.Heavy)
}
