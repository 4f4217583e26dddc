package node

import (
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/platform/stats"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/replica/partition"
)

// maxConsumerLabels bounds the one label whose values users choose.
const maxConsumerLabels = 64

// Collector returns the node's metrics.
func (n *Node) Collector() prometheus.Collector { return collector{n} }

type collector struct{ *Node }

// Describe describes nothing, since which metrics there are depends on the node's state.
func (collector) Describe(chan<- *prometheus.Desc) {}

// emitter sends metrics, each with at most one label given as name and value.
type emitter chan<- prometheus.Metric

func describe(name, help string, label []string) (*prometheus.Desc, []string) {
	return prometheus.NewDesc("baton_"+name, help, label[:len(label)/2], nil), label[len(label)/2:]
}

func (e emitter) value(kind prometheus.ValueType, name, help string, v float64, label []string) {
	desc, values := describe(name, help, label)
	if m, err := prometheus.NewConstMetric(desc, kind, v, values...); err == nil { // a consumer's name may not be UTF-8
		e <- m
	}
}

func gauge[N int | int64 | uint64 | float64](e emitter, name, help string, v N, label ...string) {
	e.value(prometheus.GaugeValue, name, help, float64(v), label)
}

func counter[N int64 | uint64](e emitter, name, help string, v N, label ...string) {
	e.value(prometheus.CounterValue, name, help, float64(v), label)
}

