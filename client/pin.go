package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// At the start, the seeds that are slow get seedPatience after the first has answered. That is
	// shortSeedPatience once most have.
	seedPatience, shortSeedPatience = time.Second, 200 * time.Millisecond
	// restorePatience is how long only a restore must answer before a client goes over to it.
	restorePatience = 5 * time.Second
)

// Identity tells clusters apart. It is zero for a node that does not say.
type Identity struct {
	Cluster string // a restore has a new one
	History string // a restore keeps it
	// These are zero unless the cluster has been a standby, or has been replaced by one.
	Pair  string // the first primary's id
	Reign int64  // the number of promotions since
	Idle  bool   // it is no primary
}

// IdentityOf reads it from a reply of CLUSTER IDENTITY, CLUSTER ACTIVES or CHANGES.INFO.
func IdentityOf(reply any) (id Identity) {
	f := FieldsOf(reply)
	if id.Cluster, _ = f.Value("cluster").(string); id.Cluster != "" {
		id.History, _ = f.Value("history").(string)
		id.Pair, _ = f.Value("pair").(string)
		id.Reign, _ = f.Value("reign").(int64)
		id.Idle = id.Pair != "" && f.Value("mode") != "primary"
	}
	return id
}

// Identify asks which cluster the node is in. The id and history hold for as long as the connection lasts.
func (c *Conn) Identify(ctx context.Context) (Identity, error) {
	reply, err := c.Call(ctx, "CLUSTER", "IDENTITY")
	return IdentityOf(reply), err
}

// ErrUndecided means that a [Pin] still waits for some seeds. Ask again shortly.
var ErrUndecided = errors.New("not all of the addresses have answered yet")

// WrongClusterError means that an address leads to another cluster than the client's.
type WrongClusterError struct {
	Addr      string
	Got, Want Identity
}

// Restore reports whether the other cluster has the same history.
func (e *WrongClusterError) Restore() bool {
	return e.Want.History != "" && e.Got.History == e.Want.History && !e.Got.Idle
}

func (e *WrongClusterError) Error() string {
	text := fmt.Sprintf("%s is a node of another cluster: %s, and not %s", e.Addr, e.Got.Cluster, e.Want.Cluster)
	if e.Restore() {
		text += ". It is a restored copy, which is followed only once it has replaced the original"
	}
	return text
}

// MixedSeedsError lists the addresses that a client was given, by the cluster that they lead to.
type MixedSeedsError map[string][]string

func (e MixedSeedsError) Error() string {
	var groups []string
	for _, cluster := range slices.Sorted(maps.Keys(e)) {
		groups = append(groups, fmt.Sprintf("cluster %s is at %s", cluster, strings.Join(e[cluster], ", ")))
	}
	return "the addresses are of different clusters, so give only those of one: " + strings.Join(groups, "; ")
}

// A Pin keeps a client with one cluster, although addresses pass from one cluster to another.
//
// The cluster is the one that the seeds agree on at the start. If they have disagreed, it must have most of them. From then on, a cluster with another history is refused.
// So is a restore of the same history, which may be a drill, until it has replaced the original: it has most of the seeds
// or most addresses of the last map, and no node of the original has answered for 5 s.
//
// Give Admit each new connection's identity before sending anything else on it. A Pin does no I/O, and is not safe for
// concurrent use.
type Pin struct {
	seeds, nodes []string
	peers        []string // see SetPeers
	own          Identity
	// others has what each address last led to, unless that was the own cluster. Zero means that it did not answer.
	others map[string]Identity
	// since and latest span the answers, of the seeds or of a restore, that have led to no decision.
	since, latest time.Time
	// mixed is the seeds' last disagreement. After one, silence does not show which of them was wrong.
	mixed MixedSeedsError
}

// NewPin returns a Pin that has yet to learn its cluster.
func NewPin(seeds ...string) *Pin {
	return &Pin{seeds: union(seeds), others: map[string]Identity{}}
}

