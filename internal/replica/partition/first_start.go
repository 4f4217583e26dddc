package partition

import (
	"slices"
	"time"

	"example.com/baton/internal/storage/record"
)

// Where a name starts if it wants only what is new
//
// A name with no position is new, unless a restore or a forced recovery lost its record. Then it is owed every write
// since that loss, while a new name must get none of them. The partition cannot tell which it is.
//
// Others often can, since a name stores its start in every partition before it claims any. A claim that has survived
// shows that the name is in use, and a partition with no loss and no claim shows that it is new. The consumer asks them all.
//
// After a restore none can. Programs that were running come back soon, and new ones come at any time, so the loss's age
// decides. That bounds what a new name gets too much, and a lost name that comes later is told that it has Skipped.

// recentLoss is for how long after a loss an unknown name is taken for a lost one.
const recentLoss = time.Hour

// FirstStart says whether and where a binding starts a name that has no position.
type FirstStart uint8

// The starts.
const (
	NoStart      FirstStart = iota
	StartIfSure             // only if the partition knows the name's Past
	StartAsNew              // at the saved point
	StartAsUsed             // at 0 if the partition has had a loss, like a name that it has kept
	StartByGuess            // at the first recent loss, or else at the saved point
)

// Past is what one partition knows of a name's earlier use.
type Past string

// The pasts, as clients are told them.
const (
	PastUsed   Past = "USED"   // it has been claimed
	PastNew    Past = "NEW"    // it has not, and nothing has been lost
	PastUnsure Past = "UNSURE" // a claim may have been lost
)

func (c *Copy) past(consumer *record.Consumer) Past {
	switch {
	case consumer.Claimed != 0:
		return PastUsed
	case c.lastLoss() == 0:
		return PastNew
	}
	return PastUnsure
}

// place gives a name that has no position its initial one.
func (c *Copy) place(consumer *record.Consumer, start FirstStart, filter record.Filter, r *Request) {
	if start == NoStart || consumer.Branch != 0 || consumer.Reset {
		return
	}
	switch past := c.past(consumer); {
	case filter.Resync: // after a loss, the rollback brings a snapshot
		start = StartAsNew
	case past == PastUsed:
		start = StartAsUsed
	case past == PastUnsure && start == StartIfSure:
		return
	}
	consumer.Branch, consumer.Seq = c.lead.branch.ID, c.log.savedPoint().Seq
	if start == StartAsUsed && c.lastLoss() != 0 {
		consumer.Branch, consumer.Seq = c.log.branches[0].ID, 0
	}
	sinceMs := c.timeMs(r.NowMs, r.Now) - recentLoss.Milliseconds()
	for _, b := range c.log.branches {
		if start == StartByGuess && b.LossMs != 0 && b.LossMs > sinceMs && b.Seq >= c.trimPoint().Seq {
			consumer.Branch, consumer.Seq = b.ID, b.Seq
			return
		}
	}
}

// skipped reports that a name's initial position passes over changes that followed a loss.
func (c *Copy) skipped(consumer *record.Consumer) bool {
	return consumer.Heeded == 0 && !consumer.Filter.Resync && slices.ContainsFunc(c.log.branches, func(b record.Branch) bool {
		return b.Lossy && b.ID <= consumer.Branch && b.Seq < consumer.Seq
	})
}