func (e emitter) histogram(name, help string, c stats.Counts, label ...string) {
	desc, values := describe(name, help, label)
	e <- prometheus.MustNewConstHistogram(desc, c.Total, c.Sum.Seconds(), c.Cumulative(), values...)
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (c collector) Collect(ch chan<- prometheus.Metric) {
	e, s := emitter(ch), c.server.Stats()
	const latency, buffers = "Time from reading a command to releasing its reply.", "Memory in large buffers."
	e.histogram("command_seconds", latency, s.Reads, "kind", "read")
	e.histogram("command_seconds", latency, s.Writes, "kind", "write")
	counter(e, "refusals_total", "Commands redirected, or refused for want of an active.", s.Refusals)
	counter(e, "forwards_total", "Commands of direct clients that were forwarded to another node.", s.Forwards)
	counter(e, "memory_waits_total", "Times that a request, a command or a batch waited for the memory allowance.", s.MemoryWaits)
	counter(e, "unknown_outcomes_total", "Writes answered UNKNOWN.", s.Unknowns)
	const attempts = "Attempts at transactions across partitions that have their home here."
	committed, dropped := c.server.Attempts()
	counter(e, "transaction_attempts_total", attempts, committed, "result", "committed")
	counter(e, "transaction_attempts_total", attempts, dropped, "result", "dropped")
	gauge(e, "connections", "Client connections.", s.Connections)
	gauge(e, "connections_limit", "Most client connections.", c.limits().MaxConnections)
	gauge(e, "buffer_bytes", buffers, s.BufferBytes, "use", "clients")
	gauge(e, "buffer_bytes", buffers, s.StreamBytes, "use", "streams")
	c.collectScheduler(e)
	c.collectTraffic(e)
	gauge(e, "stuck", "1 if a worker makes no progress.", oneIf(c.Healthy() != nil))
	if m := c.member.Load(); m != nil {
		gauge(e, "buffer_bytes", buffers, m.env.TailBytes(), "use", "log")
		gauge(e, "buffer_bytes", buffers, m.keeper.Journal.Backlog(), "use", "journal")
		m.collectStorage(e)
		m.collectScrub(e)
		m.collectRoles(e)
		m.collectActives(e)
		m.collectLoans(e)
		counter(e, "expired_keys_total", "Keys that expired in this node's actives.", m.env.Arena.Expired())
		counter(e, "evicted_keys_total", "Keys that this node's actives evicted.", m.env.Arena.Evicted())
		gauge(e, "expiry_lag_seconds", "The longest that a key which is due may have waited for its expiry.", m.expiryLag().Seconds())
	}
}

func (c collector) collectTraffic(e emitter) {
	const lookups, network = "Keys that reads looked up.", "Bytes from and to clients."
	t := c.server.Traffic()
	counter(e, "short_way_calls_total", "Calls of commands that were plain enough to take the short way.", t.Short)
	for _, calls := range t.Commands {
		counter(e, "calls_total", "Calls of each command.", calls.Count, "command", calls.Name)
		e.value(prometheus.CounterValue, "call_seconds_total", "Time spent running each command, estimated from samples.", calls.Time.Seconds(), []string{"command", calls.Name})
	}
	counter(e, "lookups_total", lookups, t.Hits, "result", "hit")
	counter(e, "lookups_total", lookups, t.Misses, "result", "miss")
	counter(e, "client_bytes_total", network, t.BytesIn, "direction", "in")
	counter(e, "client_bytes_total", network, t.BytesOut, "direction", "out")
	counter(e, "slow_commands_total", "Commands that entered the slow log.", c.server.SlowLog().Added())
	counter(e, "stopped_scripts_total", "Scripts that were stopped at a limit.", c.server.StoppedScripts())
}

func (c collector) collectScheduler(e emitter) {
	classes, room := c.server.Scheduler.Usage()
	for class, used := range classes {
		e.value(prometheus.CounterValue, "scheduled_seconds_total", "Time spent on work other than short requests.",
			used.Worked.Seconds(), []string{"class", scheduler.Class(class).String()})
	}
	gauge(e, "scheduler_room", "How far that work may go from its floors (0) towards its caps (1).", room)
}

func (m *member) collectStorage(e emitter) {
	k := m.keeper
	e.histogram("sync_seconds", "Time to write and sync one journal batch.", stats.Counts{}.Add(&k.Syncs))
	counter(e, "journal_written_bytes_total", "Bytes of records synced to the journal.", k.Journal.Written())
	gauge(e, "memory_bytes", "Memory that keys and values hold.", m.env.DataBytes())
	gauge(e, "memory_limit_bytes", "The limit on that.", m.limits().MemoryLimit)
	gauge(e, "history_bytes", "Size of the history on disk.", k.Shelf.Bytes())
	gauge(e, "history_budget_bytes", "The budget for that.", m.cfg.HistoryBudget)
	gauge(e, "history_unread_bytes", "History from the slowest named consumer's position on.", k.Backlog().Bytes)
	gauge(e, "history_unread_limit_bytes", "The size at which that is trimmed, or writes are refused.", k.Backlog().Limit)
	gauge(e, "copies_lacking_history", "Copies that are still fetching older history.", m.lackingHistory())
	gauge(e, "disk_free_bytes", "Free space on the folder's file system.", k.Free())
	gauge(e, "refusing_writes", "1 at the memory, disk or history limit.", oneIf(m.Full() > admit.AwaitsTrim))
}

func (m *member) collectRoles(e emitter) {
	view, self := m.view.Load(), m.endpoint.Member
	for cause := range m.openings {
		e.histogram("role_change_seconds", "Time from learning of an epoch to serving it, as its active.",
			stats.Counts{}.Add(&m.openings[cause]), "cause", partmap.Cause(cause).String())
	}
	counter(e, "role_changes_late_total", "Role changes that missed their deadline.", m.lateOpens.Load())
	var active, replica, pending, short, down, nodesDown int
	for _, entry := range view.Used() {
		live, member := 0, false
		for _, other := range entry.Set {
			live, member = live+oneIf(view.Live(other)), member || other == self
		}
		active, replica = active+oneIf(entry.Active == self), replica+oneIf(member && entry.Active != self)
		pending += oneIf(!member && entry.Holds(self.Node))
		short, down = short+oneIf(live < view.Copies), down+oneIf(live < view.MinCopies)
	}
	for _, n := range view.Nodes {
		nodesDown += oneIf(n.Down)
	}
	const copies = "This node's copies."
	gauge(e, "copies", copies, active, "role", "active")
	gauge(e, "copies", copies, replica, "role", "replica")
	gauge(e, "copies", copies, pending, "role", "pending")
	if m.agent.Controller() != 0 { // without one, the map records no failure
		gauge(e, "cluster_partitions_short", "Partitions with fewer live copies than they should have.", short)
		gauge(e, "cluster_partitions_down", "Partitions with too few live copies to serve.", down)
		gauge(e, "cluster_nodes_down", "Nodes that the controller takes for failed.", nodesDown)
		gauge(e, "cluster_zones_lost", "Zones of several nodes, of which none is up.", len(view.LostZones()))
	}
	gauge(e, "peer_slack_seconds", "What slow round trips add to the failure timeout.", m.agent.Slack().Seconds())
	gauge(e, "clock_offset_seconds", "How far this node's wall clock is ahead of the cluster's time of day.", m.clockOffset().Seconds())
	gauge(e, "clock_skew_seconds", "How far the clock by which deadlines are kept is ahead of the time of day.", float64(view.SkewMs)/1000)
	m.collectReign(e, view)
	gauge(e, "has_controller", "1 if this node knows of a controller.", oneIf(m.agent.Controller() != 0))
	gauge(e, "is_controller", "1 on the controller.", oneIf(m.agent.Controller() == self.Node))
}

func (m *member) collectActives(e emitter) {
	type lag struct {
		changes uint64
		seconds float64
	}
	var keys, streams, idle int
	var replicaLag uint64
	lags, nowMs := map[string]lag{}, m.ClockMs(m.host.Now())
	for _, a := range m.actives() {
		keys, streams, idle, replicaLag = keys+a.Keys, streams+a.Streams, idle+oneIf(a.Problem != ""), max(replicaLag, uint64(a.ReplicaLag))
		m.collectDatabase(e, &a)
		for _, c := range a.Consumers {
			name := c.Name
			if c.Archive != nil {
				gauge(e, "archive_age_seconds", "The age of an archive's newest mark.", c.Archive.AgeSeconds(nowMs), "archive", name)
			}
			if _, known := lags[name]; !known && len(lags) >= maxConsumerLabels {
				name = "other"
			}
			lags[name] = lag{lags[name].changes + uint64(c.Changes), max(lags[name].seconds, c.Seconds(nowMs))}
		}
	}
	gauge(e, "keys", "Keys in this node's active copies.", keys)
	gauge(e, "streams", "Consumers' open streams.", streams)
	gauge(e, "actives_not_serving", "This node's active copies that refuse or park commands.", idle)
	gauge(e, "replica_lag_records", "The most records that a replica of one of this node's actives has yet to sync.", replicaLag)
	for name, l := range lags {
		gauge(e, "consumer_lag_changes", "Changes on this node that a named consumer has not committed.", l.changes, "consumer", name)
		gauge(e, "consumer_lag_seconds", "The age of the oldest of them.", l.seconds, "consumer", name)
	}
}

func (m *member) collectDatabase(e emitter, active *partition.Info) {
	view := m.view.Load()
	if n := view.DatabaseOf(active.Partition); n != 0 {
		gauge(e, "database_memory_bytes", "Memory of one copy of a database above 0 that is active here.", active.Bytes, "database", strconv.Itoa(n))
		if is := view.Database(n); is.MemoryLimit != 0 {
			gauge(e, "database_memory_limit_bytes", "The limit on that.", is.MemoryLimit, "database", strconv.Itoa(n))
			gauge(e, "database_evicts", "1 if it evicts at that limit.", oneIf(is.Evicts != ""), "database", strconv.Itoa(n))
		}
	}
}

func (m *member) collectLoans(e emitter) {
	var s ledger.Survey
	for _, c := range m.keeper.Copies.All() {
		if !m.hung() {
			c.Loans().AddTo(&s, m.host.Now())
		}
	}
	gauge(e, "loans", "Loans of this node's actives' keys to transactions across partitions.", s.Loans)
	gauge(e, "loan_age_seconds", "The age of the oldest of them.", s.OldestLoan.Seconds())
	gauge(e, "loan_waiters", "Transactions that wait for one of them to end.", s.Waiters)
	gauge(e, "debts", "Transactions that this node's actives have committed, and a lender has yet to save.", s.Debts)
}
