package simulation

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
)

func TestTheLimitOnAgeHoldsHoweverFarAPartitionsTimeHasDrifted(t *testing.T) {
	for name, rates := range map[string][2]float64{"behind": {0.976, 1.024}, "ahead": {1.024, 0.976}, "level": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			if err := failOverWithAge(rates[0], rates[1]); err != nil {
				t.Error(err)
			}
		})
	}
}

const testedAge = 10 * time.Second

// failOverWithAge kills an active that has drifted, and lets a write grow old.
func failOverWithAge(active, others float64) error {
	return driftWithAge(active, others, func(c *cluster) {
		old := c.active()
		old.end(false)
		c.awaitSuccessor(old)
		c.heal()
		c.expect(c.settle())
		c.askActive("+OK", "SET hold ann")
	})
}

// driftWithAge runs the first active's clock and the others' at their rates, and then a plot, and lets its writes grow old.
func driftWithAge(active, others float64, plot func(*cluster)) error {
	r := newRun(1, nil)
	shape := shape{Init: admin.Init{Nodes: 3, Partitions: 4, Copies: 3, MinCopies: 2}, node: newShape(r).node, zones: 1}
	shape.node.HistoryAge, shape.node.HistoryBudget = testedAge, 1<<30
	return runCluster(r, shape, func(c *cluster) error {
		c.held = true
		c.expect(c.settle())
		c.setRates(others)
		c.active().SetClockRate(active)
		c.expect(c.pass(2 * time.Minute))
		c.setRates(1)
		plot(c)
		return c.pass(testedAge)
	})
}

// The first partition's active drifts, and keeps the role. So its records share segments with those of partitions that are
// seconds apart from it, on nodes whose clocks are as far from theirs.
func TestPartitionsWhoseTimesDifferShareSegmentsUnderALimitOnAge(t *testing.T) {
	for _, rates := range [][2]float64{{0.976, 1.024}, {1.024, 0.976}} {
		err := driftWithAge(rates[0], rates[1], func(c *cluster) {
			for i := range 4 * int(testedAge/time.Second) {
				key := fmt.Sprint("seat", i)
				c.pipeline(c.activeFor(key), "SET "+key+" <sim.ann\r\n").expect("+OK")
				c.expect(c.pass(time.Second / 2))
				if i == 20 { // the replicas must tell the time from their files
					kill(c, c.others(c.active())[0])
					c.heal()
					c.expect(c.settle())
				}
			}
		})
		if err != nil {
			t.Errorf("at rates of %v: %v", rates, err)
		}
	}
}
