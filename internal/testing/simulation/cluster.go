package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/front/gateway"
	"example.com/baton/internal/node"
	"example.com/baton/internal/testing/check"
	"example.com/baton/internal/testing/simhost"
	"example.com/baton/internal/testing/workload"
)

const (
	spareServers    = 2
	tinySocketBytes = 2 << 10
	fewPreemptions  = 0.01
	// settleTime is how long a healed cluster may take. A node that kept failing is shunned for 30 s.
	settleTime = 60 * time.Second
	// aftermath is how long it may go on failing calls: for loads, an election, a role change, and a hold on messages.
	aftermath = 2500 * time.Millisecond
)

// shape is what a seed chooses before anything runs.
type shape struct {
	messages  bool // the clients also publish and subscribe
	crossings bool // and send transactions across slots
	bulky     bool // of which some publish, and have a value that is too large to travel
	queues    bool // and mostly use Redis streams
	sweeps    bool // or list, count and flush the keys meanwhile
	admin.Init
	node             node.Config
	zones            int
	gateways         int
	databases        int // in use, above 0
	cache            cacheShape
	gateway          gateway.Config
	pipelines        workload.Pipelines
	clientPause      time.Duration // in place of the workload's own, unless it is 0
	faults           []fault       // from which the storm's are chosen
	extraFaults      []fault       // which are in every storm
	storm            time.Duration // how long faults go on
	gap, longest     time.Duration // the mean time between faults, and the most that one lasts
	ambushOdds       int           // one in this many turning points is met by a fault; 0 for none
	drifts           bool
	mixedLeases      bool // some nodes have read-leases
	stopsClocks      bool // a pause stops the node's clock too
	ballast          bool // large values are written too
	siege            bool // one more fault follows the storm, and is held
	disaster         bool // more disks are lost than the promises cover
	upgrades         bool // an operator finishes the upgrade from its Level
	faultsWhileFresh bool // faults begin before the cluster is laid out

	loadTime func(c *cluster, snapshot string) time.Duration // is added to a copy's, unless it is nil
}

func newShape(r *run) shape {
	const ms = time.Millisecond
	nodes := pick(r, 1, 2, 3, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 6, 7)
	copies := min(nodes, pick(r, 1, 2, 2, 3, 3, 3, 3, 3, 3, 3, 4, 5))
	s := shape{
		Init: admin.Init{Nodes: nodes, Partitions: pick(r, 2, 2, 4, 8), Copies: copies, MinCopies: min(copies, pick(r, 2, 2, 2, 3))},
		node: node.Config{
			Version: "sim", Workers: pick(r, 1, 2), MaxConnections: 1000, MemoryLimit: 1 << 30,
			JournalBytes: pick[int64](r, 128<<10, 256<<10, 1<<20), HistoryBudget: pick[int64](r, 8<<10, 32<<10, 64<<10, 1<<30),
			LongBytes:      pick(r, 0, 0, 128, 4<<10),
			FailureTimeout: node.DefaultFailureTimeout, RebuildAfter: pick(r, time.Second, 3*time.Second, node.DefaultRebuildAfter),
		},
		zones: pick(r, 1, 2, 3), faults: faults, storm: 4*time.Second + r.upTo(8*time.Second),
		gap: pick(r, 150*ms, 400*ms, 800*ms, 1500*ms), longest: pick(r, 500*ms, 2000*ms, 2000*ms, 8000*ms),
		ambushOdds: pick(r, 0, 4, 16, 64), drifts: r.oneIn(3), faultsWhileFresh: r.oneIn(10),
		ballast: r.oneIn(4), siege: r.oneIn(4), disaster: r.oneIn(16),
	}
	s.node.GeneralWay = r.seed%4 == 2
	s.node.BudgetIsDefault = r.oneIn(3)
	if s.ballast {
		s.node.JournalBytes = max(s.node.JournalBytes, ballastJournalBytes)
	}
	return s
}

// cluster is one run of the family Cluster.
type cluster struct {
	*ledger
	shape       shape
	servers     []*server
	addrs       []string // for clients
	relays      []*relay
	clients     *simhost.Process
	load        *workload.Workload
	record      *check.Recorder
	epochs      map[epochID]*epoch
	parents     parents
	written     written
	timelines   map[int][]moment // by partition, if there is a limit on age
	clockSpread time.Duration    // the furthest that the nodes' clocks have been apart
	mayRise     bool             // an operator has asked to finish the upgrade
	finishing   bool             // a node has agreed to finish the upgrade
	loadedBy    time.Duration    // no load is slowed past this, unless it is 0
	plotOver    bool
	endOverload func() // nil unless the world is overloaded
	layout
	storm
	rescue
	revivals
}

