package system

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

// As when a quiet node's worker wakes to a flood of requests, while its control loop has a heartbeat to send.
func TestAThreadThatWakesToLongWorkHoldsUpNoOtherPoller(t *testing.T) {
	const workerSleeps, controlSleeps, patience = 100 * time.Millisecond, 150 * time.Millisecond, 5 * time.Second
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	for _, work := range []string{"many rounds", "one large request"} {
		t.Run(work, func(t *testing.T) {
			r := systemRig(t, nil)
			worker, control := r.poller(), r.poller()
			client, server := r.connect()
			socket, request := must(worker.Attach(server, 1)), make([]byte, longBytes)
			must(client.Write(request))
			for events := 1; events > 0; { // so that only its alarm wakes it
				events = len(worker.Wait(10*time.Millisecond, nil))
			}
			var woke atomic.Bool
			go func() {
				control.Wait(controlSleeps, nil)
				woke.Store(true)
			}()
			if worker.Wait(workerSleeps, nil); work == "one large request" {
				if n, _, err := socket.Read(request); n != len(request) {
					t.Fatalf("read %d bytes: %v", n, err)
				}
			}
			for began := time.Now(); !woke.Load(); {
				if work == "many rounds" {
					worker.Wait(0, nil)
				}
				if time.Since(began) > patience {
					t.Fatal("the other poller slept for as long as this thread worked")
				}
			}
		})
	}
}
