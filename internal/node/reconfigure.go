package node

import "time"

// Limits is the fields of Config that can change while a node runs.
type Limits struct {
	MemoryLimit    int64
	MaxConnections int
	IdleTimeout    time.Duration
}

// Limits returns c's.
func (c *Config) Limits() Limits { return Limits{c.MemoryLimit, c.MaxConnections, c.IdleTimeout} }

func (n *Node) limits() Limits {
	if l := n.reloaded.Load(); l != nil {
		return *l
	}
	return n.cfg.Limits()
}

// Reconfigure sets new limits. Call it also when Config.Users has a new answer, to close the connections of users who lost a right.
func (n *Node) Reconfigure(l Limits) {
	n.reloaded.Store(&l)
	n.server.Reconfigure(l.MaxConnections, l.IdleTimeout)
	n.server.CheckPeers()
}

// MemoryLimit is the limit as it stands.
func (n *Node) MemoryLimit() int64 { return n.limits().MemoryLimit }
