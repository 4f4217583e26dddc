package partition

import (
	"cmp"
	"slices"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
)

// A replica acknowledges a record once it is synced, and may take far longer to apply it than the active took to make it,
// as for a RENAME of a large set. All that it has not applied delays a failover to it, and is memory that no limit has
// seen. So it tells its active while it has a backlog, and the active then holds writes back.
//
// A pending copy is not admitted with a backlog, and would never lose one while writes come as fast as it applies them.
// Holding them until it had could take many seconds. So it asks for short pauses, which leave the writers half its pace.
// A slow node that only follows gets none. It is sent no more until it has caught up.

const (
	// backlogRecords is how many long records make a backlog: 4 MiB, or about a quarter of a second of the slowest work.
	backlogRecords = 16
	// longestPause is how long a pending copy's word holds writes back, lest it has failed since.
	longestPause = 250 * time.Millisecond
)

// backlog is what a copy says of its own.
type backlog uint8

const (
	noBacklog backlog = iota
	someBacklog
	pauseWrites // it is a pending copy's, and does not shrink fast enough
)

// gaining is a pending copy's progress against its backlog.
type gaining struct {
	goal  int  // in bytes. It falls by half of what is applied.
	again bool // the last pause was used well, so another may be asked for
}

func (c *Copy) backlogBytes() int { return backlogRecords * cmp.Or(c.env.LongBytes, log.MaxChunkBytes) }

// backlog reports whether the copy is busy with its keys, and much of its log is waiting for them. One whose snapshot
// must catch up says so too (pinned.go).
func (f *Intake) backlog() backlog {
	c := f.copy
	switch {
	case f.state == live && c.snapshotHoldsWrites():
	case f.state != live || !c.lagsInApplying():
		return noBacklog
	case f.goal != 0 && c.log.BytesAfter(c.keys.Applied(), f.goal+1) > f.goal:
		return pauseWrites
	}
	return someBacklog
}

// gain follows each long run that the copy has applied. A debt is forgiven beyond one backlog's worth, so that no run of
// pauses is long.
func (f *Intake) gain(bytes int) {
	c := f.copy
	if c.role != pending || f.toldBacklog == noBacklog {
		f.gaining = gaining{}
		return
	}
	waiting := c.log.BytesAfter(c.keys.Applied(), 1<<62)
	f.gaining = gaining{goal: max(min(cmp.Or(f.goal, waiting), waiting+bytes)-bytes/2, waiting-c.backlogBytes(), 1), again: true}
}

func (f *Intake) hasNews() bool {
	now := f.backlog()
	return now != f.toldBacklog || now == pauseWrites && f.again
}

// tellBacklog sends the active a Backlog message, if the last one no longer holds.
func (f *Intake) tellBacklog() {
	if f.hasNews() {
		f.list()
	}
}

// pullBacklog appends that message.
func (f *Intake) pullBacklog(out []byte) []byte {
	if !f.hasNews() {
		return out
	}
	f.toldBacklog, f.again = f.backlog(), false
	m := Message{Kind: Backlog, Partition: f.copy.id, Epoch: f.epoch, Index: record.Index(f.toldBacklog)}
	return m.Append(out)
}

func (f *Follower) heardBacklog(b backlog, now host.Instant) {
	if f.hasBacklog, f.pausesUntil = b != noBacklog, 0; b == pauseWrites {
		f.pausesUntil = now.Add(longestPause)
	}
	if f.onlyFollows && !f.hasBacklog {
		f.list()
	}
}

func (f *Follower) setOnlyFollows(only bool) {
	if f.onlyFollows && !only {
		f.list()
	}
	f.onlyFollows = only
}

// HasBacklog is for a fill, which is then to wait if the copy only follows.
func (f *Intake) HasBacklog() bool {
	c := f.copy
	c.lock()
	defer c.unlock()
	return c.follow == f && c.lagsInApplying()
}

func (c *Copy) lagsInApplying() bool {
	least := c.backlogBytes()
	return c.keys.Lent() && c.log.BytesAfter(c.keys.Applied(), least) >= least
}

// outruns reports whether a copy that the active's writes need has a backlog, or another has asked for a pause.
func (l *lead) outruns(now host.Instant) bool {
	behind := func(f *Follower) bool { return f.hasBacklog && f.state == live }
	return slices.ContainsFunc(l.required, behind) ||
		slices.ContainsFunc(l.followers, func(f *Follower) bool { return behind(f) && !f.onlyFollows && now < f.pausesUntil })
}
