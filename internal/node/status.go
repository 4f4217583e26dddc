package node

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/agent"
	"example.com/baton/internal/control/controller"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

var limitProblems = [...]string{
	admit.AwaitsTrim:       "writes wait while it trims history to make room",
	admit.Memory:           "it is at its memory limit",
	admit.Disk:             "its disk is full",
	admit.History:          "its history is full of changes that a named consumer has not read",
	admit.DeletesOnly:      "its disk is full, and its journal has room only for deletes and commits",
	admit.DeletesUntilTrim: "its disk is full, and only deletes and commits go on until it has trimmed",
	admit.CommitsOnly:      "its disk is full, and its journal has room only for commits",
}

// limitProblem includes any warning about history, whose cause is often the same.
func limitProblem(c *agent.Census) string {
	if c.Full == admit.None || c.Usage.HistoryWarning == "" {
		return limitProblems[c.Full]
	}
	return limitProblems[c.Full] + ", and " + c.Usage.HistoryWarning
}

// status asks every node for its census, through the controller.
func (m *member) status(keyNames bool) *admin.Status {
	leader := m.agent.Controller()
	r := m.agent.Call(leader, agent.Request{Scope: agent.Everyone})
	if r.Err() != nil {
		leader, r = 0, m.agent.Call(m.Self(), agent.Request{Scope: agent.Everyone})
	}
	view := m.view.Load()
	s := composeStatus(view, leader, r.Censuses)
	m.addReign(s, view)
	s.Gateways, s.Keys = gateways(r.Censuses), standingOut(r.Censuses, keyNames)
	s.Upgrade = s.PlanUpgrade()
	m.addDifferences(s, r.Censuses, keyNames)
	s.Warnings = append(s.Warnings, oldPasswords(r.Censuses).Warnings(keyNames)...)
	return s
}

// gateways lists each by its latest report. One that has changed nodes is known to both for a while.
// Any user can send a report, so none hides another that says something else of its program.
func gateways(censuses []*agent.Census) (all []admin.Gateway) {
	for _, c := range censuses {
		all = append(all, c.Gateways...)
	}
	slices.SortStableFunc(all, func(a, b admin.Gateway) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID), cmp.Compare(b.Uptime, a.Uptime))
	})
	return slices.CompactFunc(all, func(a, b admin.Gateway) bool { return a.ID == b.ID && a.Program == b.Program })
}

func standingOut(censuses []*agent.Census, names bool) (keys admin.Keys) {
	if len(censuses) > 0 && censuses[0].Keys != nil {
		keys.Add(*censuses[0].Keys)
	}
	for _, list := range [][]admin.Key{keys.Hot, keys.Large} {
		for i := 0; i < len(list) && !names; i++ {
			list[i].Name = ""
		}
	}
	return keys
}

