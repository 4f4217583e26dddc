package simulation

import (
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/spare"
	"example.com/baton/internal/testing/check"
)

// trimTime is how long after measuring its disk a node may still be trimming for what it saw.
// A trim waits for snapshots, and those for the disk.
const trimTime = 10 * time.Second

// noteTrim gives the checker what it needs to verify a node's statement that a copy has given up history.
func (c *cluster) noteTrim(s *server, l logLine) {
	t := check.Trim{
		Node: s.Name(), Partition: int(l.number("partition")), Through: int64(l.number("seq")), Cause: check.CauseLost,
		HistoryBytes: s.historyBytes(), Budget: c.shape.node.HistoryBudget, BudgetIsDefault: c.shape.node.BudgetIsDefault,
		DiskShort: s.diskShortUntil > 0 && c.world.Now() < s.diskShortUntil+trimTime,
		DiskLost:  c.dataLost || c.badDisk != nil || c.counts["bad disks made good"] > 0,
	}
	t.AgeLimit, t.ChangeAge = c.shape.node.HistoryAge, c.ageOf(t.Partition, record.Point{Index: record.Index(l.number("record")), Seq: record.Seq(t.Through)})
	if l.message == "trimmed a copy" {
		t.Cause = l.value("cause").String()
		c.counts["trims for "+t.Cause]++
	} else {
		branch, _ := record.ParseBranchID(l.value("branch").String())
		donors := c.latest.DonorsOf(record.PartitionID(t.Partition))
		t.HeldElsewhere = slices.ContainsFunc(c.others(s), func(other *server) bool {
			if other.view() == nil || !other.wellFor(roleLimit) || !c.latest.Entries[t.Partition].Holds(other.id) && !slices.Contains(donors, other.id) {
				return false
			}
			_, supply := other.node.Keeper().Copies.Peek(record.PartitionID(t.Partition)).ReadOlder(record.Index(l.number("record")), branch)
			return supply == files.Supplied
		})
	}
	// The node logs a trim once it has let go of the copy's lock, and may be preempted in between.
	now := c.record.Now()
	c.record.Add(check.Event{Kind: check.KindTrim, Sent: now - int64(c.world.MaxPreempt), Got: now, Trim: &t})
}

func (s *server) historySizes() map[string]int64 {
	sizes := map[string]int64{}
	for _, name := range s.Disk().Files() {
		if strings.HasPrefix(name, "history-") {
			sizes[name] = s.Disk().UsedBy(name)
		}
	}
	if s.diskShortUntil > 0 && s.Disk().UsedBy("spare-list-twin") > 0 {
		for name, size := range spare.Sizes(s.Disk().Clone().Read) {
			if strings.HasPrefix(name, "history-") {
				sizes[name] = size
			}
		}
	}
	return sizes
}

// noteShrinking remembers the sizes that history files had before some damage made them shorter, or lost them.
func (s *server) noteShrinking(before map[string]int64) {
	after := s.historySizes()
	maps.DeleteFunc(before, func(name string, size int64) bool { return after[name] >= size })
	maps.Copy(before, s.wholeSizes)
	s.wholeSizes = before
}

// historyBytes is the size of the history files as they were written, which is what the node goes by.
// It knows of a lost file until it restarts, and so at most for as long as its disk counts as bad.
func (s *server) historyBytes() (bytes int64) {
	sizes := s.historySizes()
	for name, whole := range s.wholeSizes {
		if size, exists := sizes[name]; exists || s.cluster.badDisk == s {
			sizes[name] = max(size, whole)
		}
	}
	for _, size := range sizes {
		bytes += size
	}
	return bytes
}
