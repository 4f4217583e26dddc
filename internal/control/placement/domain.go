package placement

import (
	"cmp"
	"slices"
)

// domain is a set of nodes that can fail together: a node, a machine, a zone or
// the cluster. A partition is as safe as it can be exactly when each domain
// holds between least and most of its copies.
//
// The tree counts the copies of one partition at a time. A domain's least is
// set aside in its parent from the start, so a choice that fits can always be completed.
type domain struct {
	parent      *domain
	least, most int
	used        int // taken, or set aside for children
}

type zone struct {
	domain
	nodes []*node
	// unoffered are the nodes that the search with this stamp has not yet offered a leap: see task in route.go.
	unoffered []*node
	stamp     int
}

// full reports whether the holders have as many copies in z as it may hold.
func (z *zone) full(holders []*node) bool {
	room := z.most
	for _, n := range holders {
		if n.domain.parent.parent == &z.domain {
			room--
		}
	}
	return room == 0
}

// fits reports whether d can hold one more copy.
func (d *domain) fits() bool {
	for ; d != nil && d.used >= d.least; d = d.parent {
		if d.used >= d.most {
			return false
		}
	}
	return true
}

// take counts one more copy in d, if it fits.
func (d *domain) take() bool {
	if !d.fits() {
		return false
	}
	for ; d != nil; d = d.parent {
		if d.used++; d.used <= d.least {
			break
		}
	}
	return true
}

func (d *domain) release() {
	for ; d != nil; d = d.parent {
		if d.used--; d.used < d.least {
			break
		}
	}
}

func take(nodes []*node) {
	for _, n := range nodes {
		n.domain.take()
	}
}

func release(nodes []*node) {
	for _, n := range nodes {
		n.domain.release()
	}
}

// scaled returns d's twin in a tree that counts the copies of many partitions.
func (d *domain) scaled(partitions int, twins map[*domain]*domain) *domain {
	if d != nil && twins[d] == nil {
		twins[d] = &domain{d.parent.scaled(partitions, twins), d.least * partitions, d.most * partitions, d.used * partitions}
	}
	return twins[d]
}

func (p *planner) buildDomains(nodes []Node) {
	cluster := &domain{most: p.copies}
	zones := map[string]*zone{}
	machines := map[[2]string]*domain{}
	var bounded []*domain
	usual := usualLimit(nodes)
	for _, n := range slices.SortedFunc(slices.Values(nodes), func(a, b Node) int { return cmp.Compare(a.ID, b.ID) }) {
		z := zones[n.Zone]
		if z == nil {
			z = &zone{domain: domain{parent: cluster}}
			zones[n.Zone], p.zones, bounded = z, append(p.zones, z), append(bounded, &z.domain)
		}
		key := [2]string{n.Zone, n.Machine}
		if machines[key] == nil {
			machines[key] = &domain{parent: &z.domain}
			bounded = append(bounded, machines[key])
		}
		added := &node{id: n.ID, limit: cmp.Or(n.Limit, usual), domain: &domain{parent: machines[key], most: 1}}
		p.nodes, z.nodes = append(p.nodes, added), append(z.nodes, added)
	}
	p.setBounds()
	for _, d := range bounded {
		d.parent.used += d.least
	}
}

// setBounds finds one safest set of holders, and then widens each domain's
// bounds by every exchange of one holder that is just as safe.
func (p *planner) setBounds() {
	var safest []*node
	for range p.copies {
		safest = append(safest, slices.MinFunc(p.nodes, func(a, b *node) int { return cmp.Compare(crowding(a, safest), crowding(b, safest)) }))
	}
	count := map[*domain]int{}
	for _, n := range safest {
		for _, d := range n.machineAndZone() {
			count[d]++
			d.least, d.most = count[d], count[d]
		}
	}
	for i, out := range safest {
		others := slices.Delete(slices.Clone(safest), i, i+1)
		for _, in := range p.nodes {
			if crowding(in, others) != crowding(out, others) {
				continue
			}
			for level, from := range out.machineAndZone() {
				if to := in.machineAndZone()[level]; to != from {
					from.least, to.most = count[from]-1, count[to]+1
				}
			}
		}
	}
}

func (n *node) machineAndZone() [2]*domain {
	return [2]*domain{n.domain.parent, n.domain.parent.parent}
}

// crowding scores n as a companion to others. Being one of them is worst, then
// sharing their zones, then sharing their machines.
func crowding(n *node, others []*node) int {
	base := len(others) + 1
	score := 0
	for _, o := range others {
		mine, theirs := n.machineAndZone(), o.machineAndZone()
		if o == n {
			score += base * base
		}
		if mine[1] == theirs[1] {
			score += base
		}
		if mine[0] == theirs[0] {
			score++
		}
	}
	return score
}
