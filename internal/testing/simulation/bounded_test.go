package simulation

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// stutter leaves a server a fifth of its time for as long as goesOn holds, and then leaves it paused.
func (c *cluster) stutter(s *server, goesOn func() bool) {
	p := s.Process()
	if p == nil {
		return
	}
	p.Pause()
	c.world.After(40*ms+c.upTo(80*ms), func() {
		if goesOn() {
			p.Resume()
			c.world.After(20*ms, func() { c.stutter(s, goesOn) })
		}
	})
}

// On starved machines the timeout is at its ceiling, and every step after it is slow too.
func TestAGatewayHidesAFreezeAmongStarvedNodes(t *testing.T) {
	for victim := range 3 {
		t.Run(fmt.Sprint("node ", victim+1), func(t *testing.T) {
			play(t, admin.Init{Nodes: 3, Partitions: 4, Copies: 3, MinCopies: 2}, func(c *cluster) {
				c.addGateway("g")
				c.expect(c.pass(time.Second))
				k := c.callAddr(c.relays[0].addr).send("DEL a b c").expect(":0")
				var frozen *server
				starved := true
				for _, s := range c.inService() {
					defer s.ail("starved")()
					c.stutter(s, func() bool { return starved && s != frozen })
				}
				c.expect(c.pass(5 * time.Second))
				frozen = c.inService()[victim]
				frozen.Process().Pause()
				began := c.world.Now()
				k.send("INCR a", "INCR b", "INCR c").expect(":1", ":1", ":1")
				t.Log("answered after ", c.world.Now()-began)
				starved = false
				c.expect(c.pass(200 * ms))
				for _, s := range c.inService() {
					s.Process().Resume()
				}
				c.expect(c.settle())
				c.flush(c.actives())
			})
		})
	}
}
