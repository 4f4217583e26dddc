package controller

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

type nodeState struct {
	bootedAt host.Instant // when this controller found that it had restarted, or 0
	report   *Report
	boot     partmap.BootID
	heardAt  host.Instant
	via      partmap.NodeID // the upstream that relayed the report, if one did

	pausedByThen time.Duration // the controller's total at heardAt

	trial
	downAt     host.Instant
	zoneLostAt host.Instant // when its whole zone was last seen down
	returnedAt host.Instant // from being down, without a restart
	admittedAt host.Instant // when it last joined a set
	cutSince   host.Instant // 0 unless it has a cut link
	standing

	// These are worked out afresh for each decision.
	cut        []partmap.NodeID // up, but one of the two cannot reach the other
	overdue    bool             // some voter has seen it down or slow for the whole grace period
	unreliable bool             // some peer has seen it cut off or flapping for that long
	accused    int
	credible   int            // accusers that are not accused themselves
	accuser    partmap.NodeID // one of them, and the controller only if there is no other
}

func (c *Controller) state(id partmap.NodeID) *nodeState {
	s := c.nodes[id]
	if s == nil {
		s = &nodeState{}
		c.nodes[id] = s
	}
	return s
}

// reportOf returns the current report of the process that the map names.
func (d *draft) reportOf(id partmap.NodeID) *Report {
	if n, s := d.m.Node(id), d.nodes[id]; n != nil && s != nil && s.boot == n.Boot && !n.Down {
		return s.report
	}
	return nil
}

// judgeNodes decides which nodes are down, restarted, away or shunned, and which links are cut.
func (d *draft) judgeNodes() {
	d.inquire()
	for _, n := range d.m.Nodes {
		s := d.state(n.ID)
		s.cut, s.overdue, s.unreliable = s.cut[:0], false, false
	}
	for _, n := range d.m.Nodes {
		r := cmp.Or(d.reportOf(n.ID), &Report{})
		for _, id := range r.Overdue {
			d.state(id).overdue = true
		}
		for _, id := range r.Unreliable {
			d.state(id).unreliable = true
		}
	}
	d.findSlow()
	eligible, lostZones := len(eligibleNodes(d.m)), d.m.LostZones()
	for _, n := range d.m.Nodes {
		next := d.judge(*n)
		if next.Down && !next.Away && !next.Drained && eligible > d.m.Copies && d.longDown(&next, lostZones) {
			next.Away, eligible = true, eligible-1
			d.Log.Warn("node is away, so its copies will be rebuilt elsewhere", "peer", n.Name)
		}
		if next.Down != n.Down || next.Boot != n.Boot {
			d.judged = d.m.Index + 1
		}
		if next != *n {
			d.setNode(new(next))
		}
	}
	d.refresh()
	d.eachAccusation(func(accuser, accused *nodeState, from, to partmap.NodeID) {
		if d.meansCut(from, accused) && !slices.Contains(accuser.cut, to) {
			accuser.cut, accused.cut = append(accuser.cut, to), append(accused.cut, from)
		}
	})
	d.cutSlowLink()
	for _, n := range d.m.Nodes {
		if s := d.state(n.ID); len(s.cut) == 0 {
			s.cutSince = 0
		} else {
			s.cutSince = cmp.Or(s.cutSince, d.now)
		}
	}
}

// eachAccusation visits those that count. A node that has just come back may have yet to reach its peers again, so its
// word counts only against one that the controller has never heard from either, such as a predecessor that went deaf.
func (d *draft) eachAccusation(visit func(accuser, accused *nodeState, from, to partmap.NodeID)) {
	for _, n := range d.m.Nodes {
		r := d.reportOf(n.ID)
		if r == nil {
			continue
		}
		for _, m := range r.Unreachable {
			if d.m.Live(m) && (!d.justReturned(n.ID) || d.reportOf(m.Node) == nil) {
				visit(d.state(n.ID), d.state(m.Node), n.ID, m.Node)
			}
		}
	}
}

func (d *draft) justReturned(id partmap.NodeID) bool {
	at := d.state(id).returnedAt
	return at != 0 && d.now.Sub(at) < d.Timing.Return
}

func (d *draft) judge(n partmap.Node) partmap.Node {
	s := d.state(n.ID)
	if n.Down && s.downAt == 0 {
		s.downAt = d.since - 1
	} else if !n.Down { // a verdict may have been lost with its command
		s.downAt = 0
	}
	speaks := s.report != nil && s.heardAt > s.downAt
	switch restarted := speaks && s.boot != n.Boot; {
	case restarted || speaks && n.Down:
		if !n.Down && !n.Stopping {
			d.strike(&s.shunned)
		}
		d.Log.Info("node is up", "peer", n.Name, "restarted", restarted)
		if s.returnedAt = d.now; restarted {
			s.returnedAt, s.keptOut, s.relapses, s.slow = 0, penalty{}, relapses{}, admin.KeepsUp
			n.Slow, s.bootedAt = admin.KeepsUp, d.now
		}
		name := n.Name
		n.Profile, n.Boot, n.Down, n.Away, n.Stopping = s.report.Profile, s.boot, false, false, false
		d.takeBack(s, restarted)
		n.Name, s.downAt, s.accused, s.trial = name, 0, 0, trial{}
	case !n.Down && n.ID != d.Self:
		if why := d.failed(n.ID, s); why != "" {
			d.Log.Warn("node is down", "peer", n.Name, "cause", why)
			if n.Down, s.downAt, s.probedAt = true, d.now, 0; !n.Stopping {
				d.strike(&s.shunned)
			}
		}
	}
	n.Joining = n.Joining && n.Down && d.now.Sub(max(s.heardAt, d.since)) < d.Timing.RebuildAfter
	n.Unfenced = n.Unfenced && !speaks
	if speaks && !n.Down {
		n.Stopping = s.report.Stopping
	}
	d.judgeStanding(&n, s)
	return n
}
