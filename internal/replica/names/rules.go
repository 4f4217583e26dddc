package names

import (
	"errors"
	"fmt"

	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// MaxConsumers bounds the named consumers of a partition.
const MaxConsumers = 256

// Why a named consumer's request is refused.
var (
	ErrTooManyConsumers = errors.New("the partition has too many named consumers")
	ErrNoSuchPosition   = errors.New("the position is not in the partition's history")
	ErrMismatch         = errors.New("the name is bound to other options")
	ErrNameForgotten    = errors.New("the name has been forgotten since this process joined it")
	ErrUnsure           = errors.New("the name may be new, or may have been lost in a restore or a recovery")
	ErrDeposed          = errors.New("the consumer has another owner")
)

// Rules edits names for one request. The log must be an active's, with its epoch's branch record appended.
type Rules struct {
	Table *Table
	Log   *log.Log
	NowMs int64 // by the node's clock
	// Promoted says that the log's last loss is its cluster's promotion.
	Promoted bool
}

// What a sink must be told
//
// A sink is wherever a consumer puts the changes. A name's stored position tells its next owner what the sink holds.
// Two events make that untrue, and the log remembers each until a commit shows that the sink has dealt with it.
//
// A loss. After a restore or a forced recovery, the sink may hold changes that the cluster no longer has. The first
// branch after such an event is marked Lossy. While one is newer than the name's Heeded branch, a claim of the name is
// Rewound to 0. The stored position is no guide, since it went back with the data: the sink may since have taken a
// snapshot, or followed another restore. The owner went back too, so a token from before the loss counts as deposed.
//
// A reset. A sink that is sent a snapshot first drops all that it holds of the partition. If it then crashes, its
// stored position is wrong, yet a copy with more history would resume from there. So before a stream starts with a
// snapshot, the name is marked Reset and that is saved. A claim is then Rewound to 0. A commit of the old position may
// still be on its way, and must not clear the mark. The trim point tells it from the snapshot's commit: the old
// position lies before that point, and the snapshot does not. For a snapshot that passes over a change, that change does.

// Claim is a named consumer's state after a change of owner.
type Claim struct {
	record.Consumer
	// Rewound says that the sink must forget every change. That may be so of an unknown
	// name too, since its records may have left history along with the changes.
	Rewound bool
}

// TokenAt returns the lowest token for a time. Tokens fit in a JavaScript number.
func TokenAt(ms int64) uint64 { return uint64(ms) << 10 }

// nextToken returns a token above all that a name has had, even before a Forget or a restore.
func (r Rules) nextToken(consumer *record.Consumer) uint64 {
	return max(consumer.Owner+1, r.Table.lastToken+1, TokenAt(max(r.NowMs, r.Log.TimeMs)))
}

// ownerToken returns the token of a name's next owner, or of its creation.
//
// A standby may have been promoted at any time since its last mark, and its owners must beat this cluster's. So the clock
// counts only up to that mark, or to its hold's beginning, unless tokens may have been given that the log does not show.
// A former primary's kept to this rule too.
func (r Rules) ownerToken(consumer *record.Consumer, followedAnother bool) uint64 {
	standby := r.Table.Current(history.StandbyName)
	hidden := followedAnother || r.Log.Branches.LastLoss() > consumer.Claimed && !r.Promoted
	if !Exists(&standby) || hidden || history.IsArchive(*consumer) { // whose token says when it began
		return r.nextToken(consumer)
	}
	return max(consumer.Owner+1, standby.Generation, standby.Owner)
}

// bind ties a name to the first filter that it is used with. With another, a process would
// commit past changes that it never delivered.
func bind(consumer *record.Consumer, filter record.Filter) error {
	switch bound := consumer.Filter; {
	case !consumer.Bound:
		consumer.Bound, consumer.Filter = true, filter
	case bound.Prefixes != filter.Prefixes && bound.Prefixes == record.NewFilter(nil, false).Prefixes:
		return fmt.Errorf("%w: it was first used with no prefixes", ErrMismatch)
	case bound.Prefixes != filter.Prefixes:
		return fmt.Errorf("%w: it was first used with other prefixes", ErrMismatch)
	case bound.Resync && !filter.Resync:
		return fmt.Errorf("%w: it was first used with resync", ErrMismatch)
	case !bound.Resync && filter.Resync:
		return fmt.Errorf("%w: it was first used without resync", ErrMismatch)
	}
	return nil
}

// isOwner reports whether a token is the name's, and was given out since the last loss.
func (r Rules) isOwner(consumer *record.Consumer, token uint64) bool {
	return Exists(consumer) && consumer.Owner == token && r.Log.Branches.LastLoss() <= max(consumer.Claimed, consumer.Heeded)
}

// ClaimRequest is a process's request to own a name.
type ClaimRequest struct {
	Name string
	// Generation is what the process was told when it joined. Without one, the claim creates a missing name.
	Generation uint64
	// Spare leaves the name to an owner that would lose its work.
	Spare bool
	// Rewind says that the sink has followed another cluster. It counts as a reset.
	Rewind bool
}

// SparedError refuses a claim for the sake of the owner.
type SparedError struct{ Member string }

func (e SparedError) Error() string { return "the owner has yet to commit: " + e.Member }

// Claim gives a name a new owner. Spared is the member that should keep it for now, if any.
func (r Rules) Claim(consumer *record.Consumer, q ClaimRequest, spared string) (Claim, error) {
	if r.forgottenSince(consumer, q.Generation) {
		return Claim{}, ErrNameForgotten
	}
	if q.Spare && spared != "" {
		return Claim{}, SparedError{spared}
	}
	if err := r.Create(consumer, r.past(consumer) == PastNew); err != nil {
		return Claim{}, err
	}
	consumer.Owner = r.ownerToken(consumer, q.Rewind)
	consumer.Claimed = r.Log.Branch.ID
	if q.Rewind && !r.isRewound(consumer) {
		consumer.Reset = true
	}
	rewound := r.isRewound(consumer)
	// The new token shuts out the commits of old positions. An initial one stays, as it only says where the name began.
	if consumer.Reset || rewound && consumer.Heeded != 0 {
		consumer.Branch, consumer.Seq = r.Log.Branches[0].ID, 0
	}
	return Claim{Consumer: *consumer, Rewound: rewound}, nil
}

func (r Rules) isRewound(consumer *record.Consumer) bool {
	return consumer.Reset || r.Log.Branches.LastLoss() > consumer.Heeded
}

// Read returns a name as it stands.
func (r Rules) Read(consumer *record.Consumer) Claim {
	return Claim{Consumer: *consumer, Rewound: r.isRewound(consumer)}
}

// Admit checks the owner and the filter of a name's stream.
func (r Rules) Admit(consumer *record.Consumer, owner uint64, filter record.Filter) error {
	if !r.isOwner(consumer, owner) {
		return ErrDeposed
	}
	return bind(consumer, filter)
}

// OweSnapshot marks the reset of a name whose stream starts with a snapshot. That must reach past a change, unless 0.
func (r Rules) OweSnapshot(consumer *record.Consumer, past record.Seq) {
	if !consumer.Reset {
		consumer.Reset, consumer.Branch, consumer.Seq = true, 0, 0
	}
	consumer.Seq = max(consumer.Seq, r.Log.Floor().Seq, past)
}

// Commit stores a position, if to has the current owner's token. An initial position only says where a new name starts,
// so it replaces no stored position, and clears no loss or reset.
func (r Rules) Commit(consumer *record.Consumer, to record.Consumer, initial bool) error {
	if !r.isOwner(consumer, to.Owner) {
		return ErrDeposed
	}
	saved := r.Log.SavedPoint()
	branch, keep := record.Agree(r.Log.Branches, saved, record.FailoverLog{{ID: to.Branch}}, record.Point{Seq: to.Seq})
	if pruned := to.Branch < r.Log.Branches[0].ID; to.Seq > saved.Seq || keep.Seq < to.Seq && !pruned {
		return ErrNoSuchPosition
	}
	if to.Branch == 0 && to.Seq == 0 { // as after a lost name's rollback. With no branch, its next owner would start anew.
		to.Branch = r.Log.Branches[0].ID
	}
	switch {
	case initial && consumer.Branch == 0 && !consumer.Reset:
		consumer.Branch, consumer.Seq = to.Branch, to.Seq
	case initial:
	case consumer.Reset && to.Seq < min(consumer.Seq, saved.Seq):
		return fmt.Errorf("%w that follows the snapshot which the name is owed", ErrNoSuchPosition)
	default:
		// The owner knows of every loss so far, since its claim told it.
		consumer.Branch, consumer.Seq, consumer.Reset = to.Branch, to.Seq, false
		consumer.Heeded = max(consumer.Heeded, consumer.Claimed, branch)
	}
	return nil
}
