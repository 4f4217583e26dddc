package controller

import (
	"cmp"
	"slices"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/record"
)

// Laggard is a peer that the reporter finds much slower than its others.
type Laggard struct {
	_ struct{} `cbor:",toarray"`
	partmap.Member
	Cause admin.Slowness
}

// standing says which roles a node that is up may be given. There are two penalties.
//
// A node that was taken for failed may have had only a hiccup, and its partitions are a copy short without it. So it is
// taken back as a replica at once, and is only shunned: it is made no active, for longer each time.
//
// A node that is slow, has a starved disk, holds a partition up or fails again and again is also kept out: it is in no set that can do
// without it. If it stays slow for Timing.RebuildAfter, spares stand in for it.
type standing struct {
	shunned, keptOut penalty
	relapses         relapses
	slow             admin.Slowness // as the reports have it now
	slowSince        host.Instant   // 0 unless the map says that it is slow
	flapsSince       host.Instant   // when it began to fail again and again; 0 once it has stayed up
	backAt           host.Instant   // when it was last taken back
	seemsSlow        bool           // even if that is put down to an overload
	hung             bool           // its disk is slow, and has stalled a partition since it became so
	outgrown         bool           // it has run out of memory or disk since the map said that it is slow
	stalledAt        host.Instant   // when it was last said to stall one
	resignedAt       host.Instant   // when the controller last tried to resign for being slow
	burdenedAt       host.Instant   // when its slowness was last put down to that post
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

// takeBack sets the penalties of a node that is up again.
func (d *draft) takeBack(s *nodeState, restarted bool) {
	const flapping = 2 // strikes, so this was its third failure in a row
	if s.backAt = d.now; s.shunned.strikes >= flapping {
		s.flapsSince = cmp.Or(s.flapsSince, d.now)
	}
	if s.shunned.until = d.now.Add(d.Timing.Shun[s.shunned.strikes]); restarted {
		return
	}
	s.shunned.until = max(s.shunned.until, d.now.Add(d.Timing.StrikeMemory)) // long enough for its peers to find out if it is slow
	if s.shunned.strikes < flapping {
		return
	}
	term := d.Timing.Shun[1]
	if s.downAt >= s.keptOut.until { // it had been let in, and may be one that fails whenever it has work
		d.strike(&s.keptOut)
		term = max(term, d.Timing.Shun[s.keptOut.strikes])
	}
	s.keptOut.until = max(s.keptOut.until, d.now.Add(term))
}

// findSlow decides which nodes are slow. One peer's report is enough against a node's disk or processor, since it rests
// on the node's own measurements too. Against its network two are needed, since a slow link has two ends. If many nodes
// seem slow, the whole cluster is overloaded and moving roles would add to that, so none counts as slow.
// One zone of three or more may be, even if it holds over a third of the nodes. So may any minority whose disks hang.
func (d *draft) findSlow() {
	witnesses := map[partmap.NodeID]int{}
	for _, n := range d.m.Nodes {
		s := d.state(n.ID)
		s.slow, s.seemsSlow = admin.KeepsUp, false
	}
	slow := 0
	for _, n := range d.m.Nodes {
		for _, l := range cmp.Or(d.reportOf(n.ID), &Report{}).Slow {
			if accused := d.m.Node(l.Node); accused == nil || accused.Boot != l.Boot || d.excuses(accused, l.Cause) {
				continue
			}
			witnesses[l.Node]++
			if s := d.state(l.Node); s.slow == admin.KeepsUp && (l.Cause != admin.SlowNetwork || witnesses[l.Node] > 1) {
				s.slow, s.seemsSlow, slow = l.Cause, true, slow+1
			}
		}
	}
	fewHang := 2*d.findHung() < len(d.m.Nodes)
	if d.overloaded(slow > d.mostSlow() && !d.oneZoneIsSlow()) {
		for id := range witnesses {
			if s := d.state(id); !s.hung || !fewHang {
				s.slow = admin.KeepsUp
			}
		}
	}
	d.findStarved()
	d.resignIfSlow()
}

// overload is a time in which too many nodes seem slow for any to count as such.
type overload struct {
	penalty
	seen bool // at the last decision
}

// overloaded makes an overload that keeps coming back last longer each time. Who seems slow depends on who has which roles,
// so each verdict could otherwise undo the last.
func (d *draft) overloaded(manySlow bool) bool {
	o := &d.overload
	if manySlow && !o.seen && d.now >= o.until {
		d.strike(&o.penalty)
	}
	if o.seen = manySlow; manySlow {
		o.until = d.now.Add(d.Timing.Shun[o.strikes])
	}
	return manySlow || d.now < o.until
}

// findHung marks and counts the nodes whose slow disks have stalled a partition.
func (d *draft) findHung() (count int) {
	stalled := map[partmap.NodeID]bool{}
	for _, n := range d.m.Nodes {
		for _, s := range cmp.Or(d.reportOf(n.ID), &Report{}).Stalls {
			stalled[s.Node], d.state(s.Node).stalledAt = true, d.now
		}
	}
	for _, n := range d.m.Nodes {
		s := d.state(n.ID)
		if s.hung = s.slow == admin.SlowDisk && (s.hung || stalled[n.ID]); s.hung {
			count++
		}
	}
	return count
}

func (d *draft) mostSlow() int { return max(1, len(d.m.Nodes)/3) }

// findStarved counts a node whose disk has lost its reserve as slow, if most nodes can take writes that it cannot.
// Otherwise moving its roles would cost copies, and let nothing more through.
func (d *draft) findStarved() {
	var reporting, roomy, roomForDeletes int
	for _, n := range d.m.Nodes {
		r := d.reportOf(n.ID)
		if r == nil {
			continue
		}
		if reporting++; !r.Starved && r.Full < admit.Disk {
			roomy++
		}
		if !r.Starved && r.Full < admit.DeletesOnly {
			roomForDeletes++
		}
	}
	for _, n := range d.m.Nodes {
		if r := d.reportOf(n.ID); r != nil && r.Starved && (2*roomy > reporting || 2*roomForDeletes > reporting && r.Full >= admit.DeletesOnly) {
			d.state(n.ID).slow = admin.FullDisk
		}
	}
}

// oneZoneIsSlow reports whether the slow nodes' processors or disks are to blame, and all are in one of several zones.
func (d *draft) oneZoneIsSlow() bool {
	all, slow := map[string]bool{}, map[string]bool{}
	for _, n := range d.m.Nodes {
		switch all[n.Zone] = true; d.state(n.ID).slow {
		case admin.KeepsUp:
		case admin.SlowNetwork:
			return false
		default:
			slow[n.Zone] = true
		}
	}
	return len(slow) == 1 && len(all) >= 3
}

// excuses reports whether the controller's own traffic may be what makes a node slow. In a large cluster it
// can fill a machine's network, and a new controller would only take that to the next machine.
func (d *draft) excuses(n *partmap.Node, cause admin.Slowness) bool {
	self := d.m.Node(d.Self)
	return cause == admin.SlowNetwork && len(d.m.Nodes) > timing.Few && self != nil && n.Machine == self.Machine
}

// resignIfSlow has a slow controller resign, and holds back the verdict on it for one timeout. The next controller can
// then record that, whereas this one might never get it onto its own disk.
func (d *draft) resignIfSlow() {
	s := d.state(d.Self)
	if s.slow == admin.KeepsUp || d.slowedByPost(s) {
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

// slowedByPost reports that a large cluster's controller is short of processor time, and that the next one would be too:
// it kept up until it took the post, or its peers have none to spare. It stays, and loses its other roles, which leaves
// it more time for this one.
func (d *draft) slowedByPost(s *nodeState) bool {
	if s.slow != admin.SlowProcess || len(d.m.Nodes) <= timing.Few {
		return false
	}
	if d.Crowded(d.now) {
		return true
	}
	slowBefore := d.now.Sub(d.began) < 3*d.Timing.StrikeGap || s.resignedAt != 0 // it takes that long to be found slow
	if slowBefore || d.now.Sub(max(d.began, s.burdenedAt)) > d.Timing.Probation {
		return false
	}
	s.burdenedAt = d.now
	return true
}

// judgeStanding brings a node's penalties up to date, and what the map says of them.
func (d *draft) judgeStanding(n *partmap.Node, s *nodeState) {
	if s.slow != admin.KeepsUp && s.slow != admin.FullDisk && d.now >= s.keptOut.until {
		d.noteRelapse(n, s)
	}
	if s.slow != admin.KeepsUp || n.Slow != admin.KeepsUp && s.keptOut.until == 0 { // or an earlier controller found it so
		d.keepOut(s)
	}
	if !n.Down && d.now.Sub(s.backAt) >= d.Timing.Probation {
		s.flapsSince = 0
	}
	if n.Shunned && s.shunned.until == 0 {
		s.shunned.until = d.now.Add(d.Timing.Shun[1])
	}
	switch {
	case d.now >= s.keptOut.until:
		n.Slow = admin.KeepsUp
	case n.Slow != admin.FullDisk && s.slow == admin.FullDisk:
		n.Slow = s.slow
		d.Log.Warn("node's disk is full, so its roles go to others", "peer", n.Name)
	case n.Slow == admin.KeepsUp && s.slow != admin.KeepsUp:
		n.Slow = s.slow
		d.Log.Warn("node is much slower than its peers", "peer", n.Name, "cause", n.Slow.String())
	}
	if d.now < s.keptOut.until {
		d.again = min(d.again, s.keptOut.until)
	}
	if s.slowSince = cmp.Or(s.slowSince, d.now); n.Slow == admin.KeepsUp {
		s.slowSince, s.outgrown = 0, false
	} else if r := d.reportOf(n.ID); r != nil && r.Full >= admit.Memory {
		s.outgrown = true
	}
	if n.Slow != admin.FullDisk {
		n.Sheds = false
	} else if !n.Sheds && d.keepsDeletedData(n.ID) {
		n.Sheds = true
		d.Log.Warn("keys on a node with a full disk have been deleted, so it removes its copies to make room", "peer", n.Name)
	}
	n.Shunned = !n.Down && d.now < max(s.shunned.until, s.keptOut.until)
}

// needsStandIn reports that a planned node has long been slow, failing, or cut off from the active, or that it holds up
// a fill or a drain.
// The plan keeps such a node, so that its peers go on watching it, and it gets its copies back when it recovers.
func (d *draft) needsStandIn(p record.PartitionID, e *partmap.Entry, id partmap.NodeID) bool {
	s := d.state(id)
	slow := d.outlastsGrace(s.slowSince) || s.slowSince != 0 && s.overdue
	longCut := d.outlastsGrace(s.cutSince) || s.unreliable || d.state(e.Active.Node).unreliable
	return slow || d.holdsUpDrain(p, e, id) || d.longFlapping(s) || slices.Contains(d.hung[p].nodes, id) || longCut && slices.Contains(s.cut, e.Active.Node)
}

// holdsUpDrain reports that a member has no room for history that a drained one may hold.
func (d *draft) holdsUpDrain(p record.PartitionID, e *partmap.Entry, id partmap.NodeID) bool {
	r := d.reportOf(id)
	return r != nil && r.Crowded && e.Names(id) && slices.ContainsFunc(e.Set, d.isDrained) && slices.Contains(r.Lacking, p)
}

// standIns counts the spares that a partition lacks for such nodes. A drained member is none, since it must go.
func (d *draft) standIns(p record.PartitionID, e *partmap.Entry) (lacking int) {
	for _, id := range d.m.Plan[p] {
		if d.needsStandIn(p, e, id) {
			lacking++
		}
	}
	for _, m := range e.Set {
		if !slices.Contains(d.m.Plan[p], m.Node) && !d.isDrained(m) {
			lacking--
		}
	}
	return max(lacking, 0)
}

func (d *draft) longFlapping(s *nodeState) bool {
	return d.outlastsGrace(s.flapsSince) || s.flapsSince != 0 && s.unreliable
}

func (d *draft) outlastsGrace(since host.Instant) bool {
	return since != 0 && d.now.Sub(since) >= d.Timing.RebuildAfter
}

func (d *draft) keepOut(s *nodeState) {
	if d.now >= s.keptOut.until {
		d.strike(&s.keptOut)
	}
	s.keptOut.until = max(d.now.Add(max(d.Timing.Shun[s.keptOut.strikes], d.Timing.Report)), s.relapses.until)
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
