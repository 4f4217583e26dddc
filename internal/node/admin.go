package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/agent"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/record"
)

// Admin carries out an operator's request. It blocks.
func (n *Node) Admin(q admin.Request) (any, error) {
	m := n.member.Load()
	switch {
	case q.Op == admin.OpNode && q.Node == "":
		self := describeNode(&n.cfg.Profile)
		self.Program, self.FolderLevel = n.program(), n.folder.Level()
		if self.Up, self.MemoryLimit = true, n.MemoryLimit(); m != nil && m.keeper.Loaded() {
			self.Cluster, self.Problem = m.endpoint.Cluster.String(), m.problem()
		} else if n.entering.Load() {
			return nil, fmt.Errorf("the node is loading its data: %w", admin.ErrRetry)
		}
		return &self, nil
	case q.Op == admin.OpInit:
		return nil, n.create(q.Init)
	case q.Op == admin.OpUsers:
		return n.answerUsers(q.Pairing)
	case q.Op == admin.OpJoin:
		n.seeds.Store(&q.Seeds)
		return nil, nil
	case m == nil && n.entering.Load(), m != nil && !m.keeper.Loaded() && slices.Contains(needCopies, q.Op):
		return nil, fmt.Errorf("the node is loading its data: %w", admin.ErrRetry)
	case m == nil:
		return nil, errors.New("this node is in no cluster yet: run baton init, or start it with --join")
	case n.watchdog.guide.Load() != nil:
		return nil, fmt.Errorf("the node has hung: %w", admin.ErrRetry)
	}
	switch q.Op {
	case admin.OpNode:
		other := m.view.Load().NodeNamed(q.Node)
		if other == nil || !m.finder.Reaches(other) {
			return nil, fmt.Errorf("no node named %q answers", q.Node)
		}
		return new(describeNode(&other.Profile)), nil
	case admin.OpVote:
		return m.agent.Vote(), nil
	case admin.OpRemap:
		m.agent.Remap(q.Epoch)
		return nil, nil
	case admin.OpFinishUpgrade:
		return nil, m.finishUpgrade(q.Despite)
	case admin.OpScrub:
		return m.scrub(q.Pass), nil
	case admin.OpStatus:
		return m.sharedStatus(q.KeyNames), nil
	case admin.OpPast:
		return m.observer.pasts.get(m.host, m.past), nil
	case admin.OpLog:
		return m.failoverLog(q.Partition)
	case admin.OpStandbyInit:
		view := m.view.Load()
		return &admin.StandbyInit{Pair: view.Part().Pair.String(), Number: view.Part().Number, Seed: view.Seed}, nil
	case admin.OpFork:
		return forkOf(m.view.Load()), nil
	case admin.OpMark:
		if q.Pairing != nil {
			m.noteArrival(q.Pairing)
		}
	case admin.OpRecover:
		if q.ToolLevel != 0 && q.ToolLevel < max(m.view.Load().Level(), format.Oldest) { // it would misread the records, and miss torn transactions
			return nil, errors.New("this baton program is too old for a recovery: use the nodes' release")
		}
	}
	r := m.agent.Call(m.agent.Controller(), agent.Request{Admin: &q})
	switch {
	case r.Err() != nil || q.Op == admin.OpRemove:
		return nil, r.Err()
	case q.Op == admin.OpRecover:
		return r.Losses, nil
	}
	// So that a status which follows at once shows the work as still to do.
	for range 100 {
		if m.view.Load().Index >= r.MapIndex {
			break
		}
		m.host.Sleep(5 * time.Millisecond)
	}
	if q.Pairing != nil {
		return m.describeReign(m.view.Load().Reign), nil
	}
	return r.Moves, nil
}

// sharedStatus returns a status whose lists may be other callers' too.
func (m *member) sharedStatus(keyNames bool) *admin.Status {
	statuses := &m.observer.statuses
	if keyNames {
		statuses = &m.observer.namedStatuses
	}
	return new(*statuses.get(m.host, func() *admin.Status { return m.status(keyNames) }))
}

func describeNode(p *partmap.Profile) admin.Node {
	return admin.Node{Name: p.Name, Addr: p.Addr, PeerAddr: p.PeerAddr, HTTPAddr: p.HTTPAddr, Zone: p.Zone, Machine: p.Machine}
}

