package agent

import (
	"slices"
	"time"

	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

type reporting struct {
	reported   *controller.Report // nil if the controller is owed one
	reportedAt host.Instant
	repeats    int            // of that report
	probed     host.Instant   // what the last probe asked to have echoed
	prober     partmap.NodeID // who passed it on, until it is answered
	relevant   uint64         // the last map that changed one of this node's entries
	// early holds reports that came between winning an election and leading.
	early []earlyReport
}

type earlyReport struct {
	via partmap.NodeID
	signedReport
}

func (a *Agent) hold(c *partition.Copy) {
	if !a.isHeld[c.ID()] {
		a.isHeld[c.ID()], a.held = true, append(a.held, c)
	}
}

// putOff reports whether a round of ticks should wait, rather than hold up the heartbeats behind a
// pinned copy. A report must reflect the map that it names, and a lock that is never freed must show.
func (a *Agent) putOff(now host.Instant) bool {
	const retry, longest = 5 * time.Millisecond, time.Second
	if a.unpinnedAt == now || a.ticked != a.view || now.Sub(a.tickedAt) > longest || !slices.ContainsFunc(a.held, (*partition.Copy).Pinned) {
		return false
	}
	a.tickAt = now.Add(retry)
	return true
}

// tick lets each copy that this node holds act on time.
func (a *Agent) tick(now host.Instant) {
	if a.putOff(now) {
		return
	}
	a.ticked, a.tickedAt = a.view, now
	t := partition.Tick{Now: now, NowMs: a.Clock.NowMs(now), Map: a.view, Random: a.host.Random(), Full: a.full, Slack: a.slack}
	// Without a controller a handover could not end.
	if a.Controller() != 0 && a.view.Formed {
		t.HandOvers = a.handOversAllowed(now)
	}
	a.duties, a.tickAt = partition.Duties{Again: host.Never}, host.Never
	if !a.view.LaidOut() {
		return
	}
	a.held = slices.DeleteFunc(a.held, func(c *partition.Copy) bool {
		a.isHeld[c.ID()] = c.Tick(&t, &a.duties)
		return !a.isHeld[c.ID()]
	})
	a.tickAt = min(a.duties.Again, a.paceHandOvers(now))
	a.Node.Do(&a.duties)
}

func (a *Agent) full(id partmap.NodeID) partition.Limit {
	if id == a.self.Node {
		return a.Node.Full()
	}
	if p := a.peers[id]; p != nil {
		return p.last.Full
	}
	return partition.NoLimit
}

// report tells the controller of any change at once, and of none now and then.
func (a *Agent) report(now host.Instant) (next host.Instant) {
	d := &a.duties
	r := &controller.Report{
		Profile: a.Profile, MapIndex: a.relevant, Stopping: a.stopping, Probed: a.probed,
		Opening: min(d.Opening, 1), Changing: d.Changing > 0,
		Proposals: d.Proposals, Answers: d.Answers, Stalls: d.Stalls, Lacking: d.Lacking,
	}
	r.Unreachable, r.Slow, next = a.suspects(now)
	interval := controller.ReportInterval
	if len(r.Unreachable)+len(r.Proposals)+len(r.Answers) > 0 {
		interval = min(interval, 2*a.interval<<min(a.repeats, 8)) // it may have been lost, but more likely it is in a queue
	}
	changed := a.reported == nil || !r.Equal(a.reported)
	if a.Controller() == 0 && a.prober == 0 || !changed && now.Sub(a.reportedAt) < interval {
		return next
	}
	if a.repeats++; changed {
		a.repeats = 0
	}
	a.send(a.reportTo(), &message{Report: r})
	a.reported, a.reportedAt, a.prober = r, now, 0
	return next
}

// reportTo says where the next report goes. The controller believes that a node is back, or has
// restarted, only from the node itself: one connection keeps its boots in order, and two relays might not.
func (a *Agent) reportTo() partmap.NodeID {
	switch {
	case a.prober != 0:
		return a.prober
	case a.upstream != nil && a.view.LaidOut() && a.view.Live(a.self):
		return a.upstream.id
	}
	return a.Controller()
}
