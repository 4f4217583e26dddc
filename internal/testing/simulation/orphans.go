package simulation

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/baton/internal/storage/record"
)

// logEnd is a copy's log, up to some point.
type logEnd struct {
	branches record.FailoverLog
	record.Point
}

func (s *server) logEnd(p int) logEnd {
	marks := s.copyOf(p).Marks()
	return logEnd{s.cluster.parents.complete(p, s.copyOf(p).FailoverLog()), record.Point{Index: marks.Last, Seq: marks.Seq}}
}

// parents has the branch before each that has been seen. Without it, a pruned log would seem to have given its past up.
type parents map[branchOf]record.Branch

type branchOf struct {
	partition int
	id        record.BranchID
}

// complete learns from a failover log, and returns it with the branches that it has pruned.
func (known parents) complete(p int, log record.FailoverLog) record.FailoverLog {
	for i := 1; i < len(log); i++ {
		known[branchOf{p, log[i].ID}] = log[i-1]
	}
	for len(log) > 0 {
		parent, ok := known[branchOf{p, log[0].ID}]
		if !ok {
			break
		}
		log = append(record.FailoverLog{parent}, log...)
	}
	return log
}

// noteParents learns from every copy, since a log may be pruned before a disaster begins.
func (c *cluster) noteParents() {
	for _, s := range c.inService() {
		for p := 0; s.view() != nil && p < len(c.latest.Entries); p++ {
			c.parents.complete(p, s.copyOf(p).FailoverLog())
		}
	}
}

func (l *logEnd) covers(other logEnd) bool {
	_, agreed := record.Agree(other.branches, other.Point, l.branches, l.Point)
	return agreed.Seq >= other.Seq
}

// markKept marks the holdings that a recovery has kept. By the next one, the log may be too pruned to show that.
func (c *cluster) markKept(p int) {
	for h, end := range c.holdings {
		if h.partition == p && c.forced[p].kept.covers(end.logEnd) {
			c.holdings[h] = heldLog{end.logEnd, true}
		}
	}
	c.forgetKept()
}

// forgetKept drops such holdings once their servers are up, unless a later recovery has plainly given them up after all.
func (c *cluster) forgetKept() {
	maps.DeleteFunc(c.holdings, func(h holding, end heldLog) bool {
		kept := c.forced[h.partition].kept
		return end.keptOnce && h.server.view() != nil && (kept == nil || kept.Seq >= end.Seq)
	})
}

// forcing is a partition's last forced recovery.
type forcing struct {
	epoch record.Epoch
	kept  *logEnd // nil if its node went down before that was seen
}

type holding struct {
	server    *server
	partition int
}

type heldLog struct {
	logEnd
	keptOnce bool
}

// noteHoldings remembers what each copy had saved before it followed the last forced recovery.
func (c *cluster) noteHoldings() {
	c.forgetKept()
	for p := range c.latest.Entries {
		for _, s := range c.inService() {
			if s.view() == nil {
				continue
			}
			marks, end := s.copyOf(p).Marks(), s.logEnd(p)
			forced, hasBeen := c.forced[p]
			earlier := marks.Last > 0 && end.branches.At(end.Index).Epoch() < forced.epoch && end.Seq >= c.holdings[holding{s, p}].Seq
			if marks.Saved == marks.Last && (!hasBeen || earlier) {
				c.holdings[holding{s, p}] = heldLog{end, forced.kept != nil && forced.kept.covers(end)}
			}
		}
	}
}

// findOrphans requires each server to have set aside whatever it had saved beyond the copy that a recovery kept.
func (c *cluster) findOrphans() error {
	for _, s := range c.inService() {
		for p := range c.latest.Entries {
			held, kept := c.holdings[holding{s, p}], c.forced[p].kept
			if kept == nil || kept.covers(held.logEnd) {
				continue
			}
			what := fmt.Sprintf("%s to set aside partition %d up to change %d, which a recovery gave up", s, p, held.Seq)
			if err := c.awaitOrphan(what, s, p, held.Seq); err != nil {
				return err
			}
			c.counts["orphans found"]++
		}
	}
	return nil
}

func (c *cluster) awaitOrphan(what string, s *server, p int, through record.Seq) error {
	covers := func(name string) bool {
		var partition, branch, seq uint64
		_, err := fmt.Sscanf(strings.NewReplacer("-", " ", ".unsure", "").Replace(name), "partition %d %x %d.orphan", &partition, &branch, &seq)
		return err == nil && int(partition) == p && record.Seq(seq) >= through
	}
	found := false
	c.every(100*time.Millisecond, func() bool {
		if process := s.Process(); process != nil {
			process.Go(func() {
				names, _ := process.Disk().List()
				found = found || slices.ContainsFunc(names, covers)
			})
		}
		return !found
	})
	return c.await(what, roleLimit, func() bool { return found })
}
