package simulation

import (
	"fmt"
	"testing"
	"time"

	"example.com/baton/internal/front/gateway"
)

// A calm's cuts are seldom near their limit.
func TestAGatewayHidesTheLongestCutsThatItMust(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := newRun(seed, nil)
			shape := newShape(r).withLevel(seed).withReads(seed).withGateways(r)
			shape.gateway.Timeout = gateway.DefaultTimeout
			longest := cuts
			longest.least = cuts.lasts - 100*ms
			err := runCluster(r, shape, func(c *cluster) error {
				c.startLoad()
				c.expect(c.settle())
				c.expect(c.pass(time.Second))
				c.world.BacksOff = true
				defer c.record.Calm()()
				for range 3 {
					c.expect(c.strikeInCalm(longest))
				}
				return nil
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
