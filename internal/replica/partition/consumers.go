package partition

import (
	"example.com/baton/internal/replica/names"
	"example.com/baton/internal/storage/record"
)

// This file logs the requests of named consumers. Package names says what each does.

func (c *Copy) rules(r *Request) names.Rules {
	m := c.env.view.Load()
	promoted := m != nil && m.Reign.Forks(m.ForcedEpoch(c.id))
	return names.Rules{Table: &c.tables.Names, Log: &c.log, NowMs: r.NowMs, Promoted: promoted}
}

// updateConsumer logs the consumer as edit leaves it. These records are never refused for lack of space.
func (c *Copy) updateConsumer(name string, r *Request, edit func(*record.Consumer) error) (Gate, Verdict, error) {
	c.lock()
	defer c.unlock()
	if v := c.streamAdmission(r); v.Outcome != Go {
		return Gate{}, v, nil
	}
	was := c.tables.Names.Current(name)
	consumer := was
	if err := edit(&consumer); err != nil || consumer == was {
		return c.readGate(c.log.Last.Index), Verdict{}, err
	}
	c.writeConsumer(consumer, r)
	if consumer.Owner != was.Owner && name != names.Lost {
		c.endStreams(Deposed, func(s *Stream) bool { return s.name == name })
	}
	return c.writeGate(), Verdict{}, nil
}

func (c *Copy) writeConsumer(consumer record.Consumer, r *Request) {
	c.write(consumer.Record(c.log.Last.Seq, c.timeMs(r.NowMs, r.Now)))
}

// ClaimConsumer gives a named consumer a new owner.
func (c *Copy) ClaimConsumer(q names.ClaimRequest, r *Request) (claim names.Claim, g Gate, v Verdict, err error) {
	g, v, err = c.updateConsumer(q.Name, r, func(consumer *record.Consumer) error {
		claim, err = c.rules(r).Claim(consumer, q, c.sparedOwner(consumer))
		return err
	})
	return claim, g, v, err
}

// ReadConsumer returns a consumer as it stands, without claiming it.
func (c *Copy) ReadConsumer(name string, r *Request) (found names.Claim, g Gate, v Verdict, err error) {
	g, v, err = c.updateConsumer(name, r, func(consumer *record.Consumer) error {
		found = c.rules(r).Read(consumer)
		return nil
	})
	return found, g, v, err
}

// admitOwner checks the owner and filter of a named consumer's stream. If the stream starts with a snapshot, it logs
// the reset.
func (c *Copy) admitOwner(q *StreamRequest, o *Opened, r *Request) error {
	was := c.tables.Names.Current(q.Name)
	consumer, rules := was, c.rules(r)
	if err := rules.Admit(&consumer, q.Owner, q.Filter); err != nil {
		o.Gate = c.readGate(c.log.Last.Index)
		return err
	}
	if o.Snapshot {
		rules.OweSnapshot(&consumer, q.Past)
	}
	if consumer != was {
		c.writeConsumer(consumer, r)
	}
	if o.Snapshot {
		o.Gate = c.readGate(max(c.log.Saved, c.tables.Names.Unsaved(q.Name)))
	}
	return nil
}

// CommitConsumer stores a named consumer's position, as names.Rules.Commit does.
func (c *Copy) CommitConsumer(to record.Consumer, initial bool, r *Request) (Gate, Verdict, error) {
	return c.updateConsumer(to.Name, r, func(consumer *record.Consumer) error {
		err := c.rules(r).Commit(consumer, to, initial)
		if err == nil && !initial {
			c.noteCommit(to.Name)
		}
		return err
	})
}

// BindConsumer joins a process to a name, as names.Rules.Bind does.
func (c *Copy) BindConsumer(b names.Binding, r *Request) (bound names.Bound, g Gate, v Verdict, err error) {
	g, v, err = c.updateConsumer(b.Name, r, func(consumer *record.Consumer) error {
		bound, err = c.rules(r).Bind(consumer, b)
		return err
	})
	return bound, g, v, err
}

// ForgetConsumer removes a named consumer.
func (c *Copy) ForgetConsumer(name string, r *Request) (Gate, Verdict, error) {
	return c.updateConsumer(name, r, func(consumer *record.Consumer) error {
		*consumer = c.rules(r).Mark(name)
		return nil
	})
}

// ForgetLostConsumers gives up the names that losses have taken so far, so that an unknown one is new.
func (c *Copy) ForgetLostConsumers(r *Request) (Gate, Verdict, error) {
	return c.ForgetConsumer(names.Lost, r)
}
