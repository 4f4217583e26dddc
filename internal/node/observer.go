package node

import (
	"iter"
	"maps"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/control/agent"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/session"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/eviction"
	"example.com/baton/internal/storage/record"
)

// keptTime is how far back a node remembers the cluster's load.
const keptTime = 15 * time.Minute

// observation is what a node's observer last found. It never changes.
type observation struct {
	at     host.Instant
	stats  session.Stats
	usage  map[record.PartitionID]partition.Usage // of the actives
	paces  map[record.PartitionID]pace
	keys   admin.Keys
	totals admin.Totals
}

// pace is how many commands a second a partition runs.
type pace struct {
	rate     int64
	commands uint32
	at       host.Instant // when those were counted, or 0
}

func (p pace) update(u partition.Usage, now host.Instant) pace {
	if u.Lent {
		return p
	}
	next := pace{commands: u.Commands, at: now}
	if p.at != 0 {
		next.rate = int64(float64(max(int32(u.Commands-p.commands), 0))/now.Sub(p.at).Seconds() + 0.5)
	}
	return next
}

// observer turns the node's counts into rates and lists, once a second. It has a thread of its own, since it takes
// partitions' locks, and the control loop must not wait for those.
type observer struct {
	latest  atomic.Pointer[observation]
	cluster atomic.Pointer[admin.Totals] // as last heard

	statuses, namedStatuses shared[*admin.Status]
	pasts                   shared[[]admin.Moment]

	// The control loop's.
	reported admin.Counts
	moments  []admin.Moment // oldest first
	settings *sharedSettings
}

func (m *member) startObserving() {
	m.observer.latest.Store(&observation{at: m.host.Now()})
	m.observer.cluster.Store(new(admin.Totals))
	m.host.Go(func() {
		var hot hotKeys
		large := largeKeys{host: m.host, copies: m.keeper.Copies, surveys: map[record.PartitionID]*survey{}}
		for m.host.Sleep(time.Second); !m.stopped.Load(); m.host.Sleep(time.Second) {
			last := m.observer.latest.Load()
			o := m.observe(last)
			o.keys.Add(admin.Keys{Hot: hot.update(m.server.TakeSamples(), o.at.Sub(last.at)), Large: large.update(o.usage)})
			m.observer.latest.Store(o)
		}
	})
}

func (m *member) observe(last *observation) *observation {
	o := &observation{at: m.host.Now(), stats: m.server.Stats(), usage: maps.Collect(m.usage), paces: map[record.PartitionID]pace{}}
	seconds := float32(o.at.Sub(last.at).Seconds())
	for p, u := range o.usage {
		o.paces[p] = last.paces[p].update(u, o.at)
	}
	reads, writes, copies := o.stats.Reads, o.stats.Writes, int64(max(m.view.Load().Copies, 1))
	traffic := m.server.Traffic()
	o.totals = admin.Totals{
		Moment: admin.Moment{
			ReadRate: float32(reads.Total-last.stats.Reads.Total) / seconds, ReadP99: float32(reads.Quantile(0.99, last.stats.Reads).Seconds()),
			WriteRate: float32(writes.Total-last.stats.Writes.Total) / seconds, WriteP99: float32(writes.Quantile(0.99, last.stats.Writes).Seconds()),
		},
		MemoryBytes: m.env.DataBytes() / copies, MemoryLimit: m.limits().MemoryLimit / copies, Databases: m.databases(maps.All(o.usage)),
		Counts: m.counts(&traffic), Evicts: m.evictions(),
	}
	for p := range o.usage {
		o.totals.Covers += admin.Share(int(p))
	}
	return o
}

// usage describes the copies that the node serves. A hung node reports none, as in actives.
func (m *member) usage(yield func(record.PartitionID, partition.Usage) bool) {
	view := m.view.Load()
	for _, c := range m.keeper.Copies.All() {
		if view.Entries[c.ID()].Active != m.endpoint.Member || m.hung() {
			continue
		}
		if u, leads := c.Usage(); leads && !yield(c.ID(), u) {
			return
		}
	}
}

func (m *member) databases(usage iter.Seq2[record.PartitionID, partition.Usage]) []admin.KeyCount {
	var t admin.Totals
	for p, u := range usage {
		t.AddKeys(m.env.Settings.DatabaseOf(p), admin.KeyCount{Keys: int64(u.Keys), Expiring: int64(u.Expiring)})
	}
	return t.Databases
}

