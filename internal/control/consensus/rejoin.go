package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
)

// rejoin lets a restarted node vote again, although its disk may have forgotten votes and entries.
//
// The node takes no part in Raft at first. It canvasses the other voters for their term and log, and waits for N −
// majority + 1 reports. Any majority that it was once part of includes one of those reporters, so the reports cover all
// that it may have forgotten. It then counts as having voted in their highest term, and votes for no log that is behind
// their best one, which is called the floor.
//
// The leader of that term may still hold an acknowledgement from before the restart, and count it towards a commit.
// There are two ways to rule that out. Either the leader reports too, and vouches that this node's log is as long as it
// remembers. Or the reporters first move to the next term, which deposes it. A new leader remembers no
// acknowledgements, so a node with an old or empty disk needs no new Raft id.
//
// The voters may have changed too. A change is committed by the voters before it. So the node needs enough reports from
// the voters of the last map in its own log, and from each later set of voters that a report shows. It may skip to a
// later set only by putting that map in its log: see adoptView. And the voters from before a change may still act for a
// while after it: see voters.go. A voter that lost its vote while it was dead may have to report too: see excused.go.
//
// A voter that is known to have lost its disk covers nothing, so its report counts only once it has had its own. If
// there are so many of those that all the voters together are too few, they vote anyway, in a new line: see lines.go.
type rejoin struct {
	abstaining bool
	wanted     bool // a leader takes this node for a voter
	floor      position

	emptied, emptiedOnDisk bool // it has lost its disk, and has not had its reports since

	canvass  *Canvass // nil unless reports are being collected
	reports  map[partmap.NodeID]*Standing
	askAt    host.Instant
	enoughAt host.Instant
	yieldAt  host.Instant // when it first left an election to the others
	floorAt  host.Instant
	problem  string

	moveTo uint64 // a term to enter, with no vote left in it
	spent  uint64 // a term in which the earlier boot may have voted
	asks   []ask

	claims uint64 // the edition of the address book that was last heeded
}

// Canvass asks a voter for its Standing.
type Canvass struct {
	Nonce  uint64
	MoveTo uint64 // a term to enter first
	Last   position
}

// Standing is a voter's report, of state that is on its disk.
type Standing struct {
	Nonce   uint64
	Term    uint64
	Last    position
	Vouches bool
	// Electing says that it votes, and has no leader.
	Electing bool `cbor:",omitempty"`
	// Emptied says that it has lost its disk, and has not had its reports since. Doubted says that it votes all the same.
	Emptied, Doubted bool `cbor:",omitempty"`
	// Sound says that it has not restarted, or has since learnt that its log is whole.
	Sound bool `cbor:",omitempty"`
	// Applied and Logged are the voters in its map, and after the rest of its log.
	Applied, Logged voters
}

type ask struct {
	from partmap.NodeID
	*Canvass
}

// Abstaining says why the node does not vote yet, if it is a voter that does not.
func (g *Group) Abstaining() string { return g.problem }

// Vote ends the wait for reports, at an operator's command. A leader that this elects starts a new line.
func (g *Group) Vote() {
	g.outbidRival()
	if now := g.Host.Now(); g.abstaining && (g.wanted || g.View().InElectorate(g.Self.Node)) || g.belowFloor(now) {
		g.doubted = true
		g.conclude(now)
	}
}

// belowFloor reports that the node has long had no leader, and may support no log like its own. Only new reports can
// lower its floor, so it waits for them as if it had restarted.
func (g *Group) belowFloor(now host.Instant) bool {
	return !g.abstaining && g.vacantAt != 0 && g.last().behind(g.floor) && now.Sub(max(g.vacantAt, g.floorAt)) >= g.Timing.ElectionStall
}

// HeedClaims makes a candidate ask for its votes again if a process has been replaced since the last call. That process may have
// voted for this node after its successor collected reports. Call it before Step, with the address book's edition.
func (g *Group) HeedClaims(edition uint64, now host.Instant) {
	if edition != g.claims {
		g.claims = edition
		g.ballot.start(spreading, now)
	}
}

// admits filters Raft's messages.
func (g *Group) admits(m *pb.Message) bool {
	g.wanted = true
	switch kind := m.GetType(); {
	case g.abstaining || g.mustMove():
		return false
	case kind == pb.MsgVote || kind == pb.MsgPreVote:
		return !position{m.GetLogTerm(), m.GetIndex()}.behind(g.floor)
	case kind == pb.MsgTimeoutNow:
		return !g.last().behind(g.floor)
	case g.doubted && fromLeader(m) && m.GetTerm() >= g.hard.Term:
		g.abstaining, g.canvass = true, nil
		return false
	case kind == pb.MsgHeartbeat && m.GetCommit() > g.last().Index && m.GetTerm() >= g.hard.Term:
		// The leader remembers more than there is, and the library would panic. That takes too many old disks.
		g.abstaining = true
		return false
	}
	return true
}

