package partition

import (
	"errors"
	"fmt"
	"slices"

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
)

// consumers is what the log's control records say: as of the saved point, and since.
type consumers struct {
	saved   []record.Consumer
	unsaved []control
	// lastToken is the highest owner token so far. It keeps tokens rising if a name is forgotten and then claimed again
	// within one millisecond.
	lastToken uint64
}

type control struct {
	index record.Index
	record.Consumer
}

func (cs *consumers) propose(i record.Index, c record.Consumer) {
	cs.unsaved, cs.lastToken = append(cs.unsaved, control{i, c}), max(cs.lastToken, c.Owner)
}

func (cs *consumers) cut(keep record.Index) {
	cs.unsaved = slices.DeleteFunc(cs.unsaved, func(u control) bool { return u.index > keep })
}

func (cs *consumers) save(saved record.Index) {
	if len(cs.unsaved) > 0 && cs.unsaved[0].index <= saved {
		cs.saved = cs.at(saved)
		cs.unsaved = slices.DeleteFunc(cs.unsaved, func(u control) bool { return u.index <= saved })
	}
}

// at returns the consumers as of a record at or after the saved point.
func (cs *consumers) at(i record.Index) []record.Consumer {
	all := slices.Clone(cs.saved)
	for _, u := range cs.unsaved {
		if u.index > i {
			break
		}
		if all = slices.DeleteFunc(all, func(c record.Consumer) bool { return c.Name == u.Name }); u.Owner != 0 {
			all = append(all, u.Consumer)
		}
		if u.Forgotten {
			all = dropOldMarks(all)
		}
	}
	return all
}

// named yields the saved consumers, without the marks of forgotten ones.
func (cs *consumers) named(yield func(record.Consumer) bool) {
	for _, c := range cs.saved {
		if !c.Forgotten && !yield(c) {
			return
		}
	}
}

func (cs *consumers) current(name string) record.Consumer { return cs.latest(name).Consumer }

