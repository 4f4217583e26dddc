// Package controller is the policy of the Raft group's leader: from the map and the nodes' reports, it decides the next
// command. It does no I/O. A wrong decision can cost time but never break a promise, because whichever nodes it
// suspects, its commands keep to the rules for a new epoch (see nextEntry).
//
// Decide builds each command as a draft, in these steps:
//
//	which nodes are down, cut off or slow   nodes.go, trial.go, standing.go
//	joins and operators' requests           requests.go
//	where the copies belong                 plan.go, memory.go, copies.go
//	each partition's next epoch             roles.go, slow.go, recovery.go, floors.go, spares.go, donors.go
//	a standby, and its promotion            standby.go
//	an operator's forced recovery           force.go, fence.go, rivals.go, unlisted.go
package controller

import (
	"cmp"
	"log/slog"
	"reflect"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/format"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/record"
)

// Report is all that a node has to tell the controller. Each replaces the last.
type Report struct {
	Profile     partmap.Profile
	MapIndex    uint64
	Probed      host.Instant         `cbor:",omitempty"` // when this controller sent the last probe that the node got
	Surveyed    uint64               `cbor:",omitempty"` // the map that its Answers had taken account of by then
	Stopping    bool                 `cbor:",omitempty"`
	Loading     bool                 `cbor:",omitempty"` // it has copies that it cannot describe yet, and gives no Memory
	Unreachable []partmap.Member     `cbor:",omitempty"`
	Slow        []Laggard            `cbor:",omitempty"`
	Overdue     []partmap.NodeID     `cbor:",omitempty"` // its map has shown them down or slow for the whole grace period
	Unreliable  []partmap.NodeID     `cbor:",omitempty"` // they have been cut off from it, or flapping, for that long
	Opening     int                  `cbor:",omitempty"`
	Changing    bool                 `cbor:",omitempty"` // an epoch that it has only just learned of is not open yet
	Proposals   []partmap.Proposal   `cbor:",omitempty"`
	Answers     []partmap.Answer     `cbor:",omitempty"`
	Stalls      []partmap.Stall      `cbor:",omitempty"`
	StuckFills  []partmap.Stall      `cbor:",omitempty"` // all the fills that a partition waits for, if none advances
	Asking      []record.PartitionID `cbor:",omitempty"`
	Awaited     []partmap.Donor      `cbor:",omitempty"`
	Lacking     []record.PartitionID `cbor:",omitempty"`
	Full        admit.Shortage       `cbor:",omitempty"`
	Starved     bool                 `cbor:",omitempty"` // its disk has lost its reserve
	Crowded     bool                 `cbor:",omitempty"` // it has no room for what it is Lacking
	Ahead       *Ahead               `cbor:",omitempty"`
	Stamped     format.Level         `cbor:",omitempty"` // the level of its folder, while that is above its map's
	Steps       bool                 `cbor:",omitempty"` // it is a standby's, and its clock would step to a new skew. That of v0.5.0 would not.
	Defers      bool                 `cbor:",omitempty"` // its actives admit no node that a set DoesWithout. Those of v0.5.0 would.
	Memory      Memory
	// Floors are those of the epochs that it has opened last, while a restore is unfinished. Otherwise rounds gather them.
	Floors []partmap.Floor `cbor:",omitempty"`
}

// Equal reports whether two reports say the same.
func (r *Report) Equal(other *Report) bool { return reflect.DeepEqual(r, other) }

// Config is a controller's settings.
type Config struct {
	Self partmap.NodeID
	// Predecessor is the last controller that this node followed, or 0.
	Predecessor partmap.NodeID
	Timing      *timing.Config
	// Probe asks a node to report at once, and to echo the time. It goes through via, which may be that node.
	Probe func(id, via partmap.NodeID, asked host.Instant)
	// Refuses reports that nothing has listened at a node's address since it was last heard.
	Refuses func(partmap.NodeID) bool
	// Crowded reports that most of this node's peers are short of cores.
	Crowded func(now host.Instant) bool
	// Logged lists the voters that are known to have a Raft index on disk.
	Logged func(index uint64) []partmap.NodeID
	// Resign asks for another controller.
	Resign func()
	Log    *slog.Logger
	// Floors are those in the Raft log. The controller takes them over.
	Floors partmap.Floors
}

// Controller lasts for one term. What it knows beyond the map, it learns again from reports.
type Controller struct {
	Config
	// Timeout is how long a node may keep something waiting, as measured. It may be zero.
	Timeout time.Duration
	// Lag is how much longer than usual it takes to hear from many starved nodes, as measured. It is mostly zero.
	Lag time.Duration

	began    host.Instant
	since    host.Instant  // the end of its last long pause, or else began
	paused   time.Duration // the total of its pauses
	nodes    map[partmap.NodeID]*nodeState
	requests []*Request
	inFlight []*Request // in the last command proposed
	base     uint64     // of that command

	formerPlans []formerPlan // oldest first; an operator's change of the plan drops them

	unsettled unsettled
	overload  overload
	stuck     map[record.PartitionID]stuckFills
	hung      map[record.PartitionID]stuckFills // likewise, of those that serve
	fence     fence
	floors    floors
	dirty     bool
	accusing  bool   // a report has made a new accusation since the last inquiry
	decided   uint64 // the map's index at the last decision
	judged    uint64 // a map with this index or more shows which nodes are live, as of the last decision
	decideAt  host.Instant
	skew      struct{ fromMs, toMs int64 } // the last correction asked for
	steppedAt host.Instant                 // when a standby's clocks were last told to step
	waveAt    host.Instant                 // when moves last started fills
	refitAt   host.Instant                 // when the plan is next checked against the nodes' memory
}

