package e2e_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"example.com/baton/internal/cli/serve"
	"example.com/baton/internal/front/script"
	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

// straddling returns a connection to each of three gateways, oldest first. Watches hold them there.
func straddling(t *testing.T) (c *wire.Cluster, conns []*wire.Conn) {
	c = wire.New(t)
	g := succeeds(c.StartGateway(t.Context(), testcluster.HandoverFlag, "--timeout=30s"))(t)
	for i := range 3 {
		if i > 0 {
			replace(t, g)
			soon(t, "the old gateway to retire", func() bool { return timesLogged(t, g, serve.GatewayRetired) == i })
		}
		conns = append(conns, wire.Dial(t, g.Addr, 2))
		conns[i].Want("+OK", "WATCH", "seat")
	}
	return c, conns
}

func TestTheGatewaysOfAHandoverKnowEachOthersScripts(t *testing.T) {
	_, conns := straddling(t)
	load := func(conn *wire.Conn, source string) (hash string) {
		conn.Call("SCRIPT", "LOAD", source)
		return script.Hash([]byte(source))
	}
	for i, loader := range conns {
		for j, runner := range conns {
			runner.Want(fmt.Sprint(":", 10*i+j), "EVALSHA", load(loader, fmt.Sprint("return ", 10*i+j)), "1", "a")
			runner.Want("*[:1]", "SCRIPT", "EXISTS", load(loader, fmt.Sprint("return 1 + ", 10*i+j)))
		}
	}
	hash := load(conns[0], "return 99")
	conns[2].Want(":99", "EVALSHA", hash, "0")
	conns[2].Want("+OK", "SCRIPT", "FLUSH")
	conns[2].Want("*[:0]", "SCRIPT", "EXISTS", hash)
}

// The subscription waits for a write that is ahead of it, whose node is frozen for a moment.
func TestAReadFollowsASubscriptionAtAnotherGatewayOfAHandover(t *testing.T) {
	for _, at := range []int{0, 2} {
		c, conns := straddling(t)
		sub, caller, slow := conns[at], conns[2-at], 0
		for c.Active(fmt.Sprint(slow)) == c.Active("result") {
			slow++
		}
		node := c.Active(fmt.Sprint(slow))
		node.Freeze()
		var waiting sync.WaitGroup
		waiting.Go(func() { sub.Pipeline([]string{"INCR", fmt.Sprint(slow)}, []string{"SUBSCRIBE", "result"}) })
		time.Sleep(100 * time.Millisecond) // for that to be sent
		waiting.Go(func() {
			time.Sleep(200 * time.Millisecond)
			node.Thaw()
		})
		caller.Want(":0", "EXISTS", "result")
		caller.Want(":1", "PUBLISH", "result", "42")
		waiting.Wait()
	}
}
