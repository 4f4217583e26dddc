package simulation

import (
	"slices"
	"time"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/check"
)

// trimTime is how long after measuring its disk a node may still be trimming for what it saw.
// A trim waits for snapshots, and those for the disk.
const trimTime = 10 * time.Second

// noteTrim gives the checker what it needs to verify a node's statement that a copy has given up history.
func (c *cluster) noteTrim(s *server, l logLine) {
	t := check.Trim{
		At: c.record.Now(), Node: s.Name(), Partition: int(l.number("partition")), Through: int64(l.number("seq")), Cause: check.CauseLost,
		HistoryBytes: s.Disk().UsedBy("history-"), Budget: c.shape.node.HistoryBudget, BudgetIsDefault: c.shape.node.BudgetIsDefault,
		DiskShort: s.diskShortUntil > 0 && c.world.Now() < s.diskShortUntil+trimTime,
		DiskLost:  c.dataLost || c.badDisk != nil || c.counts["bad disks made good"] > 0,
	}
	if l.message == "trimmed a copy" {
		if t.Cause = l.value("cause").String(); c.badDisk == s && s.node != nil && s.node.Keeper() != nil {
			t.HistoryBytes = max(t.HistoryBytes, s.node.Keeper().Shelf.Bytes()) // it counts files that have been lost
		}
	} else {
		branch, _ := record.ParseBranchID(l.value("branch").String())
		donors := c.latest.DonorsOf(record.PartitionID(t.Partition))
		t.HeldElsewhere = slices.ContainsFunc(c.others(s), func(other *server) bool {
			if other.view() == nil || !other.wellFor(roleLimit) || !c.latest.Entries[t.Partition].Holds(other.id) && !slices.Contains(donors, other.id) {
				return false
			}
			_, supply := other.node.Keeper().Copies.Peek(record.PartitionID(t.Partition)).ReadOlder(record.Index(l.number("record")), branch)
			return supply == partition.Supplied
		})
	}
	c.trims = append(c.trims, t)
}
