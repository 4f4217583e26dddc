//go:build !race

package node_test

import (
	"io"
	"runtime"
	"strings"
	"testing"
)

func TestAPlainRequestAllocatesNothing(t *testing.T) {
	const requests = 10_000
	f := newFleet(t, 3, 1)
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		l := f.dial(active, active)
		for _, c := range []struct{ request, reply string }{
			{"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1\r\nv\r\n", "+OK\r\n"},
			{"*2\r\n$3\r\nGET\r\n$1\r\nk\r\n", "$1\r\nv\r\n"},
		} {
			pipeline, want := []byte(strings.Repeat(c.request, requests)), strings.Repeat(c.reply, requests)
			var before, after runtime.MemStats
			replies := make([]byte, len(want))
			runtime.ReadMemStats(&before)
			_, _ = l.Write(pipeline) // an error shows in the replies
			_, _ = io.ReadFull(l.in, replies)
			runtime.ReadMemStats(&after)
			// Frames, packets and the simulator allocate, but not for each request.
			if n := after.Mallocs - before.Mallocs; string(replies) != want || n > requests/2 {
				t.Errorf("%d of %q took %d allocations, and the replies begin %.20q", requests, c.request, n, replies)
			}
		}
	})()
}
