package importer

import (
	"context"
	"fmt"
	"time"

	"example.com/baton/internal/cli/redisio"
)

// now is the time by which the cluster expires keys.
func (t *target) now() time.Time { return t.clock.Load().Now() }

func (t *target) readClock(ctx context.Context) error {
	c, err := t.dial(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	clock, err := c.Clock()
	if err == nil {
		t.clock.Store(&clock)
	}
	return err
}

// checkClocks fails if the keys of some primary would expire long before their time. It reads the cluster's clock anew
// before it says so, since both may have been set. Otherwise that takes afresh, as the reading may wait out an outage.
func (t *target) checkClocks(ctx context.Context, primaries redisio.Primaries, afresh bool) error {
	if !afresh && t.compareClocks(primaries) == nil {
		return nil
	}
	if err := t.readClock(ctx); err != nil {
		return fmt.Errorf("read the cluster's clock: %w", err)
	}
	return t.compareClocks(primaries)
}

func (t *target) compareClocks(primaries redisio.Primaries) error {
	for _, p := range primaries {
		if behind := t.clock.Load().LeadOver(p.Clock); behind > redisio.MaxClockLead {
			return fmt.Errorf("the clock of %s is %s behind the cluster's, where keys would expire that much early: set the clocks right",
				p.Addr, behind.Round(time.Second))
		}
	}
	return nil
}
