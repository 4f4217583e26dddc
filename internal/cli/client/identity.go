package client

import (
	"context"
	"errors"
	"sync"
	"time"

	public "example.com/baton/client"
	"example.com/baton/internal/cluster/admin"
)

// IdentityPatience is how long a command that changes or copies something should wait for a silent address.
const IdentityPatience = 2 * time.Second

// OneCluster asks every address which cluster it is in, and fails if they differ. The client that it returns leaves
// out those that did not say, since they could be anyone's, and talks to no other cluster later.
// After the first answer it waits for the rest at most for patience.
func (c *Client) OneCluster(ctx context.Context, patience time.Duration) (*Client, error) {
	addrs := c.options.Addrs
	if len(addrs) < 2 {
		return &Client{options: c.options, own: newOwnCluster(nil, public.Identity{})}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first sync.Once
	var asking sync.WaitGroup
	clusters := make([]string, len(addrs))
	for i, addr := range addrs {
		asking.Go(func() {
			if node, err := c.At(addr).Node(ctx); err == nil && node.Cluster != "" {
				clusters[i] = node.Cluster
				first.Do(func() { time.AfterFunc(patience, cancel) })
			}
		})
	}
	asking.Wait()
	members, known, id := public.MixedSeedsError{}, c.options, public.Identity{}
	for i, cluster := range clusters {
		if cluster != "" {
			members[cluster] = append(members[cluster], addrs[i])
			known.Addrs, id.Cluster = members[cluster], cluster
		}
	}
	if len(members) > 1 {
		return nil, members
	}
	return &Client{options: known, own: newOwnCluster(nil, id)}, nil // with no answer at all, the request itself will say why
}

// ownCluster is the cluster that a client keeps to. If it has no identity at first, it takes the first that it meets.
type ownCluster struct {
	mu  sync.Mutex
	pin *public.Pin
}

func newOwnCluster(seeds []string, id public.Identity) *ownCluster {
	own := &ownCluster{pin: public.NewPin(seeds...)}
	own.pin.Choose(id)
	return own
}

// admit accepts nil. It lets a node pass that is in no cluster, or does not say, since that can tell why it is of no use.
func (o *ownCluster) admit(ctx context.Context, conn *public.Conn, addr string) error {
	if o == nil {
		return nil
	}
	id, err := conn.Identify(ctx)
	if public.Code(err) != "" {
		return nil
	} else if err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	// An operator's tool is for the cluster at its addresses, whether or not that is the primary.
	return o.pin.Admit(addr, public.Identity{Cluster: id.Cluster, History: id.History}, time.Now())
}

// Confirm fails unless the connection is to a node of the cluster.
func (c *Conn) Confirm(ctx context.Context, cluster string) error {
	var node admin.Node
	if err := c.Do(ctx, admin.Request{Op: admin.OpNode}, &node); err != nil {
		return transient(c.addr, err)
	}
	if node.Cluster != cluster {
		return transient(c.addr, errors.New("a node that is not of this cluster has the address now"))
	}
	return nil
}

// DoAt sends a request to one node of a status, if its address still leads to that cluster.
func (c *Client) DoAt(ctx context.Context, n admin.Node, req admin.Request, result any) error {
	conn, err := c.Dial(ctx, n.Addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.Confirm(ctx, n.Cluster); err != nil {
		return err
	}
	return conn.Do(ctx, req, result)
}
