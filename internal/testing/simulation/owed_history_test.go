package simulation

import (
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/known"
)

// playWithAName has a name that reads nothing, from before a partition's history is written.
func playWithAName(t *testing.T, layout admin.Init, budget int64, plot func(*cluster)) {
	for seed := range uint64(3) {
		r := newRun(seed, nil)
		shape := shape{Init: layout, node: newShape(r).node, zones: 1}
		shape.Partitions, shape.node.JournalBytes = 1, 1<<20
		shape.node.HistoryBudget, shape.node.BudgetIsDefault, shape.node.HistoryAge = budget, false, 0
		err := runCluster(r, shape, func(c *cluster) error {
			c.held = true
			c.pipeline(c.active(), "CHANGES.BIND 0 audit NOW\r\n").expect("+OK")
			c.writeHistory()
			plot(c)
			c.heal()
			c.expect(c.settle())
			c.pipeline(c.active(), "FLUSHALL\r\n").expect("+OK")
			return nil
		})
		if err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// trimPoint waits for an active, and returns the change up to which it tells streams that history is trimmed.
func (c *cluster) trimPoint() (trimmed record.Seq) {
	c.expect(c.await("an active", settleTime, func() bool {
		s := c.active()
		if s.view() == nil {
			return false
		}
		d, _, v := s.node.Keeper().Copies.Peek(0).Describe(&partition.Request{Now: s.Process().Now(), Waker: nobody{}})
		trimmed = d.Trimmed
		return v.Outcome == partition.Go
	}))
	return trimmed
}

func TestANameIsOwedTheHistoryOfASilentNode(t *testing.T) {
	playWithAName(t, admin.Init{Nodes: 5, Copies: 2, MinCopies: 2}, 1<<30, func(c *cluster) {
		healAndDrain(c, func(time.Duration) { c.expect(c.pass(3 * files.SourcePatience)) })
		if trimmed := c.trimPoint(); trimmed > 0 {
			c.violate("the changes up to %d count as trimmed", trimmed)
		}
		c.heal()
		c.readFromTheStart()
	})
}

func TestOnlyAStreamWithResyncGivesUpTheHistoryOfASilentNode(t *testing.T) {
	playWithAName(t, admin.Init{Nodes: 5, Copies: 2, MinCopies: 2}, 1<<30, func(c *cluster) {
		c.pipeline(c.active(), "CHANGES.FORGET 0 audit\r\n").expect("+OK")
		healAndDrain(c, func(time.Duration) { c.expect(c.pass(3 * files.SourcePatience)) })
		if c.trimPoint() == 0 {
			c.violate("a stream with Resync waits too")
		}
		c.readOn(c.active(), new(partition.StreamRequest))
		c.heal()
		c.readFromTheStart()
	})
}

func TestANameThatIsTooLateWaitsForNoDeadNode(t *testing.T) {
	playWithAName(t, admin.Init{Nodes: 8, Copies: 3, MinCopies: 2}, 1<<20, func(c *cluster) {
		var holders []*server
		for _, id := range c.latest.Plan[0] {
			holders = append(holders, c.serverOf(id))
		}
		c.crash("fault: power cut", true, holders...)
		holders[1].start()
		holders[2].start()
		c.awaitMember(holders[1])
		if c.trimPoint() == 0 {
			c.violate("streams wait for history that every copy had trimmed")
		}
	})
}

func TestKnownIssueAStreamIsSilentWhileOnlyADeadNodeHasItsHistory(t *testing.T) {
	var at partition.StreamRequest
	playWithAName(t, admin.Init{Nodes: 5, Copies: 2, MinCopies: 2}, 1<<30, func(c *cluster) {
		healAndDrain(c, func(time.Duration) { c.expect(c.pass(2 * files.SourcePatience)) })
		at = partition.StreamRequest{}
		c.readOn(c.active(), &at)
	})
	known.Issue(t, at.Seq == 0, "after two minutes it has got %d changes", at.Seq)
}
