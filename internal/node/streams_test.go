//go:build !race

package node_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/replica/partition"
)

func TestConsumersInRESP3ShareNoNullOfRESP2(t *testing.T) {
	f := newFleet(t, 3, 1)
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		var all []*follower
		for range 3 {
			all = append(all, f.dial(active, active).follow("NOW"))
		}
		f.call(active, "SET", "k", "v")
		for _, c := range all {
			c.drain()
		}
		f.call(active, "DEL", "k")
		_, _ = all[0].Write([]byte("HELLO 3\r\nCHANGES.READ BLOCK 1000\r\nECHO done\r\n"))
		var text string
		for line := "-"; line != "" && line != "done\r\n"; text += line {
			line, _ = all[0].in.ReadString('\n')
		}
		if !strings.Contains(text, "delete") || !strings.Contains(text, "\n_\r\n") || strings.Contains(text, "$-1") {
			t.Errorf("got %q", text)
		}
	})()
}

func TestASnapshotStaysOpenWhileItsConsumerPings(t *testing.T) {
	f := newFleet(t, 3, 1)
	f.world.ShortIO = 0
	active := f.named(f.awaitSettled().Partitions[0].Active)
	f.clients(active, 1, func(int) {
		for i := range 8 {
			f.call(active, "SET", strconv.Itoa(i), strings.Repeat("v", 300<<10))
		}
		if err := active.Keeper().Snapshot(active.Keeper().Copies.All()[0]); err != nil {
			t.Error(err)
		}
	})()
	for _, pings := range []bool{true, false} {
		var c *follower
		f.clients(active, 1, func(int) {
			c = f.dial(active, active).follow("SNAPSHOT")
			for got := ""; !strings.Contains(got, "snapshot-begin"); {
				got = fmt.Sprint(c.call("CHANGES.READ", "BLOCK", "100", "BYTES", "1"))
			}
		})()
		for range 2 {
			f.clients(active, 1, func(int) {
				if active.process.Sleep(35 * time.Second); pings {
					c.call("PING")
				}
			})()
		}
		if f.clients(active, 1, func(int) { c.drain() })(); (c.ended == string(partition.Stalled)) == pings || pings && len(c.keys) != 8 {
			t.Errorf("with pings %v, it ended as %q with %d keys", pings, c.ended, len(c.keys))
		}
	}
}
