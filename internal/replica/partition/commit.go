package partition

// A Txn that has run is committed in two steps. Prepare builds the record's bytes, and touches nothing but the Txn, so a
// detached one does it without the lock. Append, under the lock, decides whether the record may still be logged, gives
// it its sequence and time, and logs it.

import (
	"cmp"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// draft describes the record that Prepare has left in a Txn's buffer.
type draft struct {
	changes  int
	kind     record.Kind
	logs     bool // it has changes, a tie, mail or a numbered write's outcome
	tooLarge bool
}

// Commit is Prepare and then Append.
func (t *Txn) Commit(detached bool, g *Gate) error {
	t.Prepare()
	return t.Append(detached, g)
}

// Prepare builds a record of t's changes and mail, if any, and of a numbered write's outcome in any case.
func (t *Txn) Prepare() {
	d := draft{kind: record.KindChanges}
	t.buf, d.changes = t.Tx.Changes()
	if m := t.message; m != nil && !t.repeats {
		d.kind, t.buf = record.KindMessage, host.AppendLong(m.AppendHead(t.buf, t.stamp), m.Payload)
	}
	if t.tied() {
		t.buf = t.tie.Append(t.buf)
	}
	if t.mails() {
		t.buf = t.mail.Append(t.buf, t.lead.entry.Epoch, t.copy.env.view.Load().LastFence())
	}
	size := len(t.buf)
	if t.numbered() {
		size += len(t.outcome.Text) + record.OutcomeBytes
	}
	d.logs, d.tooLarge = d.changes > 0 || t.numbered() || t.mails() || t.tied(), size > record.MaxBytes
	if t.numbered() && !d.tooLarge {
		t.buf = t.outcome.Append(t.buf)
	}
	t.draft = d
}

func (t *Txn) numbered() bool { return t.outcome.ID != 0 }
func (t *Txn) mails() bool    { return len(t.mail) > 0 }
func (t *Txn) tied() bool     { return t.tie != nil }

// Append logs what Prepare has built, if anything, and ends t. It sets g to what its reply must wait for.
// After an error t has been undone, and g is set unless running it again would help.
func (t *Txn) Append(detached bool, g *Gate) error {
	t.relock(detached)
	defer t.end()
	if t.mayLeaveExpiries() {
		return t.leaveExpiries(detached, g)
	}
	if t.outdated() {
		t.undo(detached)
		return ErrEpochChanged
	}
	err := ErrTooLarge
	if !t.draft.tooLarge {
		err = t.roomForRead()
	}
	if t.Tx.Met() != 0 {
		err = cmp.Or(t.loanError(), err)
	} else if err == nil && t.isHeldUp() {
		err = ErrOnLoan
	}
	if err == nil {
		t.Tx.CountUses()
	}
	switch {
	case err != nil:
		t.undo(detached)
		*g = t.failureGate()
	case t.draft.logs:
		t.endWrite(g)
	default:
		t.endRead(detached, g)
	}
	return err
}

func (t *Txn) endRead(detached bool, g *Gate) {
	c, l, slot := t.copy, t.lead, t.ownSlot()
	toldMs := max(t.Tx.ToldMs(), t.Tx.HiddenMs())
	t.Tx.Abort()
	c.logTime(toldMs, t.Lane)
	if t.wide || toldMs != 0 {
		g.afterRead(c, c.log.Last.Index)
	} else {
		g.afterRead(c, l.lastWriteTo(int(slot)))
	}
	g.slot = slot
	// A long read leaves the asking to its gate. A request dated from its start would look unanswered since then.
	if !detached {
		c.confirm(g, t.Lane, t.began)
	}
}

func (t *Txn) endWrite(g *Gate) {
	c, changes := t.copy, t.draft.changes
	if t.message != nil {
		c.rouse()
	}
	r := record.Finish(t.buf, t.draft.kind, c.log.Last.Seq+record.Seq(changes), max(t.Tx.Now(), t.Tx.ToldMs(), c.log.TimeMs))
	if t.numbered() {
		r.MarkOutcome()
	}
	if t.mails() {
		r.MarkMail()
	}
	if t.tied() {
		r.MarkTie()
	}
	c.keys.RequireCurrent()
	c.useLane(t.Lane)
	if c.write(r); t.tied() {
		t.noteTie()
	}
	long := len(r) > c.longBytes()
	c.keys.Wrote(&c.log, long)
	if changes > 0 {
		t.Tx.Commit(c.keys.Applied())
	} else {
		t.Tx.Abort()
	}
	if long {
		c.awaitFrames() // so that its memory and its undo are freed without delay
	}
	g.afterWrite(c)
	g.slot = t.ownSlot()
	if t.mails() {
		g.mail = c.keys.Applied()
		c.awaitFrames() // so that it is posted as soon as it is saved
	}
	if changes > 0 {
		t.announce(r)
	}
}

// announce tells later reads, watches and blocked pops of the changes in the record that has just been logged.
func (t *Txn) announce(r record.Record) {
	c, l := t.copy, t.lead
	switch {
	case !t.wide:
		l.writes[t.ownSlot()] = c.keys.Applied()
	case len(t.slots) == 0:
		l.swept = c.keys.Applied()
	default:
		for _, slot := range t.slots {
			l.writes[slot&(len(l.writes)-1)] = c.keys.Applied()
		}
	}
	if !l.watches.Empty() {
		l.watches.Touch(r, c.keys.Applied())
	}
	if !l.waiters.Empty() {
		c.wakes = l.waiters.Call(r, c.keys.Store, c.wakes)
	}
}