func composeStatus(m *partmap.Map, leader partmap.NodeID, censuses []*agent.Census) *admin.Status {
	s := &admin.Status{
		Cluster: m.Cluster.String(), History: m.History.String(), Copies: m.Copies, MinCopies: m.MinCopies,
		Problems: clusterProblems(m, leader), Partitions: []admin.Partition{}, Databases: []admin.Database{},
		Consumers: []admin.Consumer{}, RoleChanges: []admin.RoleChange{},
	}
	s.ClockSkew, s.Level, s.LeapEpoch = float64(m.SkewMs)/1000, m.Level(), uint32(max(m.RestoredEpoch, m.LineEpoch))
	s.Problems, s.Warnings = append(s.Problems, blockedElection(m, leader, censuses)...), warnings(m)
	if m.Backup != 0 {
		s.Backup = m.Backup.String()
	}
	if leader != 0 {
		s.Controller = m.Name(leader)
	}
	nodes := map[partmap.NodeID]*admin.Node{}
	s.Nodes = make([]admin.Node, len(m.Nodes))
	for i, n := range m.Nodes {
		node := &s.Nodes[i]
		*node, nodes[n.ID] = describeNode(&n.Profile), node
		node.Cluster, node.Voter, node.Excused, node.Drained = s.Cluster, n.Voter, n.ID == m.Excused, n.Drained
		if node.Problem = standing(n); n.Joining { // a slow node may well miss the census
			node.Problem = "it has just joined, and is making its files"
		}
	}
	infos, consumers := make([]*partition.Info, len(m.Entries)), map[string]admin.Consumer{}
	recovering := false
	var refusals []string
	for _, c := range censuses {
		if node := nodes[c.Node]; node != nil {
			if c.Program != nil {
				node.Program, node.FolderLevel = *c.Program, c.FolderLevel
			}
			if p := c.Profile; p != nil {
				node.Addr, node.PeerAddr, node.HTTPAddr = p.Addr, p.PeerAddr, p.HTTPAddr
			}
			node.Up, node.Usage, node.Problem = !m.Node(c.Node).Down || leader == 0, c.Usage, cmp.Or(c.Problem, limitProblem(c), standing(m.Node(c.Node)), historyProblem(&c.Usage))
			if recovering = recovering || c.Problem != ""; node.Problem == "" {
				node.Problem = clockProblem(c.Usage.ClockOffset)
			}
		}
		if c.Full > admit.AwaitsTrim && slices.ContainsFunc(m.Entries, func(e *partmap.Entry) bool { return e.Names(c.Node) }) {
			refusals = append(refusals, fmt.Sprintf("writes that add data are refused where %s has a copy: %s", m.Name(c.Node), limitProblems[c.Full]))
		}
		s.RoleChanges = append(s.RoleChanges, c.RoleChanges...)
		for i, info := range c.Actives {
			if info.Epoch < m.Entries[info.Partition].Epoch {
				continue
			}
			infos[info.Partition] = &c.Actives[i]
			for _, lag := range info.Consumers {
				if a := lag.Archive; a != nil {
					s.Archives = append(s.Archives, admin.Archive{Name: lag.Name, Marked: a.MarkMs != 0, AgeSeconds: a.AgeSeconds(c.NowMs), MarkMs: a.MarkMs})
				}
				sum := consumers[lag.Name]
				sum.Name, sum.Partitions, sum.LagChanges = lag.Name, sum.Partitions+1, sum.LagChanges+uint64(lag.Changes)
				sum.LagSeconds = max(sum.LagSeconds, lag.Seconds(c.NowMs))
				if at, found := slices.BinarySearch(sum.Databases, m.DatabaseOf(info.Partition)); !found {
					sum.Databases = slices.Insert(sum.Databases, at, m.DatabaseOf(info.Partition))
				}
				consumers[lag.Name] = sum
			}
		}
	}
	s.Complete = len(s.Problems) == 0 && !recovering
	s.Settled = s.Complete && !m.Growing() && !slices.ContainsFunc(m.Nodes, func(n *partmap.Node) bool { return n.Joining })
	s.Settled = s.Settled && !slices.ContainsFunc(s.Nodes, func(n admin.Node) bool { return n.LackingHistory > 0 })
	for p := range m.Used() {
		row := describePartition(m, p, infos[p], nodes)
		s.Complete = s.Complete && row.Serving && len(row.Replicas)+1 >= m.Copies
		s.Settled = s.Settled && s.Complete && row.Settled
		if n := m.DatabaseOf(record.PartitionID(p)); n == 0 {
			s.Partitions = append(s.Partitions, row)
		} else {
			info := cmp.Or(infos[p], &partition.Info{})
			s.Databases = append(s.Databases, admin.Database{
				Number: n, Keys: int64(info.Keys), MemoryBytes: info.Bytes, MemoryLimit: m.Database(n).MemoryLimit, Evicts: m.Database(n).Evicts, Partition: row,
			})
		}
	}
	addUnknownDatabases(s, m, censuses)
	s.Warnings = append(s.Warnings, orphanWarnings(s.Nodes)...)
	slices.Sort(refusals)
	risks := slices.Concat(refusals, zoneProblems(m))
	s.Healthy, s.Problems = s.Complete && len(risks) == 0, append(s.Problems, risks...)
	for _, name := range slices.Sorted(maps.Keys(consumers)) {
		s.Consumers = append(s.Consumers, consumers[name])
	}
	slices.SortStableFunc(s.RoleChanges, func(a, b admin.RoleChange) int { return b.Time.Compare(a.Time) })
	s.RoleChanges = s.RoleChanges[:min(len(s.RoleChanges), 2*keptRoleChanges)]
	return s
}

