package partition

import (
	"cmp"
	"slices"
	"sort"

	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// syncing is how a log learns which disks hold its records, and so how a write comes to be saved.
//
// A write's record goes into a frame, which is delivered to this node's journal and to the replicas (package frame).
// Telling each copy of each sync would cost a lock and a cache miss for every write. So nobody does, and the news takes
// two ways:
//
//   - The log keeps a mark for each frame that has some of its records. Whenever the copy is locked, catchUp
//     looks at those frames, and commit moves the saved point. If something is waiting for the saved point,
//     such as a stream, awaitFrames has the copy locked as soon as each frame is settled.
//   - The write's reply need not wait for that. If its frame went to every required copy, then the record is
//     saved once the frame is on all their disks, and the gate sees that without the lock (pollFrame).
//
// The second way holds only while the active's situation stays the same, which lead.calm keeps track of.
type syncing struct {
	synced record.Index // on this node's disk, as last seen
	marks  []mark       // oldest first
	room   [6]mark      // for the marks of a loaded node, so that they come into the cache with the copy
}

// mark is a frame that has some of the log's records.
type mark struct {
	frame *frame.Frame
	last  record.Index
	epoch record.Epoch
	// calm is lead.calm as it was when the last of them was written. It is 0 unless the frame goes to every required
	// copy.
	calm     uint32
	reminded bool
}

// lastFrame returns the frame of the last record, unless that is known to be synced.
func (s *syncing) lastFrame() *frame.Frame {
	if len(s.marks) == 0 {
		return nil
	}
	return s.marks[len(s.marks)-1].frame
}

// markOf returns the mark of an unsaved record, or an empty one if its frame has been settled.
func (s *syncing) markOf(i record.Index) mark {
	if n := sort.Search(len(s.marks), func(k int) bool { return s.marks[k].last >= i }); n < len(s.marks) {
		return s.marks[n]
	}
	return mark{}
}

func (s *syncing) cut(keep record.Index) {
	s.synced = min(s.synced, keep)
	for i := range s.marks {
		s.marks[i].last = min(s.marks[i].last, keep)
	}
}

// append adds records to the log, and to frames of a route.
func (c *Copy) append(run record.Run, route frame.Route, calm uint32) {
	l := &c.log
	before, previous := l.last.Index, l.branch.ID
	c.remember(run)
	for last := before; last < l.last.Index; { // from the log, since a frame does not copy a large record
		x := l.peek(last+1, l.last.Index, record.MaxBytes)
		if frame.Keeps(x.Run) {
			x = l.read(x.First, x.Last, record.MaxBytes)
		}
		e := frame.Entry{Partition: c.id, Epoch: c.seal, Generation: c.files.base.Generation, First: x.First, Previous: previous, Saved: l.saved, Run: x.Run}
		f, wake := cmp.Or(c.lane, c.env.Journal.Lane(nil)).Append(&e, route, l.lastFrame())
		if l.marks == nil {
			l.marks = l.room[:0]
		}
		if f != l.lastFrame() {
			l.marks = append(l.marks, mark{frame: f})
		}
		m := &l.marks[len(l.marks)-1]
		m.last, m.epoch, m.calm = x.Last, c.seal, calm
		c.wake(wake)
		last, previous = x.Last, l.branchAt(x.Last)
	}
}

// useLane sends later entries by a lane, if one is given.
func (c *Copy) useLane(lane *frame.Lane) { c.lane = cmp.Or(lane, c.lane) }

// catchUp notes which disks hold the frames that have been settled, drops their marks, and moves the saved point.
func (c *Copy) catchUp() {
	l, n := &c.log, 0
	for ; n < len(l.marks); n++ {
		m := &l.marks[n]
		p := m.frame.Progress()
		// The replicas of an earlier epoch may never answer, and no longer count.
		if !p.Settled() && (m.epoch == c.seal || !p.Journalled()) {
			break
		}
		c.count(m, p)
	}
	if n == 0 {
		return
	}
	if l.marks = slices.Delete(l.marks, 0, n); len(l.marks) == 0 {
		l.marks = nil
	}
	if c.lead != nil {
		c.commit()
	} else if c.follow != nil {
		c.follow.save()
	}
}

// count notes which disks hold a mark's records, and so all before them.
func (c *Copy) count(m *mark, p frame.Progress) {
	if p.Journalled() {
		c.log.synced = max(c.log.synced, m.last)
	}
	if l := c.leads(m.epoch); l != nil {
		for _, f := range l.required {
			if f.queue != nil && p.Reached(f.queue) {
				f.acked = max(f.acked, m.last)
			}
		}
	}
}

// countUnsettled notes how far the oldest unsettled frame has come, which shows who is being waited for.
func (c *Copy) countUnsettled() {
	if marks := c.log.marks; len(marks) > 0 {
		c.count(&marks[0], marks[0].frame.Progress())
	}
}

// awaitFrames has catchUp run as soon as each of the copy's frames is settled, instead of at the next lock.
func (c *Copy) awaitFrames() {
	for i := len(c.log.marks) - 1; i >= 0 && !c.log.marks[i].reminded; i-- {
		m := &c.log.marks[i]
		if m.reminded = true; !m.frame.Remind((*reminder)(c)) {
			c.wake((*reminder)(c))
		}
	}
}

// reminder is a copy, as frames see it. Locking the copy is all that it takes to catch up.
type reminder Copy

func (r *reminder) Post() {
	(*Copy)(r).lock()
	(*Copy)(r).unlock()
}

func (r *reminder) Prefetch() { (*Copy)(r).Prefetch() }
