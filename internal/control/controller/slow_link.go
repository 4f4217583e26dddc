package controller

import (
	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// cutSlowLink counts a link as cut if each of its ends finds the other slow, and no node finds anything else wrong.
// Every write over it would wait for as long as that lasted. Beside any other trouble, or with no spare, it stays in use, since
// partitions may need the copy at its far end.
func (d *draft) cutSlowLink() {
	var links [][2]partmap.NodeID
	for _, n := range d.m.Nodes {
		r, s := d.reportOf(n.ID), d.state(n.ID)
		if r == nil || n.Stopping || n.Drained || s.slow != admin.KeepsUp || len(s.cut)+len(r.Stalls) > 0 {
			return
		}
		for _, l := range r.Slow {
			if l.Cause != admin.SlowNetwork || !d.m.Live(l.Member) {
				return
			}
			links = append(links, [2]partmap.NodeID{n.ID, l.Node})
		}
	}
	if len(links) != 2 || links[0] != [2]partmap.NodeID{links[1][1], links[1][0]} || d.m.Copies == d.m.MinCopies || len(d.m.Nodes) <= d.m.Copies {
		return
	}
	for _, l := range links {
		d.state(l[0]).cut = append(d.state(l[0]).cut, l[1])
	}
}
