package system

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
)

// As when a quiet node's worker wakes to a flood of requests, while its control loop has a heartbeat to send.
func TestAThreadThatWakesToLongWorkHoldsUpNoOtherPoller(t *testing.T) {
	const workerSleeps, controlSleeps, patience = 100 * time.Millisecond, 150 * time.Millisecond, 5 * time.Second
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var pollers [2]host.Poller
	for i := range pollers {
		p, err := new(Host).NewPoller()
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		pollers[i] = p
	}
	worker, control := pollers[0], pollers[1]
	control.SetBrief()
	var woke atomic.Bool
	go func() {
		control.Wait(controlSleeps, nil)
		woke.Store(true)
	}()
	worker.Wait(workerSleeps, nil)
	for began := time.Now(); !woke.Load(); {
		if time.Since(began) > patience {
			t.Fatal("the other poller slept for as long as this thread worked")
		}
	}
}
