package e2e_test

import (
	"testing"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestAPromotionInvalidatesADatabaseThatItLoses(t *testing.T) {
	r := newRegions(t, testcluster.Options{Nodes: 1, Partitions: 2})
	gateway := succeeds(r.east.cluster.StartGateway(t.Context(), peerFlag(r.west)))(t)
	stopShipper := r.ship(r.east, r.west)
	awaitMark(r.west)
	stopShipper()

	c := wire.Dial(t, gateway.Addr, 3)
	c.Want("+OK", "SELECT", "3")
	c.Want("+OK", "SET", "k", "lost")
	c.Want("+OK", "CLIENT", "TRACKING", "ON")
	isToldNothing := func() bool {
		told := c.Call("PING").Kind == '>'
		if told {
			succeeds(c.Receive())(t)
		}
		return !told
	}
	soon(t, "the read to be tracked", func() bool {
		c.Want(`$"lost"`, "GET", "k")
		return isToldNothing()
	})
	r.west.says("every partition serves", "promote")
	soon(t, "the invalidation", func() bool { return !isToldNothing() })
}
