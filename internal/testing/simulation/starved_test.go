package simulation

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/record"
)

// The nodes that are left run for a fifth of the time, so their timeout is at its ceiling.
func TestStarvedNodesServeWritesAndStreamsInTimeAfterAFailure(t *testing.T) {
	const partitions = 4
	for name, strike := range map[string]func(*cluster, *server){
		"kill":      func(_ *cluster, s *server) { s.end(false) },
		"power cut": func(_ *cluster, s *server) { s.end(true) },
		"cut":       func(c *cluster, s *server) { c.eachLink(s, c.world.Cut) },
	} {
		for i := range 3 {
			t.Run(fmt.Sprint(name, " of node ", i+1), func(t *testing.T) {
				play(t, admin.Init{Nodes: 3, Partitions: partitions, Copies: 3, MinCopies: 2}, func(c *cluster) {
					c.addGateway("g")
					c.expect(c.pass(time.Second))
					k, victim := c.callAddr(c.relays[0].addr).send("DEL a b c").expect(":0"), c.inService()[i]
					starved := true
					for _, s := range c.inService() {
						defer s.ail("starved")()
						c.stutter(s, func() bool { return starved && s.Process() != nil })
					}
					c.expect(c.pass(5 * time.Second))

					strike(c, victim)
					struck := c.world.Now()
					k.send("INCR a", "INCR b", "INCR c").expect(":1", ":1", ":1")
					written := c.world.Now() - struck
					var consumers []*caller
					for p := range record.PartitionID(partitions) {
						consumers = append(consumers, c.call(c.serverOf(c.latest.Entries[p].Active.Node)).send(fmt.Sprint("CHANGES.OPEN ", p, " NOW")))
					}
					for _, consumer := range consumers {
						consumer.expect("*")
					}
					opened := c.world.Now() - struck
					if t.Log("written after ", written, " and opened after ", opened); opened > 5*time.Second {
						c.violate("the streams opened %v after the failure", opened)
					}

					starved = false
					c.expect(c.pass(200 * ms))
					c.eachLink(victim, c.world.Heal)
					victim.start()
					for _, s := range c.inService() {
						s.Process().Resume()
					}
					c.expect(c.settle())
					c.flush(c.actives())
				})
			})
		}
	}
}
