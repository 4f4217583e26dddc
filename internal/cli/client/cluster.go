package client

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// Defaults and limits of a new cluster.
const (
	DefaultPartitions = 1024
	MaxNodes          = 1000
	defaultMinCopies  = 2
)

const (
	pollEvery     = 100 * time.Millisecond
	startPatience = 5 * time.Second
	rejoinEvery   = 2 * time.Second
)

// CompleteInit checks a new cluster's description, and chooses its copies if they are zero.
func CompleteInit(init admin.Init) (admin.Init, error) {
	if init.Copies == 0 {
		init.Copies, init.Grow = min(partmap.SafeCopies, init.Nodes), true
	}
	if init.MinCopies == 0 {
		init.MinCopies = min(defaultMinCopies, init.Copies)
	}
	switch least := min(defaultMinCopies, init.Copies); {
	case init.Nodes < 1 || init.Nodes > MaxNodes:
		return init, fmt.Errorf("--nodes must be from 1 to %d, not %d", MaxNodes, init.Nodes)
	case bits.OnesCount(uint(init.Partitions)) != 1 || uint(init.Partitions) > partmap.Slots:
		return init, fmt.Errorf("--partitions must be a power of two up to %d, not %d", partmap.Slots, init.Partitions)
	case init.Copies < 1 || init.Copies > init.Nodes:
		return init, fmt.Errorf("--copies must be from 1 to the number of nodes, %d, not %d", init.Nodes, init.Copies)
	case init.MinCopies < least || init.MinCopies > init.Copies:
		return init, fmt.Errorf("with %d copies --min-copies must be from %d to %d, not %d", init.Copies, least, init.Copies, init.MinCopies)
	}
	return init, nil
}

// AwaitNode is Node, for a node that may have been started a moment ago and not be listening yet, or still be loading.
func (c *Client) AwaitNode(ctx context.Context) (admin.Node, error) {
	for until := time.Now().Add(startPatience); ; {
		node, err := c.Node(ctx)
		if !errors.Is(err, ErrTryAgain) && (!errors.Is(err, ErrUnreachable) || time.Now().After(until)) {
			return node, err
		}
		if err := Pause(ctx, pollEvery); err != nil {
			return node, err
		}
	}
}

// Create makes a cluster on the first address and has the others join it. If the
// first node is in a cluster already, as after an interrupted Create, it only
// does the joining and returns false.
func (c *Client) Create(ctx context.Context, init admin.Init) (created bool, err error) {
	addrs := c.options.Addrs
	nodes := make([]admin.Node, len(addrs))
	if err := c.each(func(i int, node *Client) (err error) {
		nodes[i], err = node.AwaitNode(ctx)
		return err
	}); err != nil {
		return false, err
	}
	first, named := nodes[0], map[string]string{}
	for i, node := range nodes {
		if node.Cluster != "" && node.Cluster != first.Cluster {
			return false, fmt.Errorf("%s already belongs to cluster %s, and %s does not", addrs[i], node.Cluster, addrs[0])
		}
		if other, ok := named[node.Name]; ok {
			return false, fmt.Errorf("%s and %s are both named %q", other, addrs[i], node.Name)
		}
		named[node.Name] = addrs[i]
	}
	if created = first.Cluster == ""; created {
		if err := c.At(addrs[0]).Do(ctx, admin.Request{Op: admin.OpInit, Init: &init}, nil); err != nil {
			return false, err
		}
	}
	return created, c.each(func(i int, node *Client) error {
		if i == 0 || nodes[i].Cluster != "" {
			return nil
		}
		err := node.Do(ctx, admin.Request{Op: admin.OpJoin, Seeds: []string{first.PeerAddr}}, nil)
		if err == nil {
			return nil
		}
		// A node started with --join may have been quicker.
		if now, _ := node.Node(ctx); now.Cluster != "" {
			return nil
		}
		return fmt.Errorf("%s: %w", addrs[i], err)
	})
}

