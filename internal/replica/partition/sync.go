package partition

import (
	"cmp"

	"example.com/baton/internal/storage/journal"
	"example.com/baton/internal/storage/record"
)

// syncing is how a log learns, from the journal's tickets, how much of it is on disk. Nobody tells
// it: an active's own sync has usually ended by the time that its last acknowledgement comes.
type syncing struct {
	synced  record.Index   // as last worked out
	earlier record.Index   // the last record with an earlier ticket than the last record's
	ticket  journal.Ticket // the last record's
	awaited journal.Ticket // the last for which it asked to be reminded
}

func (s *syncing) catchUp(done journal.Ticket, last record.Index) {
	switch {
	case done >= s.ticket:
		s.synced = last
	case done == s.ticket-1:
		s.synced = s.earlier
	}
}

// append adds records to the log and the journal.
func (c *Copy) append(run record.Run) {
	l := &c.log
	before, previous := l.last.Index, l.branch.ID
	c.remember(run)
	for last := before; last < l.last.Index; { // the journal copies them from the log, later
		x := l.read(last+1, l.last.Index, record.MaxBytes)
		e := journal.Entry{Partition: c.id, Generation: c.files.base.Generation, First: x.First, Previous: previous, Saved: l.saved, Run: x.Run}
		ticket, wake := c.journalLane().Append(&e, &c.stamp)
		if ticket != l.ticket {
			l.catchUp(c.env.Journal.Synced(), last)
			l.earlier, l.ticket = last, ticket
		}
		c.wake(wake)
		last, previous = x.Last, x.Branch
	}
}

func (c *Copy) journalLane() *journal.Lane {
	if c.lane == nil {
		c.lane = c.env.Journal.Lane(nil)
	}
	return c.lane
}

// useLane sends later entries and reminders by a lane, if one is given.
func (c *Copy) useLane(lane *journal.Lane) { c.lane = cmp.Or(lane, c.lane) }

// synced returns the last record that is on this node's disk.
func (c *Copy) synced() record.Index {
	l := &c.log
	if l.synced < l.last.Index {
		l.catchUp(c.env.Journal.Synced(), l.last.Index)
	}
	return l.synced
}

// awaitSync has Synced called when there is more on disk than synced last said, unless that was all.
func (c *Copy) awaitSync() {
	l := &c.log
	ticket := l.ticket
	if l.synced < l.earlier {
		ticket--
	}
	if l.synced < l.last.Index && ticket != l.awaited {
		l.awaited = ticket
		c.wake(c.journalLane().Remind(ticket, c))
	}
}

// Synced is the journal's reminder.
func (c *Copy) Synced() {
	c.lock()
	defer c.unlock()
	if c.lead != nil {
		c.commit()
	} else if f := c.follow; f != nil {
		f.synced()
	}
}
