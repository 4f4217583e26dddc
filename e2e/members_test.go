package e2e_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/client"
	"example.com/baton/internal/testing/testcluster"
)

func TestAConnectedMemberLeavesWithItsConnection(t *testing.T) {
	d := newDepot(t, testcluster.Options{Nodes: 1, Partitions: 1})
	dial := func() *client.Conn {
		conn, err := client.Dial(d.ctx, d.Addrs()[0], client.Login{})
		d.must(err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	announce := func(conn *client.Conn, member string, options ...string) string {
		live, err := conn.Call(d.ctx, append([]string{"CHANGES.MEMBERS", "n", member, "60000"}, options...)...)
		d.must(err)
		return fmt.Sprint(live)
	}
	tied, loose, replaced, watcher := dial(), dial(), dial(), dial()
	announce(tied, "tied", "CONNECTED")
	announce(loose, "loose")
	announce(replaced, "moved", "CONNECTED")
	announce(dial(), "moved", "CONNECTED")
	for _, conn := range []*client.Conn{loose, replaced, tied} {
		conn.Close()
	}
	live := ""
	for began := time.Now(); live != "[loose moved watcher]"; time.Sleep(10 * time.Millisecond) {
		if live = announce(watcher, "watcher"); time.Since(began) > 30*time.Second {
			t.Fatalf("the members are %s", live)
		}
	}
}
