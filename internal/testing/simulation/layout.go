package simulation

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/testing/check"
)

// layout tells the checker which partitions a fault or a disaster can have touched.
type layout struct {
	members    []string
	disasterAt int64 // by the record's clock
	givenUp    []int // the partitions that have been forced or forgotten since
}

// recordMap is given every map of every node, before the ledger is.
func (c *cluster) recordMap(m *partmap.Map) {
	if c.maps[m.Index] != nil {
		return
	}
	now, addr := c.record.Now(), func(id partmap.NodeID) string {
		if n := m.Node(id); n != nil {
			return n.Addr
		}
		return ""
	}
	var members []string
	for _, n := range m.Nodes {
		members = append(members, n.Addr)
	}
	if !slices.Equal(members, c.members) {
		c.members = members
		c.record.Add(check.Event{Kind: check.KindPlacement, Sent: now, Nodes: members})
	}
	if c.latest != nil && m.Line > c.latest.Line { // which may know nothing of a database, and so start it afresh
		for p := range c.latest.Used() {
			if m.Entries[p].Epoch == 0 {
				c.givenUp = append(c.givenUp, p)
			}
		}
	}
	for p, e := range m.Used() {
		if e.Index != m.Index && c.latest != nil && m.Line == c.latest.Line {
			continue
		}
		var holders []string
		for _, n := range m.Nodes {
			if e.Holds(n.ID) {
				holders = append(holders, n.Addr)
			}
		}
		c.record.Add(check.Event{Kind: check.KindPlacement, Sent: now, Partitions: []int{p}, Nodes: holders, Node: addr(e.Active.Node)})
		switch {
		case e.Index != m.Index:
		case e.Cause == partmap.Recovery:
			c.record.Add(check.Event{Kind: check.KindReturn, Sent: now, Got: now, Partitions: []int{p}})
		case e.Cause == partmap.ForcedRecovery && !slices.Contains(c.givenUp, p):
			c.givenUp = append(c.givenUp, p)
		}
	}
}

// claimTime is how long a node may take to claim its place from a new address, or with an empty disk. It listens for a
// second first, and a request to a peer that has moved too must time out.
const claimTime = 4 * time.Second

// recordStart notes when that keeps a server out for longer than its process was.
func (s *server) recordStart() {
	c := s.cluster
	if c.latest == nil {
		return
	}
	if n := c.latest.NodeNamed(s.Name()); n != nil && (n.PeerAddr != s.profile.PeerAddr || !slices.Contains(s.Disk().Files(), "identity")) {
		now := c.record.Now()
		c.record.Add(check.Event{Kind: check.KindFault, Sent: now, Got: now + int64(claimTime), Note: "a node has moved, or is empty"})
	}
}

// beginDisaster comes before more disks are lost than the promises cover.
func (c *cluster) beginDisaster() {
	c.dataLost, c.disasterAt, c.givenUp = true, c.record.Now(), nil
}

// endDisaster comes when every partition serves again. Only those that were given up may have lost anything.
func (c *cluster) endDisaster() {
	c.record.Add(check.Event{Kind: check.KindFault, Sent: c.disasterAt, Got: c.record.Now(), Note: "disaster"})
	if c.givenUp != nil {
		c.record.Loss("recover", c.disasterAt, c.givenUp...)
	}
}