func union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// Identity returns the cluster's, or zero until it is known.
func (p *Pin) Identity() Identity { return p.own }

// Choose names the cluster outright. Without a History, no restore is ever followed.
func (p *Pin) Choose(id Identity) {
	p.own, p.since = id, time.Time{}
	clear(p.others)
}

// SetNodes gives the addresses of the cluster's latest map, in place of the earlier ones.
func (p *Pin) SetNodes(addrs []string) {
	p.nodes = union(addrs)
	maps.DeleteFunc(p.others, func(addr string, _ Identity) bool { return !p.Knows(addr) })
}

// Addrs returns the seeds and the addresses of the latest map.
func (p *Pin) Addrs() []string { return union(p.seeds, p.nodes) }

// Knows reports whether Addrs has an address.
func (p *Pin) Knows(addr string) bool {
	_, seed := slices.BinarySearch(p.seeds, addr)
	_, node := slices.BinarySearch(p.nodes, addr)
	return seed || node
}

// Heard notes that a node of the cluster has answered. When Admit refuses a restore, ask the nodes that are
// connected but quiet for a sign of life, so that they do not pass for dead.
func (p *Pin) Heard() { p.since = time.Time{} }

// Missed notes that an address has failed to answer.
func (p *Pin) Missed(addr string) {
	if p.Knows(addr) || p.isPeer(addr) {
		p.others[addr] = Identity{}
	}
}

// Admit returns nil if the node at addr may be used. If that changes the Pin's Cluster, close the older connections and
// read the whole map. Its errors are ErrUndecided, ErrNotPrimary, a MixedSeedsError and a *WrongClusterError.
func (p *Pin) Admit(addr string, id Identity, now time.Time) error {
	if id.Cluster == p.own.Cluster {
		if id.Pair != "" { // which Choose may not have been told
			p.own.Pair, p.own.Reign = id.Pair, max(p.own.Reign, id.Reign)
			p.turnTo(addr)
		}
		delete(p.others, addr)
		p.Heard()
		return nil
	}
	switch p.others[addr] = id; {
	case p.own.Cluster == "":
		return p.begin(addr, id, now)
	case id.outdates(p.own) && !id.Idle:
		p.goOver(addr, id)
		return nil
	case id.pairedWith(p.own):
		return ErrNotPrimary
	}
	wrong := &WrongClusterError{addr, id, p.own}
	if !wrong.Restore() || p.waited(now) < restorePatience || !p.mostLeadTo(id, p.seeds) && !p.mostLeadTo(id, p.nodes) {
		return wrong
	}
	p.Choose(id)
	return nil
}

func (p *Pin) decide(id Identity, now time.Time) error {
	found, answered := MixedSeedsError{}, 0
	for _, addr := range p.seeds {
		if other, ok := p.others[addr]; ok {
			if answered++; other.Cluster != "" {
				found[other.Cluster] = append(found[other.Cluster], addr)
			}
		}
	}
	patience := seedPatience
	if p.mostLeadTo(id, p.seeds) {
		patience = shortSeedPatience
	}
	switch {
	case len(found) > 1:
		p.mixed = found
		return found
	case p.mixed != nil && !p.mostLeadTo(id, p.seeds):
		return p.mixed
	case answered < len(p.seeds) && p.waited(now) < patience:
		return ErrUndecided
	}
	p.Choose(id)
	return nil
}

// waited returns how long answers have led to no decision. A client that has stopped asking meanwhile starts again.
func (p *Pin) waited(now time.Time) time.Duration {
	if p.since.IsZero() || now.Sub(p.latest) > restorePatience {
		p.since = now
	}
	p.latest = now
	return now.Sub(p.since)
}

func (p *Pin) mostLeadTo(id Identity, addrs []string) bool {
	n := 0
	for _, addr := range addrs {
		if p.others[addr] == id {
			n++
		}
	}
	return 2*n > len(addrs)
}
