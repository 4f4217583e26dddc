package simulation

import (
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// mishaps are the faults that go on around a disaster. They harm no disk, and change no voter.
var mishaps = []fault{kill, cutPower, cutAllPower, killSeveral, stop, pausePresent, isolate, split, cutLink, delay, resetConnections, stallDisk, slowDisk, move, drain}

func pausePresent(c *cluster, s *server) {
	if s.endAbsence == nil {
		pause(c, s)
	}
}

// rescue is the state of the family Recovery, in which too many voters lose their maps and an operator steps in.
type rescue struct {
	rescuing bool    // from a disaster until every partition serves again
	treasure []trove // by partition

	forced    map[int]forcing // by partition
	holdings  map[holding]heldLog
	preferred []string // the nodes whose copies the operator keeps, if there are rivals
	forgotten uint64   // a line that the later ones need not outnumber, since they know nothing of it
}

func (c *cluster) beginRescue() {
	c.noteBranches()
	c.rescue = rescue{rescuing: true, treasure: c.findTreasure(), forced: map[int]forcing{}, holdings: map[holding]heldLog{}}
	c.beginDisaster()
	c.noteHoldings()
}

// trove is what a partition had saved before a disaster, and the members whose copies that spared.
type trove struct {
	saved   record.Index
	branch  record.BranchID
	keepers []*server
}

func (s shape) forRecovery(r *run) shape {
	s.Nodes = pick(r, 3, 3, 3, 4, 5, 5, 7)
	s.Copies = pick(r, 2, 3, 3, 3)
	s.MinCopies, s.faultsWhileFresh, s.drifts = 2, false, false
	if r.oneIn(3) {
		s = s.withGateways(r)
		s.databases = pick(r, 0, 1, 2)
	}
	return s
}

// surviveDisasters is the plot of that family.
func (c *cluster) surviveDisasters() error {
	c.startLoad()
	c.every(20*time.Millisecond, func() bool {
		c.guardTreasure()
		c.noteBranches()
		c.noteParents()
		if c.forced != nil {
			c.auditFences()
			c.noteHoldings()
		}
		return true
	})
	for range pick(c.run, 1, 1, 2) {
		if err := inTurn(c.settle, c.keepImages, c.strikeDisaster, c.awaitRescue, c.readmitTheMissing, c.findOrphans); err != nil {
			return err
		}
	}
	return c.pass(roleLimit)
}

// endure lets mishaps happen for a while.
func (c *cluster) endure(d time.Duration) error {
	c.mix = swarm(c.run, mishaps)
	over := false
	c.every(c.shape.gap, func() bool {
		if !over {
			c.strike(pick(c.run, c.inService()...))
		}
		return !over
	})
	err := c.pass(d)
	over = true
	c.heal()
	return err
}

// keepImages copies each disk twice, and lets the cluster move on from there.
func (c *cluster) keepImages() error {
	for _, s := range c.inService() {
		s.images = nil
	}
	for range 2 {
		for _, s := range c.inService() {
			s.images = append(s.images, s.Disk().Clone())
		}
		if err := c.endure(c.upTo(2 * time.Second)); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) strikeDisaster() error {
	stranded := false
	if c.oneIn(2) {
		stranded = c.strandASet()
	}
	if !stranded {
		c.strikeVoters()
	}
	for _, s := range c.inService() {
		c.preferred = append(c.preferred, s.Name())
	}
	return nil
}

// strikeVoters takes some voters away, and gives others old disks, empty disks or no Raft files.
func (c *cluster) strikeVoters() {
	all := c.inService()
	c.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	// Old disks go unnoticed unless their voters lack reports, as a bare majority of an odd number does.
	old, missing := len(all)%2 == 1 && c.oneIn(3), (len(all)-1)/2
	if !old {
		missing = c.rand.IntN(missing + 1)
	}
	away, present := all[:missing], all[missing:]
	victims := present[c.rand.IntN(2):]
	if !old {
		victims = present[1+c.rand.IntN(len(present)-1):] // one keeps its folder
	}
	c.beginRescue()
	for _, s := range away {
		brief := !old && c.oneIn(3)
		if c.sendAway(s, brief); brief {
			c.world.After(c.upTo(4*time.Second), s.comeBack)
		}
	}
	for _, s := range present {
		switch {
		case slices.Contains(victims, s):
			c.spoil(s, old)
		case !old && len(victims) == len(present)-1 && c.oneIn(3): // no map is left, but this one knows of the cluster
			c.loseRaftFile(s)
		case c.oneIn(2):
			kill(c, s)
		}
	}
}

// sendAway keeps a server out of reach. A cut will do only for a brief absence, since the end of another may heal it.
func (c *cluster) sendAway(s *server, brief bool) {
	p, end, undo := s.Process(), s.ail("away"), func() {}
	switch {
	case p == nil || c.oneIn(2):
		c.did("fault: away and down", s)
		s.end(c.oneIn(2))
	case !brief || c.oneIn(2):
		c.did("fault: away and paused", s)
		p.Pause()
		undo = p.Resume
	default:
		c.did("fault: away and cut off", s)
		for _, other := range c.others(s) {
			c.world.Cut(s.Machine, other.Machine)
		}
		undo = func() {
			for _, other := range c.others(s) {
				c.world.Heal(s.Machine, other.Machine)
			}
		}
	}
	s.endAbsence = func() {
		undo()
		end()
	}
}

func (s *server) comeBack() {
	if end := s.endAbsence; end != nil {
		s.cluster.did("returns of missing nodes", s)
		s.endAbsence = nil
		end()
		s.start()
	}
}

func (c *cluster) loseRaftFile(s *server) {
	c.crash("fault: Raft file lost", true, s)
	s.Disk().Lose("raft")
}

func (c *cluster) spoil(s *server, old bool) {
	maps.DeleteFunc(c.holdings, func(h holding, _ heldLog) bool { return h.server == s })
	switch {
	case old && c.oneIn(3):
		c.crash("fault: old Raft file", true, s)
		s.Disk().Restore(s.Disk().Clone().With("raft", pick(c.run, s.images...)))
		return
	case old:
		c.crash("fault: old disk", true, s)
		s.Disk().Restore(pick(c.run, s.images...))
	case c.oneIn(2):
		c.loseRaftFile(s)
		return
	default:
		c.crash("fault: empty disk", true, s)
		s.Disk().Wipe()
	}
	c.forgetDisk(s)
}

// forgetDisk notes that a server no longer has what was saved before the disaster.
func (c *cluster) forgetDisk(s *server) {
	maps.DeleteFunc(c.holdings, func(h holding, _ heldLog) bool { return h.server == s })
	for p := range c.treasure {
		c.treasure[p].keepers = slices.DeleteFunc(c.treasure[p].keepers, func(keeper *server) bool { return keeper == s })
	}
}

// awaitRescue has an operator run baton recover again and again, at first amid mishaps, until every partition serves.
func (c *cluster) awaitRescue() error {
	operating := true
	c.every(pick(c.run, 300*time.Millisecond, time.Second, 3*time.Second), func() bool {
		if operating {
			c.runRecover(&operating)
		}
		return operating
	})
	if err := c.endure(pick(c.run, 0, 2*time.Second, 6*time.Second)); err != nil {
		return err
	}
	var since time.Duration
	c.every(50*time.Millisecond, func() bool {
		if !c.rescued() {
			since = 0
		} else if since == 0 {
			since = c.world.Now()
		}
		return operating
	})
	err := c.await("every partition to serve after the disaster", settleTime, func() bool { return since != 0 && c.world.Now()-since > time.Second })
	operating, c.rescuing = false, false
	c.endDisaster()
	return err
}

// runRecover takes one step as baton recover would.
func (c *cluster) runRecover(operating *bool) {
	pick(c.run, c.present()...).ask(admin.Request{Op: admin.OpStatus}, func(answer any, err error) {
		if err != nil {
			return
		}
		status := answer.(*admin.Status)
		up := slices.DeleteFunc(slices.Clone(status.Nodes), func(n admin.Node) bool { return !n.Up })
		c.world.After(c.upTo(100*time.Millisecond), func() {
			switch {
			case !*operating:
			case status.Controller != "":
				pick(c.run, c.present()...).ask(admin.Request{Op: admin.OpRecover, Keep: c.preferred}, func(_ any, err error) {
					if err != nil && strings.Contains(err.Error(), "--keep") {
						c.counts["rivals met"]++
					}
				})
				for _, n := range c.latest.Nodes {
					if n.Drained { // too few may be left to hold the copies
						c.operate(admin.Request{Op: admin.OpUndrain, Node: n.Name})
					}
				}
			case 2*len(up) > len(status.Nodes):
				c.did("operation: forced vote")
				c.forceVote(c.present())
			}
		})
	})
}

// forceVote tells the servers to vote, and one of them to make a new map if none has one.
func (c *cluster) forceVote(servers []*server) {
	voters := make([]admin.Voter, len(servers))
	for i, s := range servers {
		s.ask(admin.Request{Op: admin.OpVote}, func(answer any, err error) {
			if err != nil {
				return
			}
			voters[i] = *answer.(*admin.Voter)
			if chosen, remap := admin.Remapper(voters); chosen >= 0 {
				c.did("operation: new map", servers[chosen])
				servers[chosen].ask(remap, func(any, error) {})
			}
		})
	}
}

func (c *cluster) present() []*server {
	return slices.DeleteFunc(c.inService(), func(s *server) bool { return s.endAbsence != nil })
}

// rescued reports whether the nodes that are present vote in the latest line, and serve every partition.
func (c *cluster) rescued() bool {
	if slices.ContainsFunc(c.present(), func(s *server) bool { return !s.caughtUp() || s.view().Line != c.latest.Line }) {
		return false
	}
	for p, e := range c.latest.Used() {
		if s := c.serverOf(e.Active.Node); s.endAbsence != nil || !s.memberOf(e) || c.whyStuck(p, e) != "" {
			return false
		}
	}
	return true
}

// readmitTheMissing brings them back once there are new writes to lose. No operator helps from here on.
func (c *cluster) readmitTheMissing() error {
	if err := c.pass(3 * time.Second); err != nil {
		return err
	}
	for _, s := range c.inService() {
		c.world.After(c.upTo(500*time.Millisecond), s.comeBack)
	}
	return inTurn(func() error { return c.endure(pick(c.run, 0, 3*time.Second)) }, func() error { return c.pass(time.Second) }, c.settle)
}

func (s *server) reachable() bool { return s.endAbsence == nil && s.faults == 0 }

func (s *server) copyOf(p int) *partition.Copy {
	return s.node.Keeper().Copies.Peek(record.PartitionID(p))
}

func (c *cluster) findTreasure() []trove {
	all := make([]trove, len(c.latest.Entries))
	for p, e := range c.latest.Used() {
		for _, s := range c.inService() {
			if !s.memberOf(e) {
				continue
			}
			t := &all[p]
			if saved := s.copyOf(p).Marks().Saved; saved > t.saved {
				t.saved, t.branch = saved, s.copyOf(p).FailoverLog().At(saved)
			}
			t.keepers = append(t.keepers, s)
		}
	}
	return all
}

// guardTreasure requires every active to hold what was saved before the disaster.
func (c *cluster) guardTreasure() {
	for p, t := range c.treasure {
		e := c.latest.Entries[p]
		if e.Epoch == 0 && c.latest.AwaitsRecovery() && !slices.ContainsFunc(t.keepers, (*server).reachable) {
			c.treasure[p] = trove{} // an old map does not know the database, and nobody can tell of it
		}
		if t.saved == 0 || e.Epoch == 0 {
			continue
		}
		s := c.serverOf(e.Active.Node)
		if !s.memberOf(e) || s.copyOf(p).Marks().Opened != e.Epoch {
			continue
		}
		if log := s.copyOf(p).FailoverLog(); s.copyOf(p).Marks().Last < t.saved || log.Find(t.saved) >= 0 && log.At(t.saved) != t.branch {
			c.violate("recover: %s serves partition %d without record %d, which was saved, and spared on %v", s, p, t.saved, t.keepers)
		}
	}
}

// judgeForced holds a forced recovery to the best copy on any node that is up. Only if none of the spared ones is among
// those may saved writes be given up.
func (c *cluster) judgeForced(m *partmap.Map, p int) {
	forced := forcing{epoch: m.Entries[p].Epoch}
	c.forced[p] = forced
	if !c.rescuing {
		c.violate("recover: partition %d was forced again after the cluster had been rescued", p)
	}
	up := func(s *server) bool { return !m.NodeNamed(s.Name()).Down }
	if !slices.ContainsFunc(c.treasure[p].keepers, up) {
		c.treasure[p] = trove{}
	}
	end := func(s *server) (end []uint64) {
		n := m.NodeNamed(s.Name())
		if !up(s) || !s.memberOf(&partmap.Entry{Set: []partmap.Member{{Node: n.ID, Boot: n.Boot}}}) {
			return nil
		}
		if s.copyOf(p).Void() {
			return nil
		}
		last := s.copyOf(p).Marks().Last
		return []uint64{uint64(s.copyOf(p).FailoverLog().At(last)), uint64(last)}
	}
	c.world.After(0, func() {
		winner := c.serverOf(m.Entries[p].Active.Node)
		if end(winner) != nil {
			forced.kept = new(winner.logEnd(p))
			c.forced[p] = forced
			c.markKept(p)
			c.noteRevival(p, winner.copyOf(p), m.Entries[p].Epoch)
		}
		for _, s := range c.inService() {
			if kept := end(winner); kept != nil && slices.Compare(end(s), kept) > 0 {
				c.violate("recover: partition %d restarts from %s at %x, though %s is at %x", p, winner, kept, s, end(s))
			}
		}
	})
}

// crossLines takes a map that is not of the latest line. A later line starts a new ledger. An earlier one may go on for
// a while, among nodes that have not heard, but must stay below the numbers of the latest.
func (c *cluster) crossLines(s *server, m *partmap.Map) {
	if c.maps[m.Index] != nil {
		return
	}
	c.tracef("%s: map %d of line %d: %s", s, m.Index, m.Line, describe(m))
	c.maps[m.Index] = m
	earlier, later := m, c.latest
	if m.Line > c.latest.Line {
		if !c.rescuing {
			c.violate("raft: %s has started a new line of maps, with no disaster", s)
		}
		c.counts["lines of maps"]++
		earlier, later = c.latest, m
		next := newLedger(c.run)
		next.maps, next.latest = c.maps, m
		c.ledger = next
	}
	// A line that knows nothing of the last one starts higher only by the seconds between them (rule 10).
	seconds := time.Duration(later.Line-earlier.Line) * time.Microsecond / time.Second
	forgotten := earlier.Line != 0 && later.LineEpoch >= earlier.LineEpoch+record.Epoch(seconds) && later.LineEpoch < partmap.EpochPast(earlier.LineEpoch)
	for p, e := range earlier.Used() {
		if id := (epochID{uint64(p), uint64(e.Epoch)}); c.epochs[id] == nil {
			c.epochs[id] = &epoch{}
		}
		if e.Epoch >= later.LineEpoch && !e.Active.IsPlaceholder() && !forgotten || earlier.Index >= later.Line {
			c.violate("raft: map %d, with epoch %d, is not outnumbered by line %d", earlier.Index, e.Epoch, later.Line)
		}
	}
	for p, e := range later.Used() {
		if id := (epochID{uint64(p), uint64(e.Epoch)}); c.epochs[id] == nil {
			c.epochs[id] = &epoch{}
		}
	}
}

// inDoubt reports that an election may rest on forgotten votes and entries, or belongs to an earlier line.
func (c *cluster) inDoubt(l logLine) bool {
	return c.rescuing || c.treasure != nil && (l.message != "won an election" || l.number("entries") < c.latest.Line)
}
