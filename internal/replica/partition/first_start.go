package partition

import (
	"cmp"
	"slices"

	"example.com/baton/internal/storage/record"
)

// Where a name starts if it wants only what is new
//
// A name with no position is new, unless a restore or a forced recovery lost its record. Then it is owed every write
// since that loss, while a new name must get none of them. The partition cannot tell which it is, and does not guess.
//
// Others often can, since a name stores its start in every partition before it claims any. A claim that has survived
// shows that the name is in use, and a partition with no loss and no claim shows that it is new. The consumer asks them all.
//
// After a restore none can. The name is then refused until its user says which it is, or until the operator has
// forgotten the lost names. That leaves a mark in the log, as forgetting any name does.

// FirstStart says whether and where a binding starts a name that has no position.
type FirstStart uint8

// The starts. Where there has been no loss, all but NoStart are at the saved point.
const (
	NoStart       FirstStart = iota
	StartIfSure              // only if the partition knows the name's Past
	StartOrRefuse            // fails with ErrUnsure if a loss may have taken the name
	StartAsNew               // at the saved point
	StartAsLost              // at the first loss that may have taken the name
	StartAsUsed              // at 0, like a name that has been kept through a loss
)

// Past is what one partition knows of a name's earlier use.
type Past string

// The pasts, as clients are told them.
const (
	PastUsed   Past = "USED"   // it has been claimed
	PastNew    Past = "NEW"    // it has not, and nothing has been lost, at least since it was forgotten
	PastUnsure Past = "UNSURE" // a claim may have been lost
)

func (c *Copy) past(consumer *record.Consumer) Past {
	switch loss := c.lastLoss(); {
	case consumer.Claimed != 0:
		return PastUsed
	case loss == 0, consumer.Forgotten && loss <= consumer.Heeded:
		return PastNew
	}
	return PastUnsure
}

// Binding is a process's request to join a name.
type Binding struct {
	Name   string
	Filter record.Filter
	Start  FirstStart
	// Generation, unless 0, is what the process was told when it joined before.
	Generation uint64
	// After, unless 0, keeps the binding from creating a name that was forgotten under a higher token.
	After uint64
}

// Bound is the answer to a Binding.
type Bound struct {
	Past
	// Generation is for the process's claims. It is 0 if the name has not been created.
	Generation uint64
}

// BindConsumer creates a name, or checks its filter. It may give one that has no position its start. It deposes nobody.
func (c *Copy) BindConsumer(b Binding, r *Request) (bound Bound, g Gate, v Verdict, err error) {
	g, v, err = c.updateConsumer(b.Name, r, func(consumer *record.Consumer) error {
		if c.forgottenSince(consumer, b.Generation) {
			return ErrNameForgotten
		}
		if ended := c.lowestGeneration(consumer); !exists(consumer) && b.After != 0 && b.After < ended {
			return EndedError{ended}
		}
		bound.Past = c.past(consumer)
		loss, open := c.firstOpenLoss()
		start := decideStart(b, consumer, bound.Past, open)
		switch {
		case start == StartOrRefuse:
			return ErrUnsure
		case start == StartIfSure && !exists(consumer):
			return nil
		}
		if err := c.create(consumer, bound.Past == PastNew || start == StartAsNew && !b.Filter.Resync, r); err != nil {
			return err
		}
		switch {
		case start == StartAsLost:
			consumer.Branch, consumer.Seq = loss.ID, loss.Seq
		case start == StartAsUsed && c.lastLoss() != 0:
			consumer.Branch, consumer.Seq = c.log.Branches[0].ID, 0
		case start == StartAsUsed, start == StartAsNew:
			consumer.Branch, consumer.Seq = c.lead.branch.ID, c.log.SavedPoint().Seq
		}
		bound.Generation = consumer.Owner
		return bind(consumer, b.Filter)
	})
	return bound, g, v, err
}

// decideStart lets what the partition knows overrule what the binding asks for.
func decideStart(b Binding, consumer *record.Consumer, past Past, openLoss bool) FirstStart {
	switch {
	case b.Start == NoStart, consumer.Branch != 0, consumer.Reset:
		return NoStart
	case b.Filter.Resync: // after a loss, the rollback brings a snapshot
		return StartAsNew
	case past == PastUsed:
		return StartAsUsed
	case past == PastNew, !openLoss && (b.Start == StartOrRefuse || b.Start == StartAsLost):
		return StartAsNew
	}
	return b.Start
}

// lostNames is the name of the mark that stands for all the names lost before it. No client can use it.
const lostNames = ""

// ForgetLostConsumers gives up the names that losses have taken so far, so that an unknown one is new.
func (c *Copy) ForgetLostConsumers(r *Request) (Gate, Verdict, error) {
	return c.updateConsumer(lostNames, r, func(consumer *record.Consumer) error {
		*consumer = c.markOf(consumer, r)
		return nil
	})
}

// firstOpenLoss returns where the oldest loss stands whose names the operator has not forgotten.
func (c *Copy) firstOpenLoss() (_ record.Branch, open bool) {
	closed := c.consumers.current(lostNames).Heeded
	switch i := slices.IndexFunc(c.log.Branches, func(b record.Branch) bool { return b.Lossy && cmp.Or(b.PrunedLoss, b.ID) > closed }); i {
	case -1:
		return record.Branch{}, false
	case 0: // the oldest branch may only stand in for one that has been pruned
		return record.Branch{ID: c.log.Branches[0].ID}, true
	default:
		return c.log.Branches[i], true
	}
}
