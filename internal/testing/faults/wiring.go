package faults

import (
	"errors"
	"fmt"

	"example.com/baton/internal/testing/testcluster"
)

// Wiring puts a proxy in front of each node of a cluster, so that links can be cut.
type Wiring struct {
	network *network
	proxies []*proxy // by node
	failed  error
}

// NewWiring returns wiring with no nodes yet.
func NewWiring() *Wiring { return &Wiring{network: newNetwork()} }

// Prepare is for testcluster.Options. It renames the node.
func (w *Wiring) Prepare(n *testcluster.Node) {
	n.Name = fmt.Sprintf("node-%03d", n.Index) // long enough that random bytes never look like it
	p, err := w.network.add(n.Name, n.PeerAddr)
	if err == nil {
		w.proxies = append(w.proxies, p)
		n.Flags = append(n.Flags, "--peer-listen", p.back, "--peer-advertise", p.front)
		err = p.open()
	}
	w.failed = errors.Join(w.failed, err)
}

// Cut holds back all that any node of from sends to any node of to, until heal is called.
func (w *Wiring) Cut(from, to []*testcluster.Node) (heal func(), err error) {
	var links []link
	for _, a := range from {
		for _, b := range to {
			links = append(links, link{a.Index, b.Index})
		}
	}
	return w.network.cut(links, false)
}

// Close ends the proxies, and reports any that could not be set up.
func (w *Wiring) Close() error {
	for _, p := range w.proxies {
		p.shut()
		p.backReserved.Close()
	}
	w.network.closeAll()
	return w.failed
}
