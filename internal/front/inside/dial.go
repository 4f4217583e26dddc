package inside

import (
	"errors"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/platform/host"
)

// peerDialler is a host that reaches a node's client address through its peer port, where no password is needed.
type peerDialler struct {
	host.Host
	node exec.Node
	dial func(*partmap.Node) (host.Conn, error)
}

func (d peerDialler) Dial(addr string, _ time.Duration) (host.Conn, error) {
	if m := d.node.Map(); m != nil {
		for _, n := range m.Nodes {
			if n.Addr == addr && !n.Down {
				return d.dial(n)
			}
		}
	}
	return nil, errors.New("no live node has this address")
}