// New returns the controller of a term that has just begun.
func New(cfg Config, now host.Instant) *Controller {
	return &Controller{
		Config: cfg, began: now, since: now, nodes: map[partmap.NodeID]*nodeState{}, stuck: map[record.PartitionID]stuckFills{},
		hung: map[record.PartitionID]stuckFills{}, floors: floors{known: cfg.Floors},
	}
}

// Report takes a node's report, and says whether Decide has news.
func (c *Controller) Report(from partmap.Member, r *Report, now host.Instant) bool {
	s := c.state(from.Node)
	c.dirty = c.dirty || s.report == nil || s.boot != from.Boot || s.probedAt != 0 || s.downAt != 0 || !s.report.Equal(r)
	if s.report == nil || r.Probed != s.report.Probed {
		s.answeredAt = now
	}
	if s.probedAt != 0 {
		s.answerTook = now.Sub(s.probedAt)
	}
	c.accusing = c.accusing || len(r.Unreachable) > 0 && (s.report == nil || !slices.Equal(r.Unreachable, s.report.Unreachable))
	s.pausedByThen = c.paused
	s.report, s.boot, s.heardAt, s.probedAt, s.via = r, from.Boot, now, 0, 0
	return c.dirty
}

// Relayed is Report for a node that is up, and whose upstream passed the report on. It may have waited
// there, so it says nothing of a node that has since been judged, restarted or probed.
func (c *Controller) Relayed(via partmap.NodeID, from partmap.Member, r *Report, now host.Instant) bool {
	s := c.state(from.Node)
	if s.downAt != 0 || s.report != nil && s.boot != from.Boot || r.Probed < s.probedAt {
		return false
	}
	news := c.Report(from, r, now)
	s.via = via
	return news
}

// Paused tells the controller that it has not run for a while, so that it does not hold that silence against other
// nodes.
func (c *Controller) Paused(gap time.Duration, now host.Instant) {
	if c.paused += gap; gap > c.Timing.Silence/4 {
		c.since = now
	}
}

// CorrectSkew asks to change the map's SkewMs, if that is still fromMs.
func (c *Controller) CorrectSkew(fromMs, toMs int64) {
	c.skew.fromMs, c.skew.toMs, c.dirty = fromMs, toMs, true
}

// draft is a command being put together.
type draft struct {
	*Controller
	*partmap.Command
	before *partmap.Map
	// planned has the nodes that the plan was made for.
	planned *partmap.Map
	// m is the map after the command's changes to nodes and plan so far.
	m       *partmap.Map
	now     host.Instant
	again   host.Instant
	forced  map[record.PartitionID]bool // fenced or recovered by an operator in this command
	filling map[partmap.NodeID]int      // copies that each node is sending or taking; nil between waves
	started int                         // fills in this wave
	peers   map[[2]partmap.NodeID]bool  // pairs that share a partition in the plan; nil until needed
	relied  map[partmap.NodeID]bool     // the answers of reliesOn so far
	ledger  ledger
}

func (d *draft) setNode(n *partmap.Node) {
	d.Nodes = append(slices.DeleteFunc(d.Nodes, func(other *partmap.Node) bool { return other.ID == n.ID }), n)
}

func (d *draft) refresh() {
	changes := d.Changes
	d.Changes = nil
	d.m, d.Changes = d.before.Apply(d.Command, d.before.Index), changes
}

// Decide returns the next command, if any, and when to ask again. Call it only when the last
// command has been applied to m.
func (c *Controller) Decide(m *partmap.Map, now host.Instant) (*partmap.Command, host.Instant) {
	if applied := m.Index != c.base; !applied || m.Leaver == 0 { // a removal is done only with the next command
		c.answer(applied)
	}
	if !c.dirty && m.Index == c.decided && now < c.decideAt {
		return nil, c.decideAt
	}
	d := &draft{Controller: c, Command: &partmap.Command{Base: m.Index}, before: m, planned: m, m: m, now: now, again: now.Add(c.Timing.Review)}
	d.forced = map[record.PartitionID]bool{}
	c.dirty, c.decided, c.base = false, m.Index, m.Index
	c.judged = cmp.Or(c.judged, m.Index)
	c.fence.note(m)
	if d.outnumber() {
		return d.Command, d.again
	}
	if !m.Formed {
		d.hearFirstFloors()
	}
	d.listUnlisted()
	d.judgeNodes()
	d.correctSkew()
	d.raiseLevel()
	d.serveRequests()
	if m.LaidOut() {
		d.replanIfNeeded()
		d.reconcile()
	}
	if d.Empty() {
		d.chooseVoters()
	}
	if d.Empty() && !m.LaidOut() {
		d.layOut()
	}
	d.Confirm = m.Leaver != 0
	if c.decideAt = d.again; d.Empty() {
		c.answer(true)
		if c.dirty {
			return nil, now
		}
		return nil, d.again
	}
	return d.Command, d.again
}

func (d *draft) correctSkew() {
	if s := d.skew; s.fromMs == d.m.SkewMs && s.toMs != s.fromMs {
		d.SkewByMs = s.toMs - s.fromMs
		d.Log.Warn("the nodes' clocks have been set, so times of day are converted from now on", "by", time.Duration(-d.SkewByMs)*time.Millisecond)
	}
	d.skew.toMs = d.skew.fromMs
}

// Close ends the term.
func (c *Controller) Close() {
	c.inFlight, c.requests = append(c.inFlight, c.requests...), nil
	c.answer(false)
}

// Retry says that the last command could not be proposed.
func (c *Controller) Retry() { c.dirty = true }