// runCluster founds a cluster, lets the plot break it and bring it back, and checks the outcome.
func runCluster(r *run, shape shape, plot func(*cluster) error) error {
	c := &cluster{ledger: newLedger(r), shape: shape, epochs: map[epochID]*epoch{}, parents: parents{}}
	c.record = check.NewRecorder("sim", 0, func() int64 { return 1 + int64(r.world.Now()) })
	r.tracef("%+v", c.shape)
	c.build()
	c.startUpgrade()
	err := inTurn(c.found, func() error { return plot(c) }, c.awaitLevel, c.finishLoad, c.compareCopies, c.forgetAll)
	r.world.Close()
	c.countNaps()
	for _, s := range c.servers {
		if s.arena != nil {
			s.arena.Close()
		}
	}
	for _, e := range c.record.Events() {
		if r.trace != nil && e.Kind == check.KindCall {
			fmt.Fprintln(r.trace, "call", e.String())
		}
	}
	if err != nil {
		return err
	}
	options := check.Options{Revived: c.revived, ExpirySlack: 3 * time.Millisecond, Shortening: 0.015, HistoryAge: c.shape.node.HistoryAge, SlowestWrite: shortestTimeout}
	options.Hint, options.Aftermath = c.written.after, aftermath
	if c.shape.drifts { // the clocks of deadlines drift too
		options.ClockDrift = 0.025
		options.Shortening += options.ClockDrift
	}
	if c.shape.drifts || c.counts[clockStopped] > 0 {
		options.Skew = c.skews()
	}
	report := check.Check(c.record.Events(), options)
	for what, n := range map[string]int{
		"calls answered": report.Answered, "calls refused": report.Refused, "calls in doubt": report.Doubtful,
		"streams opened": report.Streams, "streams ended": report.Ends, "streams rolled back": report.Rollbacks,
		"streams from a snapshot": report.Snapshots, "changes": report.Changes,
		"calls through a gateway": report.Relayed, "calls through a gateway in a calm": report.Calm, "sweeps through a gateway": report.Sweeps,
		"subscriptions": report.Subscriptions, "subscriptions cut short": report.Dropped, "messages heard": report.Heard,
		"transactions across slots": report.Crossings, "flushes": report.Flushes, "calls that a gateway left in doubt": report.Unknown,
		"transactions refused in a calm, for a fault and rivals": report.Outwaited,
		"values cached": report.Cached, "keys evicted": report.Evicted,
		"groups that a hint put in order": report.Hinted,
	} {
		r.counts[what] += n
	}
	if !report.OK() {
		return errors.New(report.String())
	}
	return nil
}

// startLoad starts the clients and consumers, unless they run already.
func (c *cluster) startLoad() {
	if c.load == nil {
		config := workload.Small(c.addrs[:c.shape.Nodes])
		config.Databases, config.Cache = c.shape.databases, c.shape.cache.database
		config.Pause = cmp.Or(c.shape.clientPause, config.Pause)
		config.Pause = pick(c.run, config.Pause, config.Pause, config.Pause/3)
		config.Messages, config.Crossings, config.Sweeps = c.shape.messages, c.shape.crossings, c.shape.sweeps
		config.Bulky = c.shape.bulky
		config.AtomicBare = c.shape.gateway.Crossings && cmp.Or(c.shape.Level, format.Latest) >= format.Level5
		config.BelowLevel5 = c.surelyBelowLevel5
		if c.shape.queues {
			config.Families = []workload.Family{workload.Queues, workload.Queues, workload.Queues, workload.Strings, workload.Transactions}
		}
		if c.shape.pipelines.Clients > 0 {
			addPipelines(&config, c.shape.pipelines)
		}
		for _, g := range c.relays {
			config.Gateways, config.GatewayTimeout = append(config.Gateways, g.addr), cmp.Or(c.shape.gateway.Timeout, gateway.DefaultTimeout)
		}
		c.load = workload.Start(c.clients, c.record, config)
	}
}

func (c *cluster) finishLoad() error {
	c.startLoad()
	finished := false
	c.clients.Go(func() {
		_ = c.load.Finish() // if it fails, so does the record's check
		finished, c.written.over = true, true
	})
	return c.await("the clients to finish", 5*time.Minute, func() bool { return finished })
}