func (m *member) failoverLog(p int) ([]admin.Branch, error) {
	view := m.view.Load()
	if p < 0 || p >= len(view.Entries) || p >= view.Partitions && view.Entries[p].Epoch == 0 {
		return nil, fmt.Errorf("there is no partition %d", p)
	}
	r := m.agent.Call(view.Entries[p].Active.Node, agent.Request{Census: &agent.Question{Log: true, Partition: record.PartitionID(p)}})
	if r.Err() != nil {
		return nil, fmt.Errorf("the partition's active does not answer: %w", r.Err())
	}
	branches := []admin.Branch{}
	for _, b := range r.Censuses[0].Log {
		branch := admin.Branch{ID: b.ID.String(), Epoch: uint32(b.ID.Epoch()), Seq: uint64(b.Seq), Index: uint64(b.Index)}
		if id := (record.FailoverLog{b}).LastRecovery(); id != 0 {
			branch.Recovery = id.String()
		}
		branches = append(branches, branch)
	}
	return branches, nil
}

// Census describes this node. It runs on the control loop.
func (m *member) Census(q agent.Question) *agent.Census {
	if q.Totals != nil {
		return &agent.Census{Totals: m.exchangeTotals(q.Totals)}
	}
	c, now := &agent.Census{Node: m.Self(), Problem: m.problem(), Abstains: m.agent.Problem() != ""}, m.host.Now()
	if q.Past {
		c.Past = slices.Clone(m.observer.moments)
		return c
	}
	if q.Shared {
		c.Shared = &m.sharedSettings().Shared
		return c
	}
	if q.Log {
		c.Log = m.keeper.Copies.Peek(q.Partition).FailoverLog()
		return c
	}
	if c.Problem == "" && !m.keeper.Loaded() {
		c.Problem = "it is loading its data"
	}
	for _, held := range m.keeper.Copies.All() {
		if c.Problem == "" && m.view.Load().Entries[held.ID()].Holds(c.Node) && held.Distrusted() {
			c.Problem = "it is mending damaged copies"
		}
	}
	if c.Problem == "" && m.folder.scrubber.Mending() {
		c.Problem = "it is mending damaged files"
	}
	if m.agent.Controller() == 0 {
		c.Profile = &m.cfg.Profile
	}
	s, seen := m.server.Stats(), m.observer.latest.Load()
	c.Keys, c.Gateways, c.OldPasswords = new(seen.keys), m.server.Gateways(), m.server.OldPasswords()
	c.Actives, c.RoleChanges, c.NowMs, c.Full = m.actives(), slices.Clone(m.roleChanges), m.ClockMs(now), m.Full()
	c.Program, c.FolderLevel, c.SharedDigest = new(m.program()), m.folder.Level(), m.sharedSettings().digest
	c.Databases = m.view.Load().UsedDatabases()
	c.Usage = admin.Usage{
		MemoryBytes: m.env.DataBytes(), MemoryLimit: m.limits().MemoryLimit, HistoryBytes: m.keeper.Shelf.Bytes(), DiskFree: m.keeper.Free(),
		Connections: int64(s.Connections), Reads: s.Reads.Total, Writes: s.Writes.Total,
		ReadP99: float64(seen.totals.ReadP99), WriteP99: float64(seen.totals.WriteP99),
	}
	c.Usage.DamagedFiles, _, _ = m.folder.scrubber.Counts()
	c.Usage.LackingHistory, c.Usage.HistoryWarning = m.lackingHistory(), m.keeper.Backlog().Warning()
	if c.Usage.LackingHistory > 0 && m.keeper.Crowded() {
		c.Usage.HistoryWarning = cmp.Or(c.Usage.HistoryWarning, "its disk has no room for history that a named consumer needs")
	}
	c.Usage.LastTrims = m.lastTrims()
	var noRoom bool
	c.Usage.Orphans, c.Usage.Tails, noRoom = m.keeper.Orphans()
	if c.Problem == "" && noRoom {
		c.Problem = noRoomForOrphan
	}
	c.Usage.ClockOffset = m.clockOffset().Seconds()
	for i, a := range c.Actives {
		c.Actives[i].Rate = seen.paces[a.Partition].rate
		c.Usage.Keys, c.Usage.Streams = c.Usage.Keys+int64(a.Keys), c.Usage.Streams+int64(a.Streams)
	}
	return c
}

// needCopies are the requests that a node answers only once all its copies are loaded.
var needCopies = []admin.Op{admin.OpVote, admin.OpRemap, admin.OpScrub}
