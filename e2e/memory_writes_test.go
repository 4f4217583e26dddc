//go:build linux

package e2e_test

import (
	"bufio"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/baton/internal/testing/testcluster"
	"example.com/baton/internal/testing/testcluster/wire"
)

func TestManyWritersOfTheLargestValuesFitSmallContainers(t *testing.T) {
	const writers, keys = 80, 4
	c := testcluster.New(t, testcluster.Options{Nodes: 3, Partitions: 16, Flags: containerFlags(t, "256MiB")})
	status := succeeds(c.Status(t.Context()))(t)
	var writing sync.WaitGroup
	var saved atomic.Int32
	for i := range writers {
		key := strconv.Itoa(i % keys)
		conn := succeeds(net.Dial("tcp", c.Named(wire.PartitionOf(status, key).Active).Addr))(t)
		writing.Go(func() {
			defer conn.Close()
			_ = conn.SetDeadline(time.Now().Add(3 * time.Minute))
			out := net.Buffers{fmt.Appendf(nil, "*3\r\n$3\r\nSET\r\n$1\r\n%s\r\n$%d\r\n", key, len(largestValue)), largestBytes(), []byte("\r\n")}
			_, _ = out.WriteTo(conn) // an error shows in the reply
			// On a busy machine it may be refused, but never left without an answer.
			if reply, err := bufio.NewReader(conn).ReadString('\n'); err != nil {
				t.Errorf("writer %d: %v", i, err)
			} else if reply == "+OK\r\n" {
				saved.Add(1)
			}
		})
	}
	writing.Wait()
	for _, n := range c.Nodes() {
		(&contained{t, n}).requireFit()
	}
	if saved.Load() == 0 {
		t.Error("no write succeeded")
	}
}
