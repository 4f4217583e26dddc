package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// expectNoDials fails if something makes connections to the bystanders.
func (c *cluster) expectNoDials(t *testing.T, bystanders []*server, something func()) {
	var askers []*caller
	for _, s := range bystanders {
		askers = append(askers, c.call(s))
	}
	connections := func() (sum int) {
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
	before := connections()
	something()
	if dialled := connections() - before; dialled > 0 {
		t.Errorf("%d links were dialled to nodes that had no part", dialled)
	}
}

func TestALargeClustersForwarderDialsOnlyTheNodesThatItNeeds(t *testing.T) {
	play(t, admin.Init{Nodes: 20, Partitions: 32, Copies: 2, MinCopies: 2}, func(c *cluster) {
		c.place(0, c.servers[1], c.servers[2])
		c.place(1, c.servers[4], c.servers[5])
		c.world.ShortIO = 0 // a pipeline must arrive whole
		k, here, there := c.call(c.servers[1]), c.keyIn(0), c.keyIn(1)
		c.expectNoDials(t, c.servers[7:20], func() { k.send("DEL "+here, "INCR "+there).expect(":0", ":1") })
		c.place(1, c.servers[5], c.servers[4])
		k.send("DEL "+here, "INCR "+there, "DEL "+there).expect(":0", ":2", ":1")
	})
}

func TestALargeClustersCouriersDialOnlyTheNodesThatTheyNeed(t *testing.T) {
	play(t, admin.Init{Nodes: 20, Partitions: 32, Copies: 2, MinCopies: 2}, func(c *cluster) {
		c.place(1, c.servers[3], c.servers[4])
		subscriber, publisher, channel := c.call(c.servers[1]), c.call(c.servers[2]), c.keyIn(1)
		hears := func(message string) {
			publisher.send("PUBLISH " + channel + " " + message).expect(":1")
			subscriber.expect(fmt.Sprintf(`*[$"message" $%q $%q]`, channel, message))
		}
		c.expectNoDials(t, c.servers[7:20], func() {
			subscriber.send("SUBSCRIBE " + channel).expect(`*[$"subscribe"`)
			hears("first")
		})
		c.place(1, c.servers[7], c.servers[8])
		hears("moved")

		everything := c.call(c.servers[10]).send("PSUBSCRIBE *").expect(`*[$"psubscribe"`)
		for p := 2; p < 32; p++ {
			publisher.send("PUBLISH " + c.keyIn(p) + " m").expect(":1")
			everything.expect(`*[$"pmessage"`)
		}
	})
}
