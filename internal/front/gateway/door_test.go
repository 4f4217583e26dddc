package gateway_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/host"
)

// slowListener has its caller take a while over each connection.
type slowListener struct {
	host.Listener
	host host.Host
}

func (l slowListener) Accept() (host.Conn, error) {
	conn, err := l.Listener.Accept()
	l.host.Sleep(5 * ms)
	return conn, err
}

func TestAReadFollowsASubscriptionOnAConnectionThatIsNotAcceptedYet(t *testing.T) {
	const addr = "gateway:6400"
	w := newWorld(t, gateway.Config{Workers: 2})
	w.ShortIO = 0
	p := w.front.Process()
	p.Go(func() { w.Serve(slowListener{must(p.Listen(addr)), p}, nil) })
	caller := w.dial().says("PING", "+PONG")
	for others := range 5 {
		name := fmt.Sprint("result", others)
		for range others {
			w.dialFrom(w.clients, addr)
		}
		w.dialFrom(w.clients, addr).send("SUBSCRIBE " + name)
		w.pass(ms)
		caller.says("GET "+name, "_").says("PUBLISH "+name+" 42", ":1")
	}
}

func TestAReadOnALoneNodeFollowsANewConnectionsSubscription(t *testing.T) {
	w := newLoneWorld(t)
	dial, node := w.dialer("a"), w.machines[0].Process()
	caller := dial().says("PUBLISH a 0", ":0")
	node.Pause()
	for range 90 {
		dial().send(slices.Repeat([]string{"PING"}, 1000)...)
	}
	dial().blocks("SUBSCRIBE a")
	caller.blocks("GET a", "PUBLISH a 42")
	node.Resume()
	caller.expect("_", ":1")
}