func (g *Group) runRejoin(now host.Instant) host.Instant {
	self := g.View().Node(g.Self.Node)
	switch {
	case g.abstaining && self != nil && self.FirstBoot == g.Self.Boot:
		g.abstaining, g.problem = false, ""
		return host.Never
	case g.abstaining && !g.wanted && (self == nil || !self.Voter):
		g.canvass, g.problem = nil, ""
		return host.Never
	case g.abstaining:
	case g.doubted && g.isExcused(): // it stays ready for a line in which it votes
		return host.Never
	case g.doubted:
	case !g.belowFloor(now):
		g.canvass = nil
		return host.Never
	}
	if g.current == nil {
		if g.abstaining {
			g.problem = "it has lost its map, and votes only once another node has sent one"
		}
		return host.Never
	}
	// The floor may rest on entries that were never committed and that no live voter holds,
	// so a node whose elections stall collects reports again too.
	if g.canvass == nil {
		g.startRound(0)
	}
	return g.collect(now)
}

func (g *Group) startRound(moveTo uint64) {
	g.canvass = &Canvass{Nonce: g.Host.Random(), MoveTo: moveTo, Last: g.last()}
	g.reports, g.askAt, g.enoughAt = map[partmap.NodeID]*Standing{}, 0, 0
}

func (g *Group) heardStanding(from partmap.NodeID, s *Standing) {
	if g.canvass != nil && s.Nonce == g.canvass.Nonce {
		g.reports[from] = s
	}
}

func (g *Group) collect(now host.Instant) host.Instant {
	silent, lacking := g.tally()
	term, vouched := g.highestTerm()
	switch {
	case lacking > 0 && (g.abstaining && g.waitsInVain(silent) || g.belowFloor(now) && (g.doubted || g.waitsInVain(silent))):
		g.Vote()
		return now
	case lacking > 0:
		g.enoughAt = 0
		if g.abstaining {
			g.problem = fmt.Sprintf("it has restarted, and votes only once %d more of the voters have reported to it", lacking)
		}
	case g.doubted && !g.abstaining:
		g.abstaining = true
		g.startRound(0)
		return now
	case g.doubted && (g.writing || g.raft.HasReady()): // a vote that it has cast must still go out as doubted
		return now.Add(g.Timing.Canvass)
	case !g.abstaining || g.canvass.MoveTo != 0 || vouched || len(g.reports) == 0:
		if g.doubted {
			g.doubted = false
			g.restartRaft() // which ends any candidacy
		}
		g.conclude(now)
		return now
	case g.enoughAt == 0 && len(silent) > 0:
		g.enoughAt = now
	case len(silent) == 0 || now.Sub(g.enoughAt) >= g.Timing.LeaderReport:
		if g.yields(now) {
			g.startRound(0)
			g.askAt = now.Add(g.Timing.Canvass)
			return g.askAt
		}
		g.startRound(term + 1)
		return now
	}
	if now >= g.askAt {
		g.askAt = now.Add(g.Timing.Canvass)
		for _, id := range silent {
			g.Send(id, g.stamped(&Message{Canvass: g.canvass}))
		}
	}
	return g.askAt
}

// waitsInVain reports whether the reports that this node lacks can never come, since they are those of voters that have
// lost their disks and lack their own. Such a voter finds that out first, and the others hear it from them.
func (g *Group) waitsInVain(silent []partmap.NodeID) bool {
	return !slices.ContainsFunc(silent, func(id partmap.NodeID) bool {
		return g.reports[id] == nil || !g.emptied && !g.reports[id].Doubted
	})
}

// yields reports whether the others can elect a leader without this node, which would then vouch for it. Moving them to
// the next term would end that election, and after a power cut each voter that came back would do so in turn.
func (g *Group) yields(now host.Instant) bool {
	electing := 0
	for _, s := range g.reports {
		if s.Electing {
			electing++
		}
	}
	if electing <= len(g.current.Voters())/2 {
		return false
	}
	g.yieldAt = cmp.Or(g.yieldAt, now)
	return now.Sub(g.yieldAt) < g.Timing.Candidacy
}

// adoptView makes the node's newest map part of its log, if there is no leader to send it, and either it has other
// voters or the node might be elected without it. Like answerCanvasses, it runs while all of Raft's state is on disk.
func (g *Group) adoptView() (changed bool) {
	view := g.View()
	if view.Index <= g.applied.Index || g.Leader() != 0 || !g.votesIn(view) && !g.votesIn(g.current) {
		return false
	}
	// Never adopt a map in which this node is the only voter: it may be long out of date, and the node would then ask
	// nobody.
	ids, at := view.Voters(), position{view.Term, view.Index}
	missing := g.positionOf(at.Index) != at
	if slices.Equal(ids, []partmap.NodeID{g.Self.Node}) || slices.Equal(ids, votersOf(g.current).IDs) && (!missing || g.abstaining) {
		return false
	}
	if missing {
		g.replaceLog(at, view)
	}
	if g.hard.Commit = at.Index; g.hard.Term < at.Term {
		g.hard.Term, g.hard.Vote = at.Term, uint64(g.Self.Node)
	}
	g.restartRaft()
	g.write(nil, missing, func() {})
	return true
}

