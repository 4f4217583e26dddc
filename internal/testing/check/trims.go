package check

import (
	"slices"
	"time"
)

// Trim is one copy giving up a partition's history. Clients cannot see that, so whoever runs the nodes notes
// the cause that the node stated, and what was measured outside the node at that moment.
type Trim struct {
	Node      string
	Partition int
	Through   int64 // the last change given up
	Cause     string

	HistoryBytes, Budget int64 // of the node
	BudgetIsDefault      bool
	DiskShort            bool // its disk has been nearly full of late
	DiskLost             bool // some disk has lost what it had synced
	HeldElsewhere        bool // a node that is well has the last change

	AgeLimit, ChangeAge time.Duration // the node's limit or 0, and the most that the last change can be old
}

// CauseLost is the cause of a Trim by which a copy found no other to fetch from. The rest are the keeper's.
const CauseLost = "lost"

// CauseEarlier stands for whatever became of the changes from before the record.
const CauseEarlier = "earlier"

// justified reports whether the stated cause was so.
func (t *Trim) justified() bool {
	switch t.Cause {
	case "budget", "default-budget":
		return t.HistoryBytes > t.Budget && t.BudgetIsDefault == (t.Cause == "default-budget")
	case "disk":
		return t.DiskShort
	case "age":
		return t.AgeLimit > 0 && t.ChangeAge >= t.AgeLimit/2
	case CauseEarlier:
		return true
	case CauseLost:
		return t.DiskLost && !t.HeldElsewhere
	}
	return false
}

func (k *checker) loadTrim(c *call) {
	if c.Trim == nil {
		k.violate(RuleRecord, "a trim at %d says nothing of itself", c.Sent)
		return
	}
	k.trims = append(k.trims, c)
}

// checkTrims verifies each trim's cause. A copy may also fail to find what another has trimmed.
func (k *checker) checkTrims() {
	for _, c := range k.trims {
		t := c.Trim
		explains := func(other *call) bool { return other.gaveUp(t.Partition, t.Through, c.got) && other.Trim.justified() }
		if !t.justified() && (t.Cause != CauseLost || t.Through > 0 && !slices.ContainsFunc(k.trims, explains)) {
			k.violate(RuleTrim, "at %d history was given up for a cause that did not hold: %+v", c.Got, *t)
		}
	}
}

// gaveUp reports whether a trim may have taken a partition's change by some time.
func (c *call) gaveUp(partition int, seq, by int64) bool {
	return c.Trim.Partition == partition && c.Trim.Through >= seq && c.sent <= by
}

// checkTrimmed requires that a stream which is told "trimmed" at a position wanted a change that had been.
func (k *checker) checkTrimmed(s *stream, c *call, seq int64) {
	// After a restore or a forced recovery, one sequence can stand for two changes.
	if !k.trimsKnown || s.partition.mayHaveCut(s.request.at.Branch) {
		return
	}
	if !slices.ContainsFunc(k.trims, func(t *call) bool { return t.gaveUp(s.partition.id, seq+1, c.got) }) {
		k.violate(RuleTrim, "partition %d: a stream at %d was told \"trimmed\", but no copy had given up the next change", s.partition.id, seq).by(s.call, c)
	}
}
