//go:build !race

package node_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/node"
)

func TestStatusesThatNobodyReadsStayWithinTheAllowance(t *testing.T) {
	const clients, request = 60, `{"op":"status"}`
	f := newFleet(t, 3, 1024, func(_ int, cfg *node.Config) { cfg.AllowanceBytes = 16 << 20 })
	f.awaitSettled()
	f.world.SocketBytes = 8 << 10
	asked, begun := f.nodes[0], 0
	join := f.clients(asked, clients, func(int) {
		conn, err := asked.process.Dial(asked.Addr, time.Second)
		if err != nil {
			t.Error(err)
			return
		}
		defer conn.Close()
		conn.SetTimeout(time.Minute)
		_, _ = fmt.Fprintf(conn, "*3\r\n$5\r\nBATON\r\n$5\r\nADMIN\r\n$%d\r\n%s\r\n", len(request), request)
		if _, err := conn.Read(make([]byte, 1)); err == nil {
			begun++
		}
		asked.process.Sleep(3 * time.Second)
	})
	if f.run(2 * time.Second); begun == 0 || begun > clients/3 {
		t.Errorf("the node holds %d replies", begun)
	}
	if join(); begun != clients {
		t.Errorf("only %d were answered in the end", begun)
	}
}
