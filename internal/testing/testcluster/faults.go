package testcluster

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/baton/internal/cli/client"
)

// Cut holds back all that any node of from sends to any node of to, and with both the other way too,
// until heal is called. What was held then arrives. Clients still reach every node.
func (c *Cluster) Cut(from, to []*Node, both bool) (heal func(), err error) {
	return c.cut(from, to, both, false)
}

// Sever is Cut, but healing breaks the connections and loses what they held, as after a long cut.
func (c *Cluster) Sever(from, to []*Node, both bool) (heal func(), err error) {
	return c.cut(from, to, both, true)
}

// Isolate cuts a node off from all the others, both ways.
func (c *Cluster) Isolate(n *Node) (heal func(), err error) {
	return c.Cut([]*Node{n}, c.Except(n), true)
}

func (c *Cluster) cut(from, to []*Node, both, reset bool) (heal func(), err error) {
	if !c.options.Wired {
		return nil, errors.New("only a Wired cluster can be cut")
	}
	var links []link
	for _, a := range from {
		for _, b := range to {
			if links = append(links, link{a.Index, b.Index}); both {
				links = append(links, link{b.Index, a.Index})
			}
		}
	}
	return c.network.cut(links, reset)
}

// Silence stops, for good, each connection of a Wired cluster on which a node sends another some data that dooms picks.
// Other connections go on. It calls dooms for one piece of data at a time, until heal is called.
func (c *Cluster) Silence(dooms func(from, to int, data []byte) bool) (heal func()) {
	n := c.network
	n.quietly(func() { n.dooms = func(way link, data []byte) bool { return dooms(way.from, way.to, data) } })
	return func() { n.quietly(func() { n.dooms = nil }) }
}

// Except returns the nodes other than these.
func (c *Cluster) Except(some ...*Node) []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return slices.Contains(some, n) })
}

// Stutter freezes the node and lets it run, in turn, until stop is called. It leaves the node running.
func (n *Node) Stutter(frozen, running time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			n.Freeze()
			_ = client.Pause(ctx, frozen)
			n.Thaw()
			_ = client.Pause(ctx, running)
		}
	}()
	return func() { cancel(); <-done }
}