// latest returns a consumer's last record. Its index is 0 if it is saved.
func (cs *consumers) latest(name string) control {
	for _, u := range slices.Backward(cs.unsaved) {
		if u.Name == name {
			return u
		}
	}
	if i := slices.IndexFunc(cs.saved, func(c record.Consumer) bool { return c.Name == name }); i >= 0 {
		return control{Consumer: cs.saved[i]}
	}
	return control{Consumer: record.Consumer{Name: name}}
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

// updateConsumer logs the consumer as edit leaves it. These records are never refused for lack of space.
func (c *Copy) updateConsumer(name string, r *Request, edit func(*record.Consumer) error) (Gate, Verdict, error) {
	c.lock()
	defer c.unlock()
	if v := c.streamAdmission(r); v.Outcome != Go {
		return Gate{}, v, nil
	}
	was := c.consumers.current(name)
	consumer := was
	if err := edit(&consumer); err != nil || consumer == was {
		return c.readGate(c.log.Last.Index), Verdict{}, err
	}
	c.writeConsumer(consumer, r)
	if consumer.Owner != was.Owner && name != lostNames {
		c.endStreams(Deposed, func(s *Stream) bool { return s.name == name })
	}
	return c.writeGate(), Verdict{}, nil
}

func (c *Copy) writeConsumer(consumer record.Consumer, r *Request) {
	c.write(consumer.Record(c.log.Last.Seq, c.timeMs(r.NowMs, r.Now)))
}

// TokenAt returns the lowest token for a time. Tokens fit in a JavaScript number.
func TokenAt(ms int64) uint64 { return uint64(ms) << 10 }

// nextToken returns a token above all that a name has had, even before a Forget or a restore.
func (c *Copy) nextToken(consumer *record.Consumer, r *Request) uint64 {
	return max(consumer.Owner+1, c.consumers.lastToken+1, TokenAt(max(r.NowMs, c.log.TimeMs)))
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

func (c *Copy) lastLoss() record.BranchID { return c.log.Branches.LastLoss() }

// isOwner reports whether a token is the name's, and was given out since the last loss.
func (c *Copy) isOwner(consumer *record.Consumer, token uint64) bool {
	return exists(consumer) && consumer.Owner == token && c.lastLoss() <= max(consumer.Claimed, consumer.Heeded)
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

// ClaimConsumer gives a named consumer a new owner.
func (c *Copy) ClaimConsumer(q ClaimRequest, r *Request) (claim Claim, g Gate, v Verdict, err error) {
	g, v, err = c.updateConsumer(q.Name, r, func(consumer *record.Consumer) error {
		if c.forgottenSince(consumer, q.Generation) {
			return ErrNameForgotten
		}
		if member := c.sparedOwner(consumer); q.Spare && member != "" {
			return SparedError{member}
		}
		if err := c.create(consumer, c.past(consumer) == PastNew, r); err != nil {
			return err
		}
		consumer.Owner = c.nextToken(consumer, r)
		consumer.Claimed = c.lead.branch.ID
		if q.Rewind && !c.isRewound(consumer) {
			consumer.Reset = true
		}
		rewound := c.isRewound(consumer)
		// The new token shuts out the commits of old positions. An initial one stays, as it only says where the name began.
		if consumer.Reset || rewound && consumer.Heeded != 0 {
			consumer.Branch, consumer.Seq = c.log.Branches[0].ID, 0
		}
		claim = Claim{Consumer: *consumer, Rewound: rewound}
		return nil
	})
	return claim, g, v, err
}

func (c *Copy) isRewound(consumer *record.Consumer) bool {
	return consumer.Reset || c.lastLoss() > consumer.Heeded
}

// ReadConsumer returns a consumer as it stands, without claiming it.
func (c *Copy) ReadConsumer(name string, r *Request) (found Claim, g Gate, v Verdict, err error) {
	g, v, err = c.updateConsumer(name, r, func(consumer *record.Consumer) error {
		found = Claim{Consumer: *consumer, Rewound: c.isRewound(consumer)}
		return nil
	})
	return found, g, v, err
}

// admitOwner checks the owner and filter of a named consumer's stream. If the stream starts with a snapshot, it logs
// the reset.
func (c *Copy) admitOwner(q *StreamRequest, o *Opened, r *Request) error {
	was := c.consumers.current(q.Name)
	consumer := was
	err := bind(&consumer, q.Filter)
	if !c.isOwner(&was, q.Owner) {
		err = ErrDeposed
	}
	if err != nil {
		o.Gate = c.readGate(c.log.Last.Index)
		return err
	}
	if o.Snapshot {
		if !consumer.Reset {
			consumer.Reset, consumer.Branch, consumer.Seq = true, 0, 0
		}
		consumer.Seq = max(consumer.Seq, c.log.Floor().Seq, q.Past)
	}
	if consumer != was {
		c.writeConsumer(consumer, r)
	}
	if o.Snapshot {
		o.Gate = c.readGate(max(c.log.Saved, c.consumers.latest(q.Name).index))
	}
	return nil
}

// CommitConsumer stores a named consumer's position, if to has the current owner's token. An initial position only says
// where a new name starts, so it replaces no stored position, and clears no loss or reset.
func (c *Copy) CommitConsumer(to record.Consumer, initial bool, r *Request) (Gate, Verdict, error) {
	return c.updateConsumer(to.Name, r, func(consumer *record.Consumer) error {
		if !c.isOwner(consumer, to.Owner) {
			return ErrDeposed
		}
		saved := c.log.SavedPoint()
		branch, keep := record.Agree(c.log.Branches, saved, record.FailoverLog{{ID: to.Branch}}, record.Point{Seq: to.Seq})
		if pruned := to.Branch < c.log.Branches[0].ID; to.Seq > saved.Seq || keep.Seq < to.Seq && !pruned {
			return ErrNoSuchPosition
		}
		if to.Branch == 0 && to.Seq == 0 { // as after a lost name's rollback. With no branch, its next owner would start anew.
			to.Branch = c.log.Branches[0].ID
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
			c.noteCommit(to.Name)
		}
		return nil
	})
}
