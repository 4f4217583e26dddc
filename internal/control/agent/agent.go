// Package agent is a node's control plane. On one loop it exchanges heartbeats and leases
// with its peers, keeps the map, lets the copies act on it, reports to the controller, and is
// the controller while it leads the Raft group. No client command comes here.
package agent

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/baton/internal/control/consensus"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/peer"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/replication"
	"example.com/baton/internal/storage/journal"
	"example.com/baton/internal/storage/record"
)

// ErrRemoved stops a node that an operator has removed.
var ErrRemoved = errors.New("this node has been removed from the cluster")

// Node is what an agent needs of the rest of its node. It is called on the agent's loop, and must not block.
type Node interface {
	// Do starts the work that a round of ticks has left.
	Do(*partition.Duties)
	// MapChanged is told each map after the copies have been.
	MapChanged(*partmap.Map)
	// Full says which limit the node is at.
	Full() partition.Limit
	// Work returns a number that changes whenever a worker does anything.
	Work() uint64
	// Stuck reports that some worker makes no progress.
	Stuck() bool
	Census(Question) *Census
	Fail(error)
}

// Config is an agent's settings.
type Config struct {
	Endpoint       *peer.Endpoint
	Profile        partmap.Profile
	Loop           *loop.Loop
	Node           Node
	Links          *replication.Links
	Copies         *partition.Table
	Journal        *journal.Journal
	Clock          *Clock
	Map            *atomic.Pointer[partmap.Map]         // starts as a directory; only the agent stores to it
	Observe        func(*partmap.Map, *consensus.Delta) // may be nil
	FailureTimeout time.Duration
	RebuildAfter   time.Duration
	Log            *slog.Logger
}

// Agent belongs to its loop. Its exported methods may be called by any thread.
type Agent struct {
	Config
	host     host.Host
	self     partmap.Member
	task     *loop.Task
	interval time.Duration // between heartbeats and ticks, except at rest
	ranAt    host.Instant
	beatAt   host.Instant
	pace
	overload

	peers map[partmap.NodeID]*contact
	order []*contact // by id
	group *consensus.Group

	view    *partmap.Map
	told    *partmap.Map         // the last that the copies were given
	own     []record.PartitionID // those that told gives or plans for this node, in order
	deltas  []*consensus.Delta
	encoded []byte // view, if a subscriber has needed it whole
	subscriber

	leading

	held       []*partition.Copy
	isHeld     []bool
	attention  atomic.Bool
	tickAt     host.Instant
	duties     partition.Duties
	ticked     *partmap.Map // the view at the last round of ticks
	tickedAt   host.Instant
	unpinnedAt host.Instant // when granting leases last found no copy pinned
	stopping   bool
	round      handOverRound
	reporting
	relay
	calls
	leader  atomic.Uint32 // the controller, as far as this node knows
	problem atomic.Pointer[string]

	guide     atomic.Uint32
	inTouchAt host.Instant
}

// New opens the node's Raft state. Call Start once the copies are loaded.
func New(cfg Config) (*Agent, error) {
	a := &Agent{
		Config: cfg, host: cfg.Endpoint.Host, self: cfg.Endpoint.Member, interval: cfg.FailureTimeout / 8,
		peers: map[partmap.NodeID]*contact{}, view: cfg.Map.Load(), told: cfg.Map.Load(), isHeld: make([]bool, cfg.Copies.Partitions()),
	}
	a.period = a.interval
	a.task, a.pending = cfg.Loop.NewTask(a.run), map[uint64]func(*Response){}
	group, m, err := consensus.Open(consensus.Config{
		Host: a.host, Loop: cfg.Loop, Self: a.self, Timeout: cfg.FailureTimeout, Wake: a.task, Fail: cfg.Node.Fail, Log: cfg.Log,
		View: func() *partmap.Map { return a.view }, Applied: a.setMap,
		Send: func(to partmap.NodeID, m *consensus.Message) { a.send(to, &message{Consensus: m}) },
	})
	if a.group = group; m != nil {
		a.setMap(m, nil)
	}
	return a, err
}