// build sets up the machines.
func (c *cluster) build() {
	w := c.world
	w.Jitter = pick(c.run, w.Jitter, w.Jitter, 2*time.Millisecond)
	w.Preempt, w.MaxPreempt = pick(c.run, fewPreemptions, 0.05, 0.2), pick(c.run, time.Millisecond, time.Millisecond, 8*time.Millisecond)
	w.SocketBytes = pick(c.run, w.SocketBytes, w.SocketBytes, tinySocketBytes)
	for i := range c.shape.Nodes + spareServers {
		name := fmt.Sprint("n", i+1)
		s := &server{Machine: w.NewMachine(name), cluster: c, inService: i < c.shape.Nodes, profile: partmap.Profile{
			Name: name, Addr: name + ":7000", PeerAddr: name + ":8000", Zone: fmt.Sprint("z", i%c.shape.zones), Machine: name,
		}}
		s.Disk().SyncLatency = pick(c.run, 500*time.Microsecond, 500*time.Microsecond, 8*time.Millisecond)
		if c.shape.drifts {
			s.SetClockRate(pick(c.run, 0.976, 1, 1.024))
		}
		s.endOutage = s.ail("not started")
		c.servers, c.addrs = append(c.servers, s), append(c.addrs, s.profile.Addr)
	}
	for i := range c.shape.gateways {
		c.addGateway(fmt.Sprint("g", i+1))
	}
	c.clients = w.NewMachine("clients").Boot()
	c.record.Watch(c.addrs...)
	c.record.WatchTrims()
	if c.isOverloaded() {
		c.endOverload = c.record.Fault("overload")
	}
	c.every(20*time.Millisecond, func() bool {
		for _, s := range c.servers {
			s.supervise()
		}
		c.audit()
		c.noteMoments()
		return true
	})
}

// found starts the first nodes and creates the cluster.
func (c *cluster) found() error {
	for _, s := range c.servers {
		s.start()
	}
	first, created := c.servers[0], false
	if err := c.await("the first node to start", time.Second, func() bool { return first.node != nil }); err != nil {
		return err
	}
	first.ask(admin.Request{Op: admin.OpInit, Init: &c.shape.Init}, func(_ any, err error) {
		if created = true; err != nil {
			c.violate("node: cannot create the cluster: %v", err)
		}
	})
	return c.await("the cluster to form", settleTime, func() bool { return created && (c.shape.faultsWhileFresh || c.latest.Formed) })
}

func (c *cluster) inService() []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return !s.inService })
}

func (c *cluster) serverOf(id partmap.NodeID) *server { return c.named(c.latest.Name(id)) }

func (c *cluster) named(name string) *server {
	return c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.Name() == name })]
}

// settle waits until a node's status says that every role is where it belongs, and the map agrees.
func (c *cluster) settle() error {
	settled, status := false, &admin.Status{}
	c.every(100*time.Millisecond, func() bool {
		asked := c.latest
		pick(c.run, c.inService()...).ask(admin.Request{Op: admin.OpStatus}, func(answer any, err error) {
			if err == nil {
				status = answer.(*admin.Status)
				settled = settled || status.Settled && asked == c.latest && c.whole() && c.badDisk == nil
			}
		})
		return !settled
	})
	healed := c.world.Now()
	err := c.await("the healed cluster to settle", settleTime, func() bool { return settled })
	if err != nil && c.violation == nil {
		problems := status.Problems
		for _, n := range status.Nodes {
			if n.Problem != "" || !n.Up {
				problems = append(problems, fmt.Sprintf("%s (up: %t): %s", n.Name, n.Up, n.Problem))
			}
		}
		for _, p := range status.AllPartitions() {
			if !p.Settled || !p.Serving {
				problems = append(problems, fmt.Sprintf("%+v", p))
			}
		}
		return fmt.Errorf("%w\nstatus: %q", err, problems)
	}
	c.counts["seconds to settle"] += int((c.world.Now() - healed).Round(time.Second).Seconds())
	return err
}

// whole reports whether every server runs and has the latest map, in which it votes and every set is complete.
func (c *cluster) whole() bool {
	m := c.latest
	for _, s := range c.inService() {
		if view := s.view(); view == nil || view.Index != m.Index || s.stopping {
			return false
		}
	}
	return m.Formed && len(m.Voters()) == len(m.Nodes) && !slices.ContainsFunc(m.Entries, func(e *partmap.Entry) bool {
		return e.Epoch != 0 && len(e.Set) < m.Copies || slices.ContainsFunc(e.Set, func(member partmap.Member) bool { return !m.Live(member) })
	})
}
