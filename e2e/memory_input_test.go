package e2e_test

import (
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster/wire"
)

func TestUnfinishedRequestsOfManyClientsFitTheContainer(t *testing.T) {
	c, request := newContained(t, "1GiB"), []byte("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$240000\r\n"+strings.Repeat("v", 200_000))
	var sending sync.WaitGroup
	for range 3000 {
		conn := succeeds(net.Dial("tcp", c.node.Addr))(t)
		t.Cleanup(func() { _ = conn.Close() })
		noError(t, conn.SetDeadline(time.Now().Add(5*time.Second)))
		sending.Go(func() { _, _ = conn.Write(request) }) // the node may slow or close it
	}
	sending.Wait()
	for range 4 { // each of these takes its worker through a round, in which it reads all that it will
		conn := wire.Dial(t, c.node.Addr, 3)
		for range 20 {
			conn.Want("+OK", "SET", "small", "v")
		}
	}
	c.requireFit()
}
