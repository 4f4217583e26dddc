package keeper

import (
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
)

// slowCore gives a thread that yields its core back only much later. Simulated time passes in no other work.
type slowCore struct{ host.Host }

func (h slowCore) Sleep(d time.Duration) {
	if d == 0 {
		d = 30 * time.Second
	}
	h.Host.Sleep(d)
}

func TestALoadHangsOnlyWhileItWaitsForTheDisk(t *testing.T) {
	for _, diskHangs := range []bool{false, true} {
		r := newRig(t, 1)
		r.boot(false)
		r.work(300)
		r.runFor(1 << 20)
		r.machine.PowerCut()
		r.later = true
		check(r.open())
		k, hung := r.keeper, false
		if diskHangs {
			r.machine.Disk().HangReads(30 * time.Second)
		} else {
			k.Host = slowCore{k.Host}
		}
		k.Host.Go(func() { check(k.Load()) })
		for range 25 {
			k.Host.Sleep(time.Second)
			hung = hung || k.LoadHangs()
		}
		if k.Loaded() || hung != diskHangs {
			t.Errorf("the disk hangs: %v; the load has ended: %v, and was taken for hung: %v", diskHangs, k.Loaded(), hung)
		}
		r.close()
	}
}
