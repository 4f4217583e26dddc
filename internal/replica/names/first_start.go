package names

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

func (r Rules) past(consumer *record.Consumer) Past {
	switch loss := r.Log.Branches.LastLoss(); {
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

// Bind creates a name, or checks its filter. It may give one that has no position its start. It deposes nobody.
func (r Rules) Bind(consumer *record.Consumer, b Binding) (bound Bound, _ error) {
	if r.forgottenSince(consumer, b.Generation) {
		return bound, ErrNameForgotten
	}
	if ended := r.lowestGeneration(consumer); !Exists(consumer) && b.After != 0 && b.After < ended {
		return bound, EndedError{ended}
	}
	bound.Past = r.past(consumer)
	loss, open := r.firstOpenLoss()
	start := decideStart(b, consumer, bound.Past, open)
	switch {
	case start == StartOrRefuse:
		return bound, ErrUnsure
	case start == StartIfSure && !Exists(consumer):
		return bound, nil
	}
	if err := r.Create(consumer, bound.Past == PastNew || start == StartAsNew && !b.Filter.Resync); err != nil {
		return bound, err
	}
	switch {
	case start == StartAsLost:
		consumer.Branch, consumer.Seq = loss.ID, loss.Seq
	case start == StartAsUsed && r.Log.Branches.LastLoss() != 0:
		consumer.Branch, consumer.Seq = r.Log.Branches[0].ID, 0
	case start == StartAsUsed, start == StartAsNew:
		consumer.Branch, consumer.Seq = r.Log.Branch.ID, r.Log.SavedPoint().Seq
	}
	bound.Generation = consumer.Owner
	return bound, bind(consumer, b.Filter)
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

// Lost is the name of the mark that stands for all the names lost before it. No client can use it.
const Lost = ""

// firstOpenLoss returns where the oldest loss stands whose names the operator has not forgotten.
func (r Rules) firstOpenLoss() (_ record.Branch, open bool) {
	closed := r.Table.Current(Lost).Heeded
	switch i := slices.IndexFunc(r.Log.Branches, func(b record.Branch) bool { return b.Lossy && cmp.Or(b.PrunedLoss, b.ID) > closed }); i {
	case -1:
		return record.Branch{}, false
	case 0: // the oldest branch may only stand in for one that has been pruned
		return record.Branch{ID: r.Log.Branches[0].ID}, true
	default:
		return r.Log.Branches[i], true
	}
}
