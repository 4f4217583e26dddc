package simulation

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// With one copy no two nodes share a partition, just as a drained controller shares none.
func TestAControllerThatSharesNoPartitionNoticesThatTheClocksArePutRight(t *testing.T) {
	for _, by := range []time.Duration{-time.Hour, time.Hour} {
		t.Run(fmt.Sprint(by), func(t *testing.T) {
			t.Parallel()
			r := newRun(1, nil)
			shape := shape{Init: admin.Init{Nodes: 4, Partitions: 1, Copies: 1, MinCopies: 1}, node: newShape(r).node, zones: 1}
			err := runCluster(r, shape, func(c *cluster) error {
				c.held = true
				c.restartWithClocks(by)
				other := slices.IndexFunc(c.servers, func(s *server) bool { return s != c.activeFor("seat") })
				c.operate(admin.Request{Op: admin.OpMove, Node: c.servers[other].Name()}) // a new map ends the watches of a start
				c.expect(c.pass(2 * time.Second))
				c.setClocks(-by)
				c.expect(c.pass(5 * time.Second))
				c.expectRightDeadlines()
				return c.settle()
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAFewWrongClocksBesideTheControllerSetNoSkew(t *testing.T) {
	for _, copies := range []int{1, 3} {
		t.Run(fmt.Sprint(copies), func(t *testing.T) {
			t.Parallel()
			r := newRun(1, nil)
			shape := shape{Init: admin.Init{Nodes: 9, Partitions: 4, Copies: copies, MinCopies: min(copies, 2)}, node: newShape(r).node, zones: 3}
			err := runCluster(r, shape, func(c *cluster) error {
				c.held = true
				c.expect(c.settle())
				for first := range c.servers { // some of these pairs are all that the controller hears
					for _, second := range c.servers[first+1:] {
						for _, by := range []time.Duration{time.Hour, -time.Hour} {
							c.servers[first].JumpWall(by)
							second.JumpWall(by)
							if c.expect(c.pass(time.Second)); c.latest.SkewMs != 0 {
								return fmt.Errorf("the clocks of %s and %s have made the skew %d ms", c.servers[first], second, c.latest.SkewMs)
							}
						}
					}
				}
				c.setClocks(time.Hour)
				if c.expect(c.pass(3 * time.Second)); c.latest.SkewMs == 0 {
					c.violate("all clocks have been set, and there is no skew")
				}
				return c.settle()
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAControllerWhoseOwnPeersAreDownNoticesThatTheClocksAreSet(t *testing.T) {
	t.Parallel()
	r := newRun(1, nil)
	shape := shape{Init: admin.Init{Nodes: 9, Partitions: 1, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 3}
	shape.node.RebuildAfter = time.Hour
	err := runCluster(r, shape, func(c *cluster) error {
		c.held = true
		c.expect(c.settle())
		set := c.latest.Entries[0].Set
		own := slices.IndexFunc(set, func(m partmap.Member) bool { return c.serverOf(m.Node) == c.controller() })
		if own < 0 {
			return errors.New("the controller has no copy")
		}
		kill(c, c.serverOf(set[(own+1)%len(set)].Node))
		c.expect(c.pass(2 * time.Second))
		c.setClocks(-time.Hour)
		if c.expect(c.pass(3 * time.Second)); c.latest.SkewMs == 0 {
			c.violate("all clocks have been set, and there is no skew")
		}
		c.heal()
		return c.settle()
	})
	if err != nil {
		t.Error(err)
	}
}

func TestThreeWrongClocksOfNineEndNoHoldAtAPowerCut(t *testing.T) {
	underSeeds(t, "a day ahead", 12, func(t *testing.T, r *run) {
		shape := shape{Init: admin.Init{Nodes: 9, Partitions: 1, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 3}
		err := runCluster(r, shape, func(c *cluster) error {
			c.held = true
			c.expect(c.settle())
			given, set := c.world.Now(), c.latest.Entries[0].Set
			c.askActive("+OK", "SET hold ann EX 60")
			c.expect(c.pass(time.Second))
			c.stopAllFor(5*time.Second, func() {
				for _, m := range set {
					c.serverOf(m.Node).JumpWall(24 * time.Hour)
				}
			})
			c.expectLife(c.call(c.active()), "hold", given, time.Minute)
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	})
}
