package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

func TestALargeClustersForwarderDialsOnlyTheNodesThatItNeeds(t *testing.T) {
	play(t, admin.Init{Nodes: 20, Partitions: 32, Copies: 2, MinCopies: 2}, func(c *cluster) {
		c.place(0, c.servers[1], c.servers[2])
		c.place(1, c.servers[4], c.servers[5])
		c.world.ShortIO = 0 // a pipeline must arrive whole
		var askers []*caller
		for _, s := range c.servers[7:20] {
			askers = append(askers, c.call(s))
		}
		bystandersConnections := func() (sum int) {
			c.expect(c.pass(time.Second))
			for _, k := range askers {
				var n int
				_, field, _ := strings.Cut(k.send("INFO clients").next().Text, "connected_clients:")
				_, err := fmt.Sscan(field, &n)
				c.expect(err)
				sum += n
			}
			return sum
		}
		before := bystandersConnections()
		k, here, there := c.call(c.servers[1]), c.keyIn(0), c.keyIn(1)
		k.send("DEL "+here, "INCR "+there).expect(":0", ":1")
		if dialled := bystandersConnections() - before; dialled > 0 {
			t.Errorf("one forwarded command dialled %d other nodes", dialled)
		}
		c.place(1, c.servers[5], c.servers[4])
		k.send("DEL "+here, "INCR "+there, "DEL "+there).expect(":0", ":2", ":1")
	})
}
