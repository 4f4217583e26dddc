package simulation

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// driftApart lets partition 0's active run at one rate and the other nodes at another, until they are seconds apart.
func driftApart(r *run, active, others float64, plot func(*cluster)) error {
	shape := shape{Init: admin.Init{Nodes: 3, Partitions: 4, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
	return runCluster(r, shape, func(c *cluster) error {
		c.held = true
		c.expect(c.settle())
		c.setRates(others)
		c.serverOf(c.latest.Entries[0].Active.Node).SetClockRate(active)
		c.expect(c.pass(time.Minute))
		c.setRates(1) // so that a lifetime can be measured
		plot(c)
		c.heal()
		return c.settle()
	})
}

func (c *cluster) setRates(rate float64) {
	for _, s := range c.servers {
		s.SetClockRate(rate)
	}
}

// lifeLostIn returns how much of a key's life an event on partition 0 takes, beyond the time that passes.
func (c *cluster) lifeLostIn(event func()) time.Duration {
	left := func() time.Duration {
		for tries := 1; ; tries++ { // since the time that a reply is on its way would count as life
			asked := c.world.Now()
			n, _ := strconv.Atoi(strings.TrimPrefix(c.askActive(":", "PTTL hold"), ":"))
			if c.world.Now()-asked < 2*ms || tries == 5 {
				return time.Duration(n)*ms + c.world.Now()
			}
		}
	}
	c.askActive("+OK", "SET hold ann EX 600")
	c.expect(c.pass(time.Second)) // in which a time that went back to the last record's would show
	before := left()
	event()
	return before - left()
}

func TestARoleChangeKeepsLifetimesHoweverFarClocksHaveDrifted(t *testing.T) {
	for _, rates := range [][2]float64{{0.976, 1.024}, {1.024, 0.976}} {
		underSeeds(t, fmt.Sprint(rates), 2, func(t *testing.T, r *run) {
			err := driftApart(r, rates[0], rates[1], func(c *cluster) {
				active := func() *server { return c.serverOf(c.latest.Entries[0].Active.Node) }
				first := active()
				handOver := func(to *server) {
					c.operate(admin.Request{Op: admin.OpMove, Node: to.Name()})
					c.expect(c.await("the handover", roleLimit, func() bool { return active() == to }))
				}
				for i, change := range []func(){
					func() { handOver(c.others(first)[0]) },
					func() { handOver(c.others(first)[1]) },
					func() { handOver(first) },
					func() { kill(c, first); c.awaitSuccessor(first) },
				} {
					if lost := c.lifeLostIn(func() { change(); c.expect(c.pass(200 * ms)) }); lost.Abs() > 50*ms {
						c.violate("change %d of the active took %v off a key's life", i, lost)
					}
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
