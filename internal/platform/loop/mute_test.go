package loop

import (
	"io"
	"sync"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
)

// hushed is a real socket that has been muted for so many events that it gets no more.
type hushed struct {
	*Socket
	loop   *Loop
	peer   host.Conn
	onWake func() // the loop's
}

func (h *hushed) do(f func()) {
	done := make(chan struct{})
	h.loop.Do(func() {
		f()
		close(done)
	})
	<-done
}

func newHushed(t *testing.T) *hushed {
	machine := must(system.Open(t.TempDir(), nil))
	listener := must(system.Listen("127.0.0.1:0", nil))
	defer listener.Close()
	h := &hushed{loop: must(New(machine)), peer: must(machine.Dial(listener.Addr().String(), time.Minute)), onWake: func() {}}
	accepted := must(listener.Accept())
	var running sync.WaitGroup
	running.Go(h.loop.Run)
	t.Cleanup(func() {
		h.loop.Stop()
		running.Wait()
		h.peer.Close()
	})
	h.do(func() {
		h.Socket = must(h.loop.NewTask(func() { h.onWake() }).Attach(accepted))
		h.Mute(true)
	})
	for enough := false; !enough; h.do(func() { enough = h.ignored == hushEvents }) {
		must(h.peer.Write([]byte("x")))
	}
	return h
}

// await returns once the socket's task has found something true.
func (h *hushed) await(t *testing.T, start func(), found func() bool) {
	seen := make(chan struct{})
	h.do(func() {
		start()
		h.onWake = func() {
			if found() {
				h.onWake = func() {}
				close(seen)
			}
		}
	})
	go func() {
		_, _ = h.peer.Write([]byte("y"))
		_, _ = io.Copy(io.Discard, h.peer)
	}()
	select {
	case <-seen:
	case <-time.After(time.Minute):
		t.Fatal("the event was lost")
	}
}

func TestASocketThatWasMutedForLongHearsAgain(t *testing.T) {
	h := newHushed(t)
	h.await(t, func() { h.Mute(false) }, func() bool {
		must(h.Fill())
		return h.Input()[len(h.Input())-1] == 'y'
	})
}

func TestASocketThatIsMutedForLongHearsOfRoom(t *testing.T) {
	h := newHushed(t)
	h.await(t, func() {
		for block := make([]byte, 1<<20); !h.Full(); {
			must(h.Write(block))
		}
	}, func() bool { return !h.Full() })
}
