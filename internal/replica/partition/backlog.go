package partition

import (
	"cmp"
	"slices"
)

// A replica acknowledges a record once it is synced, and may take far longer to apply it than the active took to make it,
// as for a RENAME of a large set. All that it has not applied delays a failover to it, and is memory that no limit has
// seen. So it tells its active while it has a backlog, and the active then holds writes back.

// backlogRecords is how many long records make a backlog: 4 MiB, or about a quarter of a second of the slowest work.
const backlogRecords = 16

// hasBacklog reports whether the copy is busy with its keys, and much of its log is waiting for them.
func (f *Intake) hasBacklog() bool {
	c := f.copy
	if f.state != live || !c.keysLent() {
		return false
	}
	room := backlogRecords * cmp.Or(c.env.LongBytes, maxChunkBytes)
	for n := len(c.log.chunks) - 1; n >= 0 && room > 0 && c.log.chunks[n].last() > c.applied; n-- {
		k := &c.log.chunks[n]
		room -= len(k.data) - int(k.offset(max(k.first, c.applied+1)))
	}
	return room <= 0
}

// tellBacklog sends the active a Backlog message, if the last one no longer holds.
func (f *Intake) tellBacklog() {
	if f.hasBacklog() != f.toldBacklog {
		f.list()
	}
}

// pullBacklog appends that message.
func (f *Intake) pullBacklog(out []byte) []byte {
	if f.hasBacklog() == f.toldBacklog {
		return out
	}
	m := Message{Kind: Backlog, Partition: f.copy.id, Epoch: f.epoch}
	if f.toldBacklog = !f.toldBacklog; f.toldBacklog {
		m.Index = 1
	}
	return m.Append(out)
}

// outruns reports whether a copy that the active's writes need has a backlog.
func (l *lead) outruns() bool {
	return slices.ContainsFunc(l.required, func(f *Follower) bool { return f.hasBacklog && f.state == live })
}
