package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/admin"
)

// A Tracker is for a command that runs for so long that all the cluster's nodes may be replaced meanwhile.
type Tracker struct{ current atomic.Pointer[Client] }

// Track widens c by a status, and again whenever the nodes that are up change, until ctx ends.
func (c *Client) Track(ctx context.Context, status *admin.Status) *Tracker {
	const leastPause, pausePerNode = time.Second, 10 * time.Millisecond // a status asks every node
	t := new(Tracker)
	t.current.Store(c.Widened(status))
	go func() {
		for Pause(ctx, max(leastPause, time.Duration(len(status.Nodes))*pausePerNode)) == nil {
			if now, err := t.Status(ctx); err == nil && now.Controller != "" && !slices.Equal(addrsUp(now), addrsUp(status)) {
				status = now
				t.current.Store(c.Widened(status))
			}
		}
	}()
	return t
}

func addrsUp(status *admin.Status) (addrs []string) {
	for _, n := range status.Nodes {
		if n.Up {
			addrs = append(addrs, n.Addr)
		}
	}
	return addrs
}

// Addrs is Client.Addrs.
func (t *Tracker) Addrs() []string { return t.current.Load().Addrs() }

// Status is Client.Status.
func (t *Tracker) Status(ctx context.Context) (*admin.Status, error) {
	return t.current.Load().Status(ctx)
}

// StatusOfAllDatabases is Client.StatusOfAllDatabases.
func (t *Tracker) StatusOfAllDatabases(ctx context.Context) (*admin.Status, error) {
	return t.current.Load().StatusOfAllDatabases(ctx)
}
