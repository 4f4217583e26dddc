package agent

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/control/placement"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/record"
)

type reporting struct {
	reported    *controller.Report // nil if the controller is owed one
	reportedAt  host.Instant
	repeats     int            // of that report
	probed      host.Instant   // what the last probe asked to have echoed
	prober      partmap.NodeID // who passed it on, until it is answered
	surveyed    uint64         // the map of the last round of ticks before that answer
	troubles    troubles
	relevant    uint64 // the last map that changed one of this node's entries
	ahead       *controller.Ahead
	firstFloors []partmap.Floor // see noteFirstFloors
}

// report tells the controller of any change at once, and of none now and then.
func (a *Agent) report(now host.Instant) {
	d := &a.holdings.duties
	if a.prober != 0 && a.holdings.ticked != nil && !a.holdings.loading {
		a.surveyed = a.holdings.ticked.Index
	}
	r := &controller.Report{
		Profile: a.Profile, MapIndex: a.relevant, Stopping: a.holdings.stopping, Probed: a.probed, Surveyed: a.surveyed,
		Opening: min(d.Opening, 1), Changing: d.Changing > 0,
		Proposals: d.Proposals, Answers: d.Answers, Stalls: d.Stalls, Lacking: d.Lacking, Asking: d.Asking, Awaited: d.Awaited,
		Full: a.Node.Full(), Starved: a.Node.Starved(), Crowded: len(d.Lacking) > 0 && a.Node.Crowded(), Ahead: a.ahead, Stamped: a.stamped(),
		Loading: a.holdings.loading, StuckFills: d.StuckFills, Floors: a.firstFloors, Defers: true,
	}
	if a.view().Reign.Mirrors() {
		clocks := a.readClocks(now)
		r.Steps = clocks.agreed(a.Timing.ClockStep)
	}
	a.limitPermit(now)
	if !r.Loading { // or the plan would find no room for the copies that it has not counted yet
		r.Memory = a.holdings.memory(a.Node.MemoryLimit(), a.Node.RoomForCopies(), now)
	}
	// NoRoom keeps off even copies that are too small to be reported, so it would cost a returning node those that it has.
	if r.Memory.Disk == placement.NoRoom && len(a.holdings.held) > 0 && r.Full < admit.Disk {
		r.Memory.Disk++
	}
	r.Answers = append(slices.Clip(r.Answers), a.forgottenCopies()...)
	r.Unreachable, r.Slow = a.suspects(now)
	r.Unreliable = a.unreliable(r.Unreachable, now)
	if self := a.view().Node(a.self.Node); self != nil && self.Voter {
		r.Overdue = a.troubles.overdue(now)
	}
	interval := a.Timing.Report
	if len(r.Unreachable)+len(r.Proposals)+len(r.Answers) > 0 || a.awaitsReturn() {
		interval = min(interval, 2*a.Timing.Beat<<min(a.repeats, 8)) // it may have been lost, but more likely it is in a queue
	}
	changed := a.reported == nil || hasNews(r, a.reported)
	if a.Controller() == 0 && a.prober == 0 || !changed && now.Sub(a.reportedAt) < interval {
		return
	}
	if a.reported != nil && a.group.LeaderLagsBehind(a.reportedAt) {
		return
	}
	if a.repeats++; changed {
		a.repeats = 0
	}
	a.send(a.reportTo(), &message{Report: r})
	a.reported, a.reportedAt, a.prober = r, now, 0
}

// hasNews reports whether the controller should get a report at once. That one more copy is loaded can wait: each report
// costs a decision on every partition that lacks the node, so a load would take time in the square of its copies.
func hasNews(r, last *controller.Report) bool {
	if r.Loading && len(r.Asking) < len(last.Asking) { // a copy that starts to ask is in Lacking or Awaited too
		r = new(*r)
		r.Asking = last.Asking
	}
	return !r.Equal(last)
}

// lookAhead finds the epochs that an earlier line has left in the copies, from the first map of a line until one is past them.
func (a *Agent) lookAhead(m, old *partmap.Map) {
	if m.Line == old.Line && a.ahead == nil {
		return
	}
	a.ahead = nil
	if epoch := a.Copies.SealedPast(m); epoch != 0 {
		a.ahead = &controller.Ahead{Map: m.Index, Epoch: epoch}
	}
}

// forgottenCopies describes this node's copies of databases that a new line's map has never heard of.
func (a *Agent) forgottenCopies() (answers []partmap.Answer) {
	m := a.view()
	if !m.AwaitsRecovery() {
		return nil
	}
	for p := record.PartitionID(m.Partitions); int(p) < len(m.Entries); p++ {
		c, _ := a.Copies.Find(p)
		if c == nil || m.Entries[p].Epoch != 0 || c.Void() {
			continue
		}
		if answer := c.AnswerAsUnused(); answer.Index > 0 {
			answers = append(answers, answer)
		}
	}
	return answers
}

// awaitsReturn reports that the map has yet to take this boot of the node for up, which only a report makes it do.
func (a *Agent) awaitsReturn() bool { return a.view().LaidOut() && !a.view().Live(a.self) }

// reportTo says where the next report goes. The controller believes that a node is back, or has
// restarted, only from the node itself: one connection keeps its boots in order, and two relays might not.
func (a *Agent) reportTo() partmap.NodeID {
	switch {
	case a.prober != 0:
		return a.prober
	case a.upstream != nil && a.view().LaidOut() && a.view().Live(a.self):
		return a.upstream.id
	}
	return a.Controller()
}