// tally returns the voters that have given no report that counts, and how many more reports are needed.
func (g *Group) tally() (silent []partmap.NodeID, lacking int) {
	own := g.standing(&Canvass{}, 0)
	newest, later := own.Applied, []voters{own.Logged}
	for _, id := range slices.Sorted(maps.Keys(g.reports)) {
		s := g.reports[id]
		if later = append(later, s.Applied, s.Logged); s.Applied.Index > newest.Index {
			newest = s.Applied
		}
	}
	later = slices.DeleteFunc(later, func(v voters) bool { return v.Index <= own.Applied.Index })
	sets := slices.Concat(later, []voters{own.Applied, {IDs: newest.former()}})
	if last := slices.MaxFunc(sets, func(a, b voters) int { return cmp.Compare(a.Index, b.Index) }); g.needsElectorate(last) {
		sets = append(sets, last.electorate())
	}
	for _, v := range sets {
		needed := g.reportsNeeded(v)
		for _, id := range without(v.IDs, g.Self.Node) {
			// One that is just being added may not know it, and would then never ask for reports of its own.
			if s := g.reports[id]; s != nil && (!s.Emptied || id == v.Added) {
				needed--
			} else if !slices.Contains(silent, id) {
				silent = append(silent, id)
			}
		}
		lacking = max(lacking, needed)
	}
	return silent, lacking
}

func (g *Group) reportsNeeded(v voters) int {
	return min(len(v.IDs)-len(v.IDs)/2, len(without(v.IDs, g.Self.Node)))
}

func (g *Group) highestTerm() (term uint64, vouched bool) {
	term = g.hard.Term
	for _, s := range g.reports {
		term = max(term, s.Term)
	}
	for _, s := range g.reports {
		vouched = vouched || s.Vouches && s.Term == term
	}
	return term, vouched
}

func (g *Group) conclude(now host.Instant) {
	term, _ := g.highestTerm()
	g.floor, g.floorAt = position{}, now
	for _, s := range g.reports {
		if g.floor.behind(s.Last) {
			g.floor = s.Last
		}
	}
	if g.abstaining {
		g.Log.Info("voting again", "term", term, "reports", len(g.reports))
		g.moveTo, g.spent = max(g.moveTo, term), term
		g.emptied = g.emptied && g.doubted // or a restart before the new line would forget the doubt
	}
	g.abstaining, g.canvass, g.reports, g.problem, g.vacantAt = false, nil, nil, "", 0
	g.Wake.Post()
}

func (g *Group) canvassed(from partmap.NodeID, c *Canvass) {
	g.moveTo = max(g.moveTo, c.MoveTo)
	g.asks = append(slices.DeleteFunc(g.asks, func(a ask) bool { return a.from == from }), ask{from, c})
}

func (g *Group) mustMove() bool {
	return g.moveTo > g.hard.Term || g.spent == g.hard.Term && g.spent != 0 && g.hard.Vote == raft.None
}

// answerCanvasses runs while all of Raft's state is on disk. It reports whether it has changed that state.
func (g *Group) answerCanvasses(now host.Instant) (changed bool) {
	if g.mustMove() {
		g.hard.Term, g.hard.Vote = max(g.moveTo, g.hard.Term), uint64(g.Self.Node)
		g.restartRaft()
		g.write(nil, false, func() {})
		wait, _ := g.turn()
		g.vacantAt, g.campaignAt = now, now.Add(wait+g.Timing.Stagger)
		return true
	}
	if g.emptied != g.emptiedOnDisk {
		g.write(nil, false, func() {})
		return true
	}
	for _, a := range g.asks {
		g.Send(a.from, g.stamped(&Message{Standing: g.standing(a.Canvass, a.from)}))
	}
	g.asks = nil
	return false
}

func (g *Group) standing(c *Canvass, from partmap.NodeID) *Standing {
	s := &Standing{Nonce: c.Nonce, Term: g.hard.Term, Last: g.last(), Applied: votersOf(g.current), Emptied: g.emptied, Doubted: g.doubted}
	if s.Electing = !g.abstaining && g.Leader() == 0; g.current != nil {
		s.Logged, s.Sound = votersOf(g.logged()), g.sound()
	}
	if g.raft.BasicStatus().RaftState == raft.StateLeader {
		match := g.raft.Status().Progress[uint64(from)].Match
		s.Vouches = match == 0 || c.Last.Term == s.Term && c.Last.Index >= match
	}
	return s
}
