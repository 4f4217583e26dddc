package serve

import (
	"example.com/baton/internal/cli/web"
	"example.com/baton/internal/node"
	"example.com/baton/internal/platform/host"
)

// runningNode is what this package needs of a node.Node.
type runningNode interface {
	web.Node
	Failed() <-chan error
	Reconfigure(node.Limits)
	Stop()
}

type startFunc func(h host.Host, cfg node.Config, clients, peers host.Listener) (runningNode, error)

func startNode(h host.Host, cfg node.Config, clients, peers host.Listener) (runningNode, error) {
	return node.Start(h, cfg, clients, peers)
}
