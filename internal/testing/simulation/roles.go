package simulation

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/control/consensus"
)

// roleLimit is P5's.
const roleLimit = 5 * time.Second

type epochID struct{ partition, epoch uint64 }

// epoch is what its active has said of one epoch.
type epoch struct {
	began          time.Duration
	handingOver    time.Duration // since when, or 0
	opened, failed bool
	served         bool // it is a planned step, not a repair
}

// countedLines names the log lines that show what a run has exercised.
var countedLines = map[string]string{
	"wrote a checkpoint":              "checkpoints",
	"took a snapshot":                 "snapshots",
	"trimming history":                "trims",
	"fetched older history":           "fetches of older history",
	"refilled a copy":                 "refills",
	"sending a fresh snapshot":        "refills from memory",
	"removed a copy":                  "copies removed",
	"voting again":                    "votes regained",
	"node has joined":                 "nodes joined",
	"role change missed its deadline": "role changes that failed",

	"node is dead, so it has no vote until it is back":                        "excusals proposed",
	"a copy is damaged, and will be refilled from its peers":                  "damage found",
	"history is damaged, and will be fetched from another copy":               "damage found",
	"a file is damaged, and will be replaced from memory":                     "damage found",
	"a file is damaged, so every copy here will be checked against its peers": "damage found",
}

// heard reads a node's log.
func (c *cluster) heard(s *server, l logLine) {
	if what, ok := countedLines[l.message]; ok {
		c.counts[what]++
	}
	if l.message == "took a snapshot" && l.value("layer").Bool() {
		c.counts["layers"]++
	}
	switch l.message {
	case "won an election", "this node is the controller":
		if !c.inDoubt(l) {
			c.elected(l, partmap.Member{Node: s.id, Boot: partmap.BootID(s.starts)})
		}
	case "trimmed a copy", "no other copy has older history":
		c.noteTrim(s, l)
		return
	case "a file is damaged":
		// A clone has what its original had, and a crash may tear the last write to the Raft file.
		if c.mix != nil && slices.Contains(c.servers, s) && !s.everDamaged && !c.dataLost && l.value("file").String() != "raft" {
			c.violate("node: %s took a sound file for damaged: %v", s, l.attrs)
		}
	case "serving":
		id := epochID{l.number("partition"), l.number("epoch")}
		if active := c.maps[l.number("map")].Entries[id.partition].Active; c.epochs[id].opened || c.maps[l.number("map")].Name(active.Node) != s.Name() {
			c.violate("P4: %s opened epoch %d of partition %d, which was open already or is another node's", s, id.epoch, id.partition)
		}
		c.epochs[id].opened = true
	case "role change missed its deadline":
		c.epochs[epochID{l.number("partition"), l.number("epoch")}].failed = true
		if c.calmFor(roleLimit) {
			c.violate("P5: a role change failed on %s in a cluster with no fault: %v", s, l.attrs)
		}
	case "handing over":
		if e := c.epochs[epochID{l.number("partition"), l.number("epoch")}]; e.handingOver == 0 {
			e.handingOver = c.world.Now()
		}
		return
	case "a worker is stuck, so this node stops its heartbeats":
		c.violate("P5: a worker is stuck on %s", s)
	case "voting again":
		p := s.Process()
		c.world.After(300*time.Millisecond, func() { s.votes = s.votes || p.Alive() })
	case "loaded", "refilled a copy", "took a snapshot", "removed a copy", "this node has a new address":
	default:
		return
	}
	c.ambush(s)
}

// observe checks a node's map.
func (c *cluster) observe(s *server, m *partmap.Map, d *consensus.Delta) {
	if m.Line != 0 && m.Line == c.forgotten {
		return
	}
	c.recordMap(m)
	if c.latest != nil && m.Line != c.latest.Line {
		c.crossLines(s, m)
		c.ambush(s)
		return
	}
	before := c.saw(s.Name(), m, d)
	for _, n := range c.latest.Nodes {
		c.serverOf(n.ID).id = n.ID
	}
	if before == nil {
		return
	}
	c.checkEntries(before, m)
	c.world.After(0, c.audit)
	for _, n := range before.Nodes {
		if m.Node(n.ID) == nil {
			c.retire(n.Name)
		}
	}
	for _, n := range m.Nodes {
		if before.Node(n.ID) == nil {
			c.readmit(n.Name)
		}
	}
	for p, e := range m.Entries {
		if e.Index == m.Index {
			c.watchEpoch(p, e)
			if e.Cause == partmap.ForcedRecovery && c.treasure != nil {
				c.judgeForced(m, p)
			}
		}
	}
	c.ambush(s)
}

// watchEpoch requires a new epoch to open, fail or be replaced in time, if its active and a majority are well.
func (c *cluster) watchEpoch(p int, e *partmap.Entry) {
	state, active := &epoch{began: c.world.Now()}, c.serverOf(e.Active.Node)
	state.served = e.Cause == partmap.Fill || e.Cause == partmap.Grow || e.Cause == partmap.HandOver || e.Cause == partmap.Shrink
	c.epochs[epochID{uint64(p), uint64(e.Epoch)}] = state
	c.world.After(roleLimit, func() {
		if state.opened || state.failed || c.latest.Entries[p].Epoch != e.Epoch || !active.wellFor(roleLimit) {
			return
		}
		view := active.view()
		if view == nil || view.Index < e.Index && !c.canElect() { // only a controller can tell the active of its epoch
			return
		}
		if view.Live(e.Active) && 2*c.countWell(roleLimit) > len(c.latest.Nodes) {
			c.violate("P5: epoch %d of partition %d has neither opened nor failed on %s in %v", e.Epoch, p, active, roleLimit)
		}
	})
}

func (s *server) wellFor(d time.Duration) bool {
	return s.faults == 0 && s.cluster.world.Now()-s.wellFrom >= d
}

// countWell counts the map's nodes that no fault has touched for d.
func (c *cluster) countWell(d time.Duration) (well int) {
	for _, n := range c.latest.Nodes {
		if c.serverOf(n.ID).wellFor(d) {
			well++
		}
	}
	return well
}

// canElect reports whether most voters have been well for roleLimit, leaving out restarted ones that may not vote yet.
func (c *cluster) canElect() bool {
	voters, able := c.latest.Voters(), 0
	for _, id := range voters {
		if s := c.serverOf(id); s.wellFor(roleLimit) && s.caughtUp() {
			able++
		}
	}
	return 2*able > len(voters)
}

func (c *cluster) calmFor(d time.Duration) bool { return c.countWell(d) == len(c.latest.Nodes) }
