package simulation

import (
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/check"
)

// revivals finds the abandoned changes that forced recoveries bring back from old copies.
type revivals struct {
	branches map[int]map[record.BranchID]record.Seq // by partition: where each branch began that any copy has had
	revived  []check.Revival
}

func (c *cluster) noteBranches() {
	if c.branches == nil {
		c.branches = map[int]map[record.BranchID]record.Seq{}
	}
	for p := range c.latest.Used() {
		if c.branches[p] == nil {
			c.branches[p] = map[record.BranchID]record.Seq{}
		}
		for _, s := range c.inService() {
			if s.view() != nil {
				for _, b := range s.copyOf(p).FailoverLog() {
					c.branches[p][b.ID] = b.Seq
				}
			}
		}
	}
}

// noteRevival takes the copy that an epoch is forced to start from. Its log's end was abandoned if a branch that it has
// missed began before that end.
func (c *cluster) noteRevival(p int, kept *partition.Copy, forced record.Epoch) {
	var last record.BranchID
	for _, b := range kept.FailoverLog() {
		if b.ID.Epoch() < forced {
			last = b.ID
		}
	}
	end := kept.Marks().Seq
	agreed := end
	for id, began := range c.branches[p] {
		if last < id && id.Epoch() < forced {
			agreed = min(agreed, began)
		}
	}
	if agreed < end {
		c.counts["abandoned tails revived"]++
		c.revived = append(c.revived, check.Revival{Partition: p, After: int64(agreed), Through: int64(end)})
	}
}
