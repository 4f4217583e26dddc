package gateway_test

import (
	"fmt"
	"testing"

	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/known"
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

// greetingListener counts no connection during its handshake, like one with TLS.
type greetingListener struct{ slowListener }

func (greetingListener) Arrivals() int { return 0 }

func TestKnownIssueAReadPassesASubscriptionBehindAHandshake(t *testing.T) {
	const addr = "gateway:6400"
	w := newWorld(t, gateway.Config{})
	w.ShortIO = 0
	p := w.front.Process()
	p.Go(func() { w.Serve(greetingListener{slowListener{must(p.Listen(addr)), p}}, nil) })
	caller := w.dial().says("PING", "+PONG")
	for range 10 {
		w.dialFrom(w.clients, addr)
	}
	w.dialFrom(w.clients, addr).send("SUBSCRIBE a")
	w.pass(ms)
	count := caller.says("GET a", "_").send("PUBLISH a 42").next()
	known.Issue(t, count.String() == ":0", "PUBLISH gave %s", count)
}
