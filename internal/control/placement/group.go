package placement

import (
	"cmp"
	"slices"
)

// group is the partitions that have the same holders.
type group struct {
	holders    []*node // in order of id; fewer than copies while places are unfilled
	partitions []int
}

// link counts the partitions that a node shares with a peer.
type link struct {
	peer   *node
	shared int
}

// add gives partitions to a set of holders, which it sorts.
func (p *planner) add(holders []*node, partitions ...int) {
	slices.SortFunc(holders, func(a, b *node) int { return cmp.Compare(a.id, b.id) })
	g := p.find(holders)
	if len(g.partitions) == 0 && len(holders) < p.copies {
		p.short = append(p.short, g)
	}
	g.partitions = append(g.partitions, partitions...)
	g.count(len(partitions))
}

func (p *planner) find(holders []*node) *group {
	if len(holders) == 0 {
		return &p.blank
	}
	for _, g := range holders[0].groups {
		if slices.Equal(g.holders, holders) {
			return g
		}
	}
	g := &group{holders: slices.Clone(holders)}
	for _, n := range holders {
		n.groups = append(n.groups, g)
	}
	return g
}

// count tells the holders that the group has gained or lost partitions.
func (g *group) count(gained int) {
	for _, n := range g.holders {
		n.load += gained
		for _, peer := range g.holders {
			if peer != n {
				n.share(peer, gained)
			}
		}
		if len(g.partitions) == 0 {
			n.groups = slices.DeleteFunc(n.groups, func(other *group) bool { return other == g })
		}
	}
}

func (n *node) share(peer *node, gained int) {
	i := slices.IndexFunc(n.peers, func(l link) bool { return l.peer == peer })
	if i < 0 {
		n.peers = append(n.peers, link{peer, gained})
	} else if n.peers[i].shared += gained; n.peers[i].shared == 0 {
		n.peers = slices.Delete(n.peers, i, i+1)
	}
}

// without appends the group's holders, other than n, to buf.
func (g *group) without(n *node, buf []*node) []*node {
	for _, h := range g.holders {
		if h != n {
			buf = append(buf, h)
		}
	}
	return buf
}

// move passes count of the group's partitions from one node to another. A nil
// node is an unfilled place. It picks those for which the least data must move.
func (p *planner) move(g *group, count int, from, to *node) {
	held := func(n *node, partition int) int {
		if n != nil && slices.Contains(p.current[partition], n.id) {
			return 1
		}
		return 0
	}
	if count < len(g.partitions) && g != &p.blank {
		slices.SortStableFunc(g.partitions, func(a, b int) int {
			return cmp.Compare(held(from, a)-held(to, a), held(from, b)-held(to, b))
		})
	}
	moved := g.partitions[:count]
	g.partitions = g.partitions[count:]
	g.count(-count)
	holders := g.without(from, make([]*node, 0, p.copies))
	if to != nil {
		holders = append(holders, to)
	}
	p.add(holders, moved...)
}