// Start begins the agent's work.
func (a *Agent) Start() {
	a.Loop.Do(func() {
		for _, c := range a.Copies.All() {
			a.hold(c)
		}
		a.ranAt = a.host.Now()
		a.watchPeers(a.ranAt)
		a.run()
	})
}

// Post asks for a round of ticks.
func (a *Agent) Post() {
	a.attention.Store(true)
	a.task.Post()
}

// Controller returns the controller, or 0 if this node knows of none.
func (a *Agent) Controller() partmap.NodeID { return partmap.NodeID(a.leader.Load()) }

// Problem says why this node does not vote, if it should and does not.
func (a *Agent) Problem() string {
	if p := a.problem.Load(); p != nil {
		return *p
	}
	return ""
}

// StartStopping tells the cluster that this node is about to exit.
func (a *Agent) StartStopping() {
	a.Loop.Do(func() {
		a.stopping = true
		a.Post()
	})
}

// Vote ends this node's wait for reports after a restart.
func (a *Agent) Vote() { a.Loop.Do(a.group.Vote) }

func (a *Agent) run() {
	if a.ranAt == 0 {
		return
	}
	now := a.host.Now()
	if gap := now.Sub(a.ranAt); gap > a.period+a.interval {
		a.paused(gap-a.period, now)
	}
	a.ranAt = now
	if a.Node.Stuck() {
		a.chooseGuide(now)
		a.tick(now)                       // so that the leases lapse, and the streams end
		a.task.RunBy(now.Add(a.interval)) // silence gets this node failed over
		return
	}
	next := a.group.Run(now)
	a.findController(now)
	if a.told != a.view {
		a.tellCopies(now)
	}
	due := now >= a.beatAt
	if due {
		a.beat(now)
		a.chooseGuide(now)
	}
	if a.attention.Swap(false) || due || now >= a.tickAt {
		a.tick(now)
	}
	a.task.RunBy(min(next, a.beatAt, a.tickAt, a.report(now), a.passOn(now), a.decide(now)))
}

// paused keeps this node from blaming others for time in which it was not listening.
func (a *Agent) paused(gap time.Duration, now host.Instant) {
	for _, p := range a.order {
		p.heardAt = min(p.heardAt.Add(gap), max(p.heardAt, now))
	}
	if a.controller != nil {
		a.controller.Paused(gap, now)
	}
}

func (a *Agent) findController(now host.Instant) {
	term, leads := a.group.Leading()
	if a.controller != nil && (!leads || term != a.term) {
		a.controller.Close()
		a.leading = leading{}
	}
	if a.controller == nil && leads {
		a.Log.Info("this node is the controller", "term", term)
		a.term, a.controller = term, controller.New(controller.Config{
			Self: a.self.Node, FailureTimeout: a.FailureTimeout, RebuildAfter: a.RebuildAfter, Log: a.Log, Resign: a.resign,
			Probe: func(id, via partmap.NodeID, asked host.Instant) {
				a.send(via, &message{Probe: &probe{To: id, Asked: asked}})
			},
		}, now)
		for _, r := range a.early {
			a.giveReport(r.via, r.signedReport, now)
		}
	}
	if leads || a.group.Leader() != a.self.Node {
		a.early = nil
	}
	leader := a.group.Leader()
	if leader == a.self.Node && !leads {
		leader = 0
	}
	if leader = a.subscribe(leader, now); leader != a.Controller() {
		a.leader.Store(uint32(leader))
		a.reported, a.probed, a.prober = nil, 0, 0
		a.beatAt, a.announce = now, true // subscribers learn of it by heartbeat
		for _, p := range a.order {
			p.report = nil
		}
	}
	if problem := a.group.Abstaining(); problem != a.Problem() {
		a.problem.Store(&problem)
	}
}