// Rejoiner returns a function to call with each status while waiting after Create. A node that restarts
// with an empty disk, or before it knows that it has joined, forgets that it was told to. So this tells it again.
func (c *Client) Rejoiner(ctx context.Context) func(*admin.Status) {
	toldAt := time.Now()
	return func(status *admin.Status) {
		if status == nil || Count(status).Up >= len(c.options.Addrs) || time.Since(toldAt) < rejoinEvery {
			return
		}
		seed := slices.IndexFunc(status.Nodes, func(n admin.Node) bool { return n.Up })
		if seed < 0 {
			return
		}
		_ = c.each(func(_ int, node *Client) error { // the wait says what is still missing
			if now, err := node.Node(ctx); err != nil || now.Cluster != "" {
				return err
			}
			return node.Do(ctx, admin.Request{Op: admin.OpJoin, Seeds: []string{status.Nodes[seed].PeerAddr}}, nil)
		})
		toldAt = time.Now()
	}
}

// each calls f with a client for each address, several at a time.
func (c *Client) each(f func(i int, node *Client) error) error {
	var group errgroup.Group
	group.SetLimit(64)
	for i, addr := range c.options.Addrs {
		group.Go(func() error { return f(i, c.At(addr)) })
	}
	return group.Wait()
}

// Watch polls the status until done returns true or ctx ends. If no node gave a
// status, done is called with nil and the reason.
func (c *Client) Watch(ctx context.Context, done func(*admin.Status, error) bool) error {
	for {
		began := time.Now()
		status, err := c.Status(ctx)
		took := time.Since(began)
		if ctx.Err() == nil && done(status, err) {
			return nil
		}
		// A large cluster's status is costly, so leave the node idle for as long as it worked.
		if err := Pause(ctx, min(time.Second, max(pollEvery, took))); err != nil {
			return err
		}
	}
}

// Persist is Do, repeated while the cluster has no controller. It calls waiting before each pause.
func (c *Client) Persist(ctx context.Context, req admin.Request, result any, waiting func()) error {
	for {
		if err := c.Do(ctx, req, result); !errors.Is(err, ErrTryAgain) {
			return err
		}
		waiting()
		if err := Pause(ctx, pollEvery); err != nil {
			return err
		}
	}
}

// Pause waits for d, or until ctx ends.
func Pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Whole reports whether a cluster is complete and has at least this many nodes up.
func Whole(status *admin.Status, nodes int) bool {
	return status != nil && status.Complete && Count(status).Up >= nodes
}

// Tally sums up a status.
type Tally struct {
	Nodes, Up  int
	Partitions int
	Serving    int
	Complete   int // serving, with all their copies
	Settled    int
}

// Count sums up a status.
func Count(status *admin.Status) Tally {
	t := Tally{Nodes: len(status.Nodes), Partitions: len(status.Partitions) + len(status.Databases)}
	count := func(n *int, holds bool) {
		if holds {
			*n++
		}
	}
	for _, n := range status.Nodes {
		count(&t.Up, n.Up)
	}
	for _, p := range status.AllPartitions() {
		count(&t.Serving, p.Serving)
		count(&t.Complete, p.Serving && 1+len(p.Replicas) >= status.Copies)
		count(&t.Settled, p.Settled)
	}
	return t
}

// Describe says in a line how far a cluster is from healthy, or why that is not known.
func Describe(status *admin.Status, err error) string {
	if status == nil {
		return err.Error()
	}
	t := Count(status)
	line := fmt.Sprintf("%d of %d nodes up, %d of %d partitions serving, %d with all copies", t.Up, t.Nodes, t.Serving, t.Partitions, t.Complete)
	if len(status.Problems) > 0 {
		return line + "; " + status.Problems[0]
	}
	for _, p := range status.AllPartitions() {
		if p.Problem != "" {
			return fmt.Sprintf("%s; partition %d: %s", line, p.ID, p.Problem)
		}
	}
	return line
}
