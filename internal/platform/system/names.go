package system

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/baton/internal/platform/host"
)

const (
	lookupTimeout = 15 * time.Second // three tries of a resolver on default settings
	// freshPatience is how long a dial waits for a lookup when an earlier one has given addresses.
	freshPatience = 20 * time.Millisecond
)

// names looks peers' names up. A peer that is dialled again is taken for failed within a fraction of a second,
// so only the first dial waits for a slow name server. Later ones use the last answer, and refresh it for the next.
type names struct {
	mu    sync.Mutex
	known map[string]*name
}

type name struct {
	addrs   []netip.Addr
	err     error         // of the last lookup
	looking chan struct{} // closed when the lookup under way ends; nil if there is none
	turn    int
}

// resolve returns a name's addresses, with another first each time, so that one name can stand for many nodes.
func (ns *names) resolve(hostname string) ([]netip.Addr, error) {
	if ip, err := netip.ParseAddr(hostname); err == nil {
		return []netip.Addr{ip}, nil
	}
	n, looking, patience := ns.refresh(hostname)
	select {
	case <-looking:
	case <-patience:
	}
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if len(n.addrs) == 0 {
		return nil, fmt.Errorf("%w: %w", host.ErrLookup, n.err)
	}
	first := n.turn % len(n.addrs)
	n.turn++
	return slices.Concat(n.addrs[first:], n.addrs[:first]), nil
}

// refresh starts a lookup, unless one is under way. Patience is nil while there is no earlier answer.
func (ns *names) refresh(hostname string) (n *name, looking <-chan struct{}, patience <-chan time.Time) {
	ns.mu.Lock()
	defer ns.mu.Unlock()
	if ns.known == nil {
		ns.known = map[string]*name{}
	}
	if n = ns.known[hostname]; n == nil {
		n = &name{}
		ns.known[hostname] = n
	}
	if n.looking == nil {
		n.looking = make(chan struct{})
		go ns.lookUp(hostname, n)
	}
	if len(n.addrs) > 0 {
		patience = time.After(freshPatience)
	}
	return n, n.looking, patience
}

func (ns *names) lookUp(hostname string, n *name) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addrs, err := net.DefaultResolver.LookupNetIP(ctx, "ip", hostname)
	slices.SortFunc(addrs, netip.Addr.Compare) // a server may shuffle them, which would upset the turns
	ns.mu.Lock()
	defer ns.mu.Unlock()
	// A name server that is out of order says nothing against its last answer.
	if dns, ok := errors.AsType[*net.DNSError](err); err == nil || ok && dns.IsNotFound {
		n.addrs = addrs
	}
	close(n.looking)
	n.err, n.looking = err, nil
}
