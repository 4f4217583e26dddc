package simulation

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/storage/clockfile"
)

// keepsLife requires that an event takes nothing off a key's life, and adds no more than a change of active may.
func (c *cluster) keepsLife(event func()) {
	const measuring = 20 * ms
	began := c.world.Now()
	lost := c.lifeLostIn(event)
	if slewed := (c.world.Now() - began) * 15 / 1000; lost > slewed+measuring || lost < -250*ms {
		c.violate("%v was taken off a key's life", lost)
	}
}

func (c *cluster) stopAllFor(stop time.Duration, meanwhile func()) {
	cutAllPower(c, nil)
	meanwhile()
	c.expect(c.pass(stop))
	c.heal()
	c.expect(c.settle())
}

func onALoneNode(t *testing.T, r *run, plot func(*cluster)) {
	shape := shape{Init: admin.Init{Nodes: 1, Partitions: 1, Copies: 1, MinCopies: 1}, node: newShape(r).node, zones: 1}
	err := runCluster(r, shape, func(c *cluster) error {
		c.held = true
		c.expect(c.settle())
		plot(c)
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

func TestARestartOfAllKeepsLifetimesHoweverFarClocksHaveDrifted(t *testing.T) {
	for _, rates := range [][2]float64{{0.976, 1.024}, {1.024, 0.976}} {
		underSeeds(t, fmt.Sprint(rates), 3, func(t *testing.T, r *run) {
			err := driftApart(r, rates[0], rates[1], func(c *cluster) {
				for range 2 {
					c.keepsLife(func() { c.restartWithClocks(0) })
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func TestRestartsOfAllDoNotAddUpInALifetime(t *testing.T) {
	underSeeds(t, "one clock", 3, func(t *testing.T, r *run) {
		onThree(t, r, func(c *cluster) {
			c.setRates(1)
			c.expect(c.pass(time.Minute)) // for the clocks to get in step
			c.keepsLife(func() {
				for range 40 {
					c.crash("fault: kill of all", false, c.inService()...)
					c.heal()
					c.expect(c.settle())
				}
			})
		})
	})
}

// The machines stay up, so their kernels have measured the stop. The second restart has only the wall clocks and the skew.
func TestClocksSetWhileOnlyTheProgramsAreStoppedChangeNoLife(t *testing.T) {
	for _, by := range []time.Duration{time.Minute, 900 * ms, -900 * ms, -time.Hour} {
		plot := func(c *cluster) {
			c.keepsLife(func() {
				c.crash("fault: kill of all", false, c.inService()...)
				c.setClocks(by)
				c.expect(c.pass(3 * time.Second))
				c.heal()
				c.expect(c.settle())
			})
			c.keepsLife(func() { c.restartWithClocks(0) })
		}
		underSeeds(t, fmt.Sprint("three nodes, ", by), 3, func(t *testing.T, r *run) { onThree(t, r, plot) })
		underSeeds(t, fmt.Sprint("one node, ", by), 3, func(t *testing.T, r *run) { onALoneNode(t, r, plot) })
	}
}

// The stop itself cannot count, since no clock has measured it.
func TestClocksSetBackDuringAStopLengthenLivesByNoMoreThanTheStop(t *testing.T) {
	underSeeds(t, "an hour", 3, func(t *testing.T, r *run) {
		onThree(t, r, func(c *cluster) {
			var stop time.Duration
			gained := -c.lifeLostIn(func() {
				c.expect(c.pass(30 * time.Second))
				began := c.world.Now()
				c.restartWithClocks(-time.Hour)
				stop = c.world.Now() - began
			})
			if gained > stop+250*ms || gained < 0 {
				c.violate("a stop of at most %v added %v to a key's life", stop, gained)
			}
		})
	})
}

// They are set by less than a step, so most of that is still to be slewed at the stop. Three nodes measure the stop by
// each other's stopwatches. One alone has only the time from which its steady clock starts again.
func TestClocksSetBackJustBeforeAStopLengthenNoLife(t *testing.T) {
	plot := func(c *cluster) {
		c.keepsLife(func() {
			c.setClocks(-900 * ms)
			c.expect(c.pass(10 * time.Second))
			c.stopAllFor(2*time.Second, func() {})
		})
	}
	underSeeds(t, "three nodes", 3, func(t *testing.T, r *run) { onThree(t, r, plot) })
	underSeeds(t, "one node", 3, func(t *testing.T, r *run) { onALoneNode(t, r, plot) })
}

func TestOneClockThatIsSetDuringAStopChangesNoLife(t *testing.T) {
	for _, by := range []time.Duration{time.Hour, -time.Hour} {
		underSeeds(t, by.String(), 1, func(t *testing.T, r *run) {
			onThree(t, r, func(c *cluster) {
				for _, s := range c.inService() {
					c.keepsLife(func() { c.stopAllFor(2*time.Second, func() { s.JumpWall(by) }) })
					s.JumpWall(-by)
				}
			})
		})
	}
}

func TestANodeWithDamagedClockFilesGoesByItsPeers(t *testing.T) {
	onThree(t, newRun(1, nil), func(c *cluster) {
		for _, s := range c.inService() {
			c.keepsLife(func() {
				cutAllPower(c, nil)
				for _, name := range clockfile.Names {
					s.Disk().Flip(name, 40)
				}
				c.heal()
				c.expect(c.settle())
			})
		}
	})
}

// With one copy a node hears no heartbeats, so its clock drifts freely and it starts again from strangers'.
func TestARestartAmongStrangersKeepsLifetimesHoweverFarClocksHaveDrifted(t *testing.T) {
	stops := map[string]func(c *cluster, s *server){
		"alone": func(_ *cluster, s *server) { s.end(true) },
		"all":   func(c *cluster, _ *server) { cutAllPower(c, nil) },
	}
	for _, rates := range [][2]float64{{0.976, 1.024}, {1.024, 0.976}} {
		for name, stop := range stops {
			for _, setBy := range []time.Duration{0, time.Hour, -time.Hour} {
				underSeeds(t, fmt.Sprint(rates, name, setBy), 1, func(t *testing.T, r *run) {
					err := driftAlone(r, rates[0], rates[1], func(c *cluster, s *server) {
						c.keepsLife(func() {
							stop(c, s)
							s.JumpWall(setBy)
							c.expect(c.pass(time.Second))
							c.heal()
							c.expect(c.settle())
						})
					})
					if err != nil {
						t.Error(err)
					}
				})
			}
		}
	}
}

// driftAlone runs a plot on the only copy of partition 0, once its node's clock and the others' have run at their rates.
func driftAlone(r *run, active, others float64, plot func(*cluster, *server)) error {
	shape := shape{Init: admin.Init{Nodes: 5, Partitions: 8, Copies: 1, MinCopies: 1}, node: newShape(r).node, zones: 1}
	return runCluster(r, shape, func(c *cluster) error {
		c.held = true
		c.expect(c.settle())
		s := c.active()
		c.setRates(others)
		s.SetClockRate(active)
		c.expect(c.pass(time.Minute))
		c.setRates(1)
		plot(c, s)
		c.heal()
		return c.settle()
	})
}
