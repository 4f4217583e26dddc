package journal

import (
	"cmp"
	"slices"
	"sync/atomic"

	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/rank"
)

// countBytes is how much a lane takes before it adds to the backlog, which all cores share.
const countBytes = 16 << 10

// Ticket numbers the journal's sweeps, from 1. An entry is on disk once Synced has reached its
// ticket. One sweep is written while the next fills, so at most two tickets are outstanding.
type Ticket uint64

// Stamp orders one partition's entries, whichever lanes they take. Its owner starts with zero.
type Stamp uint64

// Owner is something that has asked to hear of a sync.
type Owner interface {
	// Synced is called on the lane's thread, with no lock held.
	Synced()
	// Prefetch says that Synced is about to be called.
	Prefetch()
}

// Lane is one worker's way into the journal. Any thread may use it, but it is quick because few do.
type Lane struct {
	journal *Journal
	loop    *loop.Loop
	waker   loop.Waker // calls remind
	due     []Owner    // remind's

	mu        rank.Mutex[rank.Journal]
	stamp     Stamp
	loads     [2]load // by the ticket's parity
	reminders []reminder
	awaited   atomic.Uint64 // the lowest ticket among them, or 0
	_         [64]byte      // keeps the next lane off this one's cache lines
}

// load is a lane's part in one sweep.
type load struct {
	entries   []stamped // by stamp
	uncounted int64     // bytes not yet in the backlog
}

type stamped struct {
	Entry
	stamp Stamp
}

type reminder struct {
	ticket Ticket
	owner  Owner
}

// Serve gives each worker a lane, and makes batches end with their rounds. Call it before Run.
func (j *Journal) Serve(workers []*loop.Loop) {
	for _, w := range workers {
		l := &Lane{journal: j, loop: w}
		l.waker, j.lanes = w.NewTask(l.remind), append(j.lanes, l)
		w.SetBatcher(j)
	}
}

// Lane returns a worker's lane, or for nil the one whose reminders come on the journal's thread.
func (j *Journal) Lane(worker *loop.Loop) *Lane {
	return j.lanes[slices.IndexFunc(j.lanes, func(l *Lane) bool { return l.loop == worker })]
}

// Append takes an entry, whose Run must never change. The caller holds the lock of the partition
// that last belongs to, and posts wake, if there is one, once it holds none.
func (l *Lane) Append(e *Entry, last *Stamp) (t Ticket, wake loop.Waker) {
	j := l.journal
	l.mu.Lock()
	t = Ticket(j.open.Load())
	load := &l.loads[t%2]
	l.stamp = max(l.stamp, *last+1)
	*last, load.entries = l.stamp, append(load.entries, stamped{*e, l.stamp})
	if len(load.entries) == 1 {
		wake = j
	}
	if load.uncounted += int64(e.size()); wake != nil || load.uncounted >= countBytes {
		j.backlog.Add(load.uncounted)
		load.uncounted = 0
	}
	l.mu.Unlock()
	return t, wake
}

// take swaps the lane's entries in a sweep that has closed for an empty slice.
func (l *Lane) take(t Ticket, empty []stamped) []stamped {
	l.mu.Lock()
	taken := l.loads[t%2]
	l.loads[t%2] = load{entries: empty}
	l.mu.Unlock()
	l.journal.backlog.Add(taken.uncounted)
	return taken.entries
}

// Remind has owner told once t is synced. The caller posts wake, as for Append.
func (l *Lane) Remind(t Ticket, owner Owner) (wake loop.Waker) {
	l.mu.Lock()
	l.reminders = append(l.reminders, reminder{t, owner})
	if first := Ticket(l.awaited.Load()); first == 0 || t < first {
		l.awaited.Store(uint64(t))
	}
	l.mu.Unlock()
	if t <= l.journal.Synced() { // the journal's thread may have looked at awaited too early
		return l.waker
	}
	return nil
}

func (l *Lane) remind() {
	const ahead = 8
	l.mu.Lock()
	synced, later, first := l.journal.Synced(), l.reminders[:0], Ticket(0)
	for _, r := range l.reminders {
		if r.ticket <= synced {
			l.due = append(l.due, r.owner)
		} else {
			later, first = append(later, r), min(cmp.Or(first, r.ticket), r.ticket)
		}
	}
	l.reminders = later
	l.awaited.Store(uint64(first))
	l.mu.Unlock()
	for i := -ahead; i < len(l.due); i++ {
		if i+ahead < len(l.due) {
			l.due[i+ahead].Prefetch()
		}
		if i >= 0 {
			l.due[i].Synced()
		}
	}
	l.due = l.due[:0]
}
