package wayback

import (
	"context"
	"fmt"
	"time"

	"example.com/baton/internal/cli/redisio"
)

// checkClocks fails if some primary would expire keys long before their time.
func (f *follower) checkClocks(ctx context.Context) error {
	for _, c := range f.conns {
		clock, _ := c.Clock() // not every user may ask
		if c.Err() != nil {
			return c.Err()
		}
		if clock.LeadOver(f.cluster.clock) > redisio.MaxClockLead { // both may have been set since the cluster's was read
			if err := f.cluster.readClock(ctx); err != nil {
				return err
			}
		}
		if ahead := clock.LeadOver(f.cluster.clock); ahead > redisio.MaxClockLead {
			return fmt.Errorf("the clock of %s is %s ahead of the cluster's, so keys expire that much early there: set the clocks right",
				c.Addr, ahead.Round(time.Second))
		}
	}
	return nil
}

// readClock asks the first node that answers, since each has the cluster's clock.
func (r *clusterReader) readClock(ctx context.Context) (err error) {
	for _, addr := range r.nodes.Addrs() {
		var c *redisio.Conn
		var clock redisio.Clock
		if c, err = r.dial(ctx, addr); err == nil {
			clock, err = c.Clock()
		}
		if c.Close(); err == nil {
			r.clock = clock
			return nil
		}
	}
	return fmt.Errorf("read the cluster's clock: %w", err)
}
