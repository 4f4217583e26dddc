package upgrade

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/testing/testcluster"
)

// Start starts all nodes at once, and returns when each answers.
func Start(ctx context.Context, c *testcluster.Cluster) error {
	return Each(c, func(n *testcluster.Node) error { return n.Restart(ctx) })
}

// Each does something to all nodes at once.
func Each(c *testcluster.Cluster, do func(*testcluster.Node) error) error {
	var group errgroup.Group
	for _, n := range c.Nodes() {
		group.Go(func() error { return do(n) })
	}
	return group.Wait()
}

// StartWithKills is Start, but kills each node after a random time, which grows slowly until the node is quick enough to answer.
// It returns how many kills there were, and how many starts found the upgrade of their block files begun and not finished.
func StartWithKills(ctx context.Context, c *testcluster.Cluster) (kills, resumed int64, _ error) {
	var killed, again atomic.Int64
	err := Each(c, func(n *testcluster.Node) error {
		for limit := 5 * time.Millisecond; ; limit += limit / 10 {
			brief, cancel := context.WithTimeout(ctx, limit/2+rand.N(limit/2))
			err := n.Restart(brief) // which sends SIGKILL when the time is up
			if cancel(); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
				log, logErr := n.Log()
				again.Add(int64(max(0, strings.Count(log, "upgrading the folder")-1)))
				return errors.Join(err, logErr)
			}
			killed.Add(1)
		}
	})
	return killed.Load(), again.Load(), err
}