// exchangeTotals takes the cluster's totals, and returns this node's part of the next. Its counts are the rise since
// it last did, so the cluster's do not fall when a node restarts. It runs on the control loop.
func (m *member) exchangeTotals(cluster *admin.Totals) *admin.Totals {
	o := &m.observer
	if now := cluster.Time; now != o.cluster.Load().Time && now != 0 {
		o.cluster.Store(cluster)
		o.moments = slices.DeleteFunc(o.moments, func(past admin.Moment) bool { return past.Time >= now || past.Time < now-keptTime.Milliseconds() })
		o.moments = append(o.moments, cluster.Moment)
	}
	own := o.latest.Load().totals
	own.Counts, o.reported, own.Databases = own.Since(o.reported), own.Counts, slices.Clone(own.Databases)
	return &own
}

// Totals returns the cluster's, which are a few seconds old. Their time is 0 until the node has heard any.
func (n *Node) Totals() *admin.Totals {
	if m := n.member.Load(); m != nil {
		return m.observer.cluster.Load()
	}
	return new(admin.Totals)
}

// past returns the cluster's load over the time that nodes keep it. A node that has lately started lacks the beginning,
// so it asks a few others.
func (m *member) past() (moments []admin.Moment) {
	const mostAsked = 4
	asked := 0
	for _, n := range slices.Insert(slices.Clone(m.view.Load().Nodes), 0, m.view.Load().Node(m.Self())) {
		if n == nil || n.Down || asked > 0 && n.ID == m.Self() {
			continue
		}
		if r := m.agent.Call(n.ID, agent.Request{Census: &agent.Question{Past: true}}); r.Err() == nil {
			theirs := slices.DeleteFunc(r.Censuses[0].Past, func(t admin.Moment) bool { return len(moments) > 0 && t.Time >= moments[0].Time })
			moments = append(theirs, moments...)
		}
		if asked++; asked == mostAsked || len(moments) > 0 && m.host.Wall().Sub(time.UnixMilli(moments[0].Time)) > keptTime-10*time.Second {
			break
		}
	}
	return moments
}

// Info returns the figures for INFO. They are this node's, as of now.
func (n *Node) Info() command.Info {
	s, data := n.server.Stats(), &admin.Totals{MemoryLimit: n.limits().MemoryLimit}
	info := command.Info{
		Version: n.cfg.Version, ProcessID: os.Getpid(), UptimeMs: n.host.Now().Sub(n.startedAt).Milliseconds(), SlowTime: exec.SlowTime,
		Clients: s.Connections, Blocked: s.Blocked, MaxClients: n.limits().MaxConnections, Connections: s.Accepted, Traffic: n.server.Traffic(), Data: data,
	}
	if m := n.member.Load(); m != nil {
		data.MemoryBytes, data.Databases, data.Counts = m.env.DataBytes(), m.databases(m.usage), m.counts(&info.Traffic)
		data.Evicts = m.evictions()
	}
	return info
}

func (m *member) counts(t *command.Traffic) admin.Counts {
	return admin.Counts{Hits: t.Hits, Misses: t.Misses, Expired: m.env.Arena.Expired(), Evicted: m.env.Arena.Evicted()}
}

func (m *member) evictions() (policies map[int]eviction.Policy) {
	for number, d := range m.view.Load().Databases {
		if d.Evicts != eviction.None {
			if policies == nil {
				policies = map[int]eviction.Policy{}
			}
			policies[number] = d.Evicts
		}
	}
	return policies
}

// expiryLag bounds how long a key that is due has waited for its expiry. Neither the earliest deadline nor the time
// for which the expirers have had work is exact, but both are too long if anything.
func (m *member) expiryLag() (lag time.Duration) {
	now := m.host.Now()
	for p, u := range m.usage {
		since, overdueMs := m.expirers[int(p)%len(m.expirers)].behindSince.Load(), m.ClockMs(now)-u.NextDeadline
		if since != 0 && u.NextDeadline != 0 && overdueMs > 0 {
			lag = max(lag, min(now.Sub(host.Instant(since)), time.Duration(overdueMs)*time.Millisecond))
		}
	}
	return lag
}