// addUnknownDatabases lists those that another node knows to be in use, so that an old map cannot make a backup miss one.
func addUnknownDatabases(s *admin.Status, m *partmap.Map, censuses []*agent.Census) {
	for _, c := range censuses {
		for _, n := range c.Databases {
			if !slices.ContainsFunc(s.Databases, func(d admin.Database) bool { return d.Number == n }) {
				row := admin.Partition{ID: int(m.PartitionOfDatabase(n)), Replicas: []string{}, Pending: []string{}, Plan: []string{}, Problem: "this node's map does not have it yet"}
				s.Databases, s.Complete, s.Settled = append(s.Databases, admin.Database{Number: n, Partition: row}), false, false
			}
		}
	}
}

func clusterProblems(m *partmap.Map, leader partmap.NodeID) []string {
	problems := []string{}
	if leader == 0 {
		voters := len(m.Voters())
		problems = append(problems, fmt.Sprintf("there is no controller, so roles cannot change: that takes %d of the %d voters", voters/2+1, voters))
	}
	switch {
	case m.Index == 0:
		problems = append(problems, "this node has no map yet")
	case !m.LaidOut():
		problems = append(problems, fmt.Sprintf("waiting for the first nodes: %d of %d have joined", len(m.Nodes), m.Founders))
	case !m.Formed:
		problems = append(problems, "waiting for every partition to serve for the first time")
	case len(m.Voters()) < controller.MaxVoters && slices.ContainsFunc(m.Nodes, func(n *partmap.Node) bool { return !n.Voter && !n.Down }):
		problems = append(problems, "new nodes are being made voters")
	}
	if short := m.Unplaced(); short > 0 {
		problems = append(problems, fmt.Sprintf("no node has the memory and disk for a copy of %d partitions, so it is not rebuilt: add a node, raise memory-limit, free some disk or delete keys", short))
	}
	return problems
}

func describePartition(m *partmap.Map, p int, info *partition.Info, nodes map[partmap.NodeID]*admin.Node) admin.Partition {
	e, plan := m.Entries[p], m.Plan[p]
	row := admin.Partition{ID: p, Epoch: uint32(e.Epoch), Active: m.Name(e.Active.Node), Replicas: []string{}, Pending: []string{}, Plan: m.Names(plan)}
	row.Settled = len(e.Pending) == 0 && len(e.Set) == len(plan) && e.Active.Node == plan[0]
	if lost := m.LossEpoch(record.PartitionID(p)); m.RestoredEpoch == 0 || lost != m.RestoredEpoch+1 {
		row.Recovered = uint32(lost)
	}
	pending := slices.Clone(e.Pending)
	for _, member := range e.Set {
		node, live := nodes[member.Node], m.Live(member)
		switch row.Settled = row.Settled && live && slices.Contains(plan, member.Node); {
		case node == nil || !node.Up:
			row.Absent = append(row.Absent, m.Name(member.Node))
		case !live:
			pending = append(pending, member.Node)
		case member == e.Active:
			node.Actives++
		default:
			row.Replicas, node.Replicas = append(row.Replicas, node.Name), node.Replicas+1
		}
	}
	for _, id := range pending {
		if node := nodes[id]; node != nil {
			row.Pending, node.Pending = append(row.Pending, node.Name), node.Pending+1
		}
	}
	switch {
	case info != nil:
		row.Seq, row.Problem, row.Serving = uint64(info.Seq), info.Problem, info.Problem == ""
		row.Rate, row.Keys, row.MemoryBytes = info.Rate, int64(info.Keys), info.Bytes
	case slices.ContainsFunc(e.Set, m.Live):
		row.Problem = "its active does not answer, or is about to change"
	case e.HasNoMember():
		row.Problem = "the voters may have lost part of the map, so it does not say who has the saved writes: waiting for baton recover"
	case len(row.Absent) > 0:
		row.Problem = "no member is left: waiting for " + strings.Join(row.Absent, ", ") + " to come back, or for baton recover"
	default:
		row.Problem = "no member is left: comparing the restarted nodes' copies; if two or all are empty, damaged or out of date, waiting for baton recover"
	}
	return row
}
