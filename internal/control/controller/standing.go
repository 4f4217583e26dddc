package controller

import (
	"cmp"

	"example.com/baton/internal/control/admin"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
)

// Laggard is a peer that the reporter finds much slower than its others.
type Laggard struct {
	_ struct{} `cbor:",toarray"`
	partmap.Member
	Cause admin.Slowness
}

// standing is which roles a node that is up may be given.
//
// One that was taken for failed may have had only a hiccup, and its partitions are a copy short without it.
// So it is taken back as a replica at once, and is only shunned: made no active, for longer each time.
// One that did not keep up, by being slow or by holding a partition up, is kept out of the sets too.
type standing struct {
	shunned, keptOut penalty
	slow             admin.Slowness // as the reports have it now
	resignedAt       host.Instant   // when the controller last tried to resign for being slow
}

// penalty is a time for which a node is held back. It grows if the next comes within Timing.Probation of its end.
type penalty struct {
	strikes int
	until   host.Instant
}

func (d *draft) strike(p *penalty) {
	if p.until != 0 && d.now.Sub(p.until) < d.Timing.Probation {
		p.strikes = min(p.strikes+1, len(d.Timing.Shun)-1)
	} else {
		p.strikes = 0
	}
}

// findSlow decides which nodes are slow. A node's own measurements are the second witness against its disk or
// processor, but a slow link has two ends. If many nodes seem slow they are all overloaded, and moving roles would add to that.
func (d *draft) findSlow() {
	witnesses := map[partmap.NodeID]int{}
	for _, n := range d.m.Nodes {
		d.state(n.ID).slow = admin.KeepsUp
	}
	slow := 0
	for _, n := range d.m.Nodes {
		for _, l := range cmp.Or(d.reportOf(n.ID), &Report{}).Slow {
			if accused := d.m.Node(l.Node); accused == nil || accused.Boot != l.Boot {
				continue
			}
			witnesses[l.Node]++
			if s := d.state(l.Node); s.slow == admin.KeepsUp && (l.Cause != admin.SlowNetwork || witnesses[l.Node] > 1) {
				s.slow, slow = l.Cause, slow+1
			}
		}
	}
	if slow > max(1, len(d.m.Nodes)/3) {
		for id := range witnesses {
			d.state(id).slow = admin.KeepsUp
		}
	}
	d.resignIfSlow()
}

// resignIfSlow leaves the verdict on a slow controller to the next, if one takes over in time. This one might never get it onto its disk.
func (d *draft) resignIfSlow() {
	s := d.state(d.Self)
	if s.slow == admin.KeepsUp {
		return
	}
	if s.resignedAt == 0 || d.now.Sub(s.resignedAt) > d.Timing.Probation {
		s.resignedAt = d.now
		d.Resign()
	}
	if due := s.resignedAt.Add(d.Timing.Timeout); d.now < due {
		s.slow, d.again = admin.KeepsUp, min(d.again, due)
	}
}

// judgeStanding brings a node's penalties up to date, and what the map says of them.
func (d *draft) judgeStanding(n *partmap.Node, s *nodeState) {
	if s.slow != admin.KeepsUp || n.Slow != admin.KeepsUp && s.keptOut.until == 0 { // or an earlier controller found it so
		d.keepOut(s)
	}
	if n.Shunned && s.shunned.until == 0 {
		s.shunned.until = d.now.Add(d.Timing.Shun[1])
	}
	if d.now >= s.keptOut.until {
		n.Slow = admin.KeepsUp
	} else if n.Slow == admin.KeepsUp && s.slow != admin.KeepsUp {
		n.Slow = s.slow
		d.Log.Warn("node is much slower than its peers", "peer", n.Name, "cause", n.Slow.String())
	}
	n.Shunned = !n.Down && d.now < max(s.shunned.until, s.keptOut.until)
}

func (d *draft) keepOut(s *nodeState) {
	if d.now >= s.keptOut.until {
		d.strike(&s.keptOut)
	}
	s.keptOut.until = d.now.Add(max(d.Timing.Shun[s.keptOut.strikes], d.Timing.Report))
}

// shun holds back a node that is up, but has just lost a role.
func (d *draft) shun(id partmap.NodeID) {
	s, n := d.state(id), *d.m.Node(id)
	if d.now < s.keptOut.until {
		return
	}
	if d.keepOut(s); !n.Shunned {
		n.Shunned = true
		d.setNode(&n)
	}
}
