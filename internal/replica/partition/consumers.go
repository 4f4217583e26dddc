package partition

import (
	"errors"
	"slices"

	"example.com/baton/internal/storage/record"
)

// MaxConsumers bounds the named consumers of a partition.
const MaxConsumers = 256

// Why a named consumer's request is refused.
var (
	ErrTooManyConsumers = errors.New("the partition has too many named consumers")
	ErrNoSuchPosition   = errors.New("the position is not in the partition's history")
)

// consumers is what the log's control records say: as of the saved point, and since.
type consumers struct {
	saved   []record.Consumer
	unsaved []control
	// lastToken outlasts a Forget, for a claim within the same millisecond.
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
	}
	return all
}

func (cs *consumers) current(name string) record.Consumer {
	for _, u := range slices.Backward(cs.unsaved) {
		if u.Name == name {
			return u.Consumer
		}
	}
	if i := slices.IndexFunc(cs.saved, func(c record.Consumer) bool { return c.Name == name }); i >= 0 {
		return cs.saved[i]
	}
	return record.Consumer{Name: name}
}

// Claim is a named consumer's state after a change of owner.
type Claim struct {
	record.Consumer
	// Rewound says that saved changes may have left history since the last commit. That may be
	// so of an unknown name too, since its records may have left with them.
	Rewound bool
}

// updateConsumer logs the consumer as edit leaves it. These records are never refused for lack of space.
func (c *Copy) updateConsumer(name string, r *Request, edit func(*record.Consumer) error) (Gate, Verdict, error) {
	c.lock()
	defer c.unlock()
	if v := c.admission(r); v.Outcome != Go {
		return Gate{}, v, nil
	}
	consumer := c.consumers.current(name)
	owner := consumer.Owner
	if err := edit(&consumer); err != nil {
		return c.readGate(c.log.last.Index), Verdict{}, err
	}
	c.write(consumer.Record(c.log.last.Seq, c.timeMs(r.NowMs, r.Now)))
	if consumer.Owner != owner {
		c.endStreams(Deposed, func(s *Stream) bool { return s.name == name })
	}
	return c.writeGate(), Verdict{}, nil
}

// ClaimConsumer gives a named consumer a new owner.
func (c *Copy) ClaimConsumer(name string, r *Request) (claim Claim, g Gate, v Verdict, err error) {
	g, v, err = c.updateConsumer(name, r, func(consumer *record.Consumer) error {
		if consumer.Owner == 0 && len(c.consumers.at(c.log.last.Index)) >= MaxConsumers {
			return ErrTooManyConsumers
		}
		// Tokens only grow, even past a Forget or a restore, and fit in a JavaScript number.
		consumer.Owner = max(consumer.Owner+1, c.consumers.lastToken+1, uint64(max(r.NowMs, c.log.timeMs))<<10)
		consumer.Claimed = c.lead.branch.ID
		claim.Consumer = *consumer
		claim.Rewound = slices.ContainsFunc(c.log.branches, func(b record.Branch) bool { return b.Lossy && b.ID > consumer.Heeded })
		return nil
	})
	return claim, g, v, err
}

// CommitConsumer stores a named consumer's position, if to has the current owner.
func (c *Copy) CommitConsumer(to record.Consumer, r *Request) (Gate, Verdict, error) {
	return c.updateConsumer(to.Name, r, func(consumer *record.Consumer) error {
		if consumer.Owner == 0 || consumer.Owner != to.Owner {
			return ErrDeposed
		}
		saved := c.log.savedPoint()
		branch, keep := record.Agree(c.log.branches, saved, record.FailoverLog{{ID: to.Branch}}, record.Point{Seq: to.Seq})
		if pruned := to.Branch < c.log.branches[0].ID; to.Seq > saved.Seq || keep.Seq < to.Seq && !pruned {
			return ErrNoSuchPosition
		}
		// The claim told the owner of earlier losses, and its stream of those before the position.
		consumer.Branch, consumer.Seq, consumer.Heeded = to.Branch, to.Seq, max(consumer.Heeded, consumer.Claimed, branch)
		return nil
	})
}

// ForgetConsumer removes a named consumer.
func (c *Copy) ForgetConsumer(name string, r *Request) (Gate, Verdict, error) {
	return c.updateConsumer(name, r, func(consumer *record.Consumer) error {
		*consumer = record.Consumer{Name: name}
		return nil
	})
}
