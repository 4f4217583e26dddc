package controller

import (
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

// relapses is a series of times that a node was found slow, each soon after it was let back in.
//
// Some nodes keep up while they have no roles, and for a while afterwards, so their strikes lapse. Such a node is kept out
// for as long as its series has lasted. That doubles the time between its chances, and lets spares stand in for it.
type relapses struct {
	count int
	began host.Instant
	term  time.Duration // for which the last one keeps it out, or 0
	until host.Instant
}

const (
	// A series needs so many relapses over so long. It ends when the node has kept up for as long, and for a quarter of its last term.
	seriesCount, seriesTime = 4, 2 * time.Minute
	longestTerm             = time.Hour
)

// noteRelapse is called when a node that was let in is found slow.
func (d *draft) noteRelapse(n *partmap.Node, s *nodeState) {
	r := &s.relapses
	if r.count == 0 || d.now.Sub(s.keptOut.until) >= max(seriesTime, r.term/4) {
		*r = relapses{began: d.now}
	}
	r.count, r.term = r.count+1, 0
	if lasted := d.now.Sub(r.began); r.count >= seriesCount && lasted >= seriesTime && d.servingTerms() < d.mostSlow() {
		r.term = min(lasted, longestTerm)
		r.until = d.now.Add(r.term)
		d.Log.Warn("node keeps being slow, so it gets no roles for a while, unless it is restarted", "peer", n.Name, "for", r.term.Round(time.Second))
	}
}

// servingTerms counts the nodes that relapses keep out. In an overloaded cluster they could else be all, one by one.
func (d *draft) servingTerms() (count int) {
	for _, n := range d.m.Nodes {
		if d.now < d.state(n.ID).relapses.until {
			count++
		}
	}
	return count
}
