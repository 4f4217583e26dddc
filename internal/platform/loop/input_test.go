package loop

import (
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/system"
)

func TestAfterInputWaitsForMoreSocketsThanOneRoundTakes(t *testing.T) {
	const sockets = 600
	machine := must(system.Open(t.TempDir(), nil))
	listener := must(system.Listen("127.0.0.1:0", nil))
	defer listener.Close()
	l, heard := must(New(machine)), 0
	var peers []host.Conn
	for range sockets {
		peer := must(machine.Dial(listener.Addr().String(), time.Minute))
		t.Cleanup(func() { peer.Close() })
		peers = append(peers, peer)
		var s *Socket
		s = must(l.NewTask(func() {
			if must(s.Fill()) {
				heard++
			}
		}).Attach(must(listener.Accept())))
	}
	l.AfterInput(func() {
		for _, peer := range peers {
			must(peer.Write([]byte("x")))
		}
		l.AfterInput(func() {
			if l.Stop(); heard != sockets {
				t.Errorf("%d of %d sockets had been read", heard, sockets)
			}
		})
	})
	l.Run()
}
