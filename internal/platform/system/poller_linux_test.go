package system

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/baton/internal/platform/host"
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

func TestASocketsOriginIsTheCoreThatSentItsLastInput(t *testing.T) {
	var allowed unix.CPUSet
	runtime.LockOSThread() // for good, so that the thread ends with the test
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	r := systemRig(t, nil)
	p := r.poller()
	client, server := r.connect()
	socket := must(p.Attach(server, 1))
	for core, left := 0, min(allowed.Count(), 4); left > 0; core++ {
		if !allowed.IsSet(core) {
			continue
		}
		var one unix.CPUSet
		one.Set(core)
		must(0, unix.SchedSetaffinity(0, &one))
		must(client.Write([]byte("x")))
		for n := 0; n == 0; n, _, _ = socket.Read(make([]byte, 8)) {
			p.Wait(time.Millisecond, nil)
		}
		if origin := socket.(host.Traceable).Origin(); origin != uint8(core+1) {
			t.Errorf("input from core %d has origin %d", core, origin)
		}
		left--
	}
}
