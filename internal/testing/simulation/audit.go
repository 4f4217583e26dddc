package simulation

import (
	"slices"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// audit looks inside the running nodes for the two states from which a promise can be broken.
// Clients alone seldom see them: a write that was acknowledged too soon is lost only if a crash
// follows within one sync, and a stale read needs a write elsewhere and a read here within one lease.
func (c *cluster) audit() {
	if c.latest == nil || c.dataLost {
		return
	}
	for p, e := range c.latest.Used() {
		var saved record.Index
		var opened record.Epoch
		marks := make([]partition.Marks, len(c.servers))
		for i, s := range c.servers {
			if s.view() != nil {
				marks[i] = s.node.Keeper().Copies.Peek(record.PartitionID(p)).Marks()
			}
			if marks[i].Opened != 0 {
				saved, opened = max(saved, marks[i].Saved), max(opened, marks[i].Opened)
			}
		}
		for i, s := range c.servers {
			if m := marks[i]; m.Synced < saved && s.memberOf(e) {
				c.violate("P1: record %d of partition %d counts as saved, but the member %s has synced only %d", saved, p, s, m.Synced)
			} else if m.Opened != 0 && m.Opened < opened && s.answersReads(p) {
				c.violate("P6: %s answers reads of partition %d in epoch %d, while epoch %d is open", s, p, m.Opened, opened)
			}
		}
	}
}

func (s *server) memberOf(e *partmap.Entry) bool {
	view := s.view()
	if view == nil {
		return false
	}
	self := view.NodeNamed(s.Name())
	return self != nil && slices.Contains(e.Set, partmap.Member{Node: self.ID, Boot: self.Boot})
}

// answersReads takes a read through its gate, as a connection would at this moment.
func (s *server) answersReads(p int) bool {
	r := partition.Request{Now: s.Process().Now(), Waker: nobody{}}
	_, gate, verdict := s.node.Keeper().Copies.Peek(record.PartitionID(p)).Describe(&r)
	if verdict.Outcome != partition.Go {
		return false
	}
	gate.Stamp(r.Now)
	return gate.Poll(r.Waker, r.Now).Outcome == partition.Go
}

type nobody struct{}

func (nobody) Post() {}
