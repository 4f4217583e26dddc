package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/testing/known"
	"example.com/baton/internal/testing/simhost"
)

// lengthens reports whether an event adds more to a key's life than a change of active may. It must take nothing off,
// and add no more than its limit.
func (c *cluster) lengthens(t *testing.T, most time.Duration, event func()) {
	gained := -c.lifeLostIn(event)
	if gained < 0 || gained > most+250*ms {
		c.violate("%v was added to a key's life, and at most %v may be", gained, most)
	}
	known.Issue(t, gained > 250*ms, "%v was added to a key's life", gained)
}

func (c *cluster) stopClocksFor(pause time.Duration, servers ...*server) {
	for _, s := range servers {
		s.Process().PauseWithClock()
	}
	c.expect(c.pass(pause))
	for _, s := range servers {
		s.Process().Resume()
	}
	c.expect(c.pass(100 * ms))
}

func TestKnownIssueAPauseThatStopsEveryClockLengthensLives(t *testing.T) {
	onThree(t, newRun(1, nil), func(c *cluster) {
		c.lengthens(t, 5*time.Second, func() { c.stopClocksFor(5*time.Second, c.inService()...) })
	})
}

func TestAPauseThatCausesAFailoverLengthensNoLife(t *testing.T) {
	underSeeds(t, "5 s", 3, func(t *testing.T, r *run) {
		onThree(t, r, func(c *cluster) {
			c.keepsLife(func() {
				c.stopClocksFor(5*time.Second, c.active())
				c.expect(c.settle())
			})
		})
	})
}

func TestKnownIssueDriftThatNoNodeHasSeenIsLostAtARestart(t *testing.T) {
	err := driftAlone(newRun(1, nil), 1, 1, func(c *cluster, s *server) {
		links := func(change func(a, b *simhost.Machine)) {
			for _, other := range c.others(s) {
				change(s.Machine, other.Machine)
			}
		}
		links(c.world.Cut)
		s.SetClockRate(1.048)
		c.expect(c.pass(7 * time.Second)) // its permit lasts for ten
		s.SetClockRate(1)
		c.lengthens(t, 7*time.Second*48/1000, func() {
			s.end(true)
			c.expect(c.pass(5 * time.Second))
			links(c.world.Heal)
			c.heal()
			c.expect(c.settle())
		})
	})
	if err != nil {
		t.Error(err)
	}
}

func TestKnownIssueClocksSetForwardWhileAllMachinesAreOffShortenLives(t *testing.T) {
	onThree(t, newRun(1, nil), func(c *cluster) {
		lost := c.lifeLostIn(func() { c.restartWithClocks(time.Minute) })
		if lost > time.Minute {
			c.violate("clocks that were set by a minute took %v off a key's life", lost)
		}
		known.Issue(t, lost > 250*ms, "%v was taken off a key's life", lost)
	})
}

func TestARestartSoonAfterAPauseThatStoppedTheClockShortensNoLife(t *testing.T) {
	underSeeds(t, "one copy", 8, func(t *testing.T, r *run) {
		err := driftAlone(r, 1, 1, func(c *cluster, s *server) {
			const pause = 700 * ms // which a key gains, since no other copy can take over
			lost := pause + c.lifeLostIn(func() {
				c.stopClocksFor(pause, s)
				s.end(true)
				c.heal()
				c.expect(c.settle())
			})
			if lost > 20*ms {
				c.violate("a key's life is %v shorter", lost)
			}
		})
		if err != nil {
			t.Error(err)
		}
	})
}
