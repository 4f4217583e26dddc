package partition

import (
	"errors"
	"sync/atomic"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/keys"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Outcome says what becomes of a command or a reply.
type Outcome uint8

// The outcomes.
const (
	Go      Outcome = iota
	Wait            // ask again when woken, or at Until
	Moved           // not applied: the map names another active
	Down            // not applied: nobody is serving the partition
	Lost            // not applied: it ran here, but on a branch that was abandoned
	Unknown         // it ran here, and may or may not be saved
)

// Verdict is an outcome and its details. Each command returns one through ten calls, and Go keeps it in registers only
// while it has at most four fields and four words.
type Verdict struct {
	Outcome
	Active partmap.NodeID // for Moved, and for Lost if the map names another
	Until  host.Instant   // for Wait
	Obstacle
}

// Obstacle says why a command is to Wait, where that matters.
type Obstacle struct {
	DiskFull bool         // it lacks room on a disk
	LentAt   host.Instant // when another command borrowed the keys
}

// Request is what any command brings to a copy.
type Request struct {
	Now   host.Instant // read after the command arrived
	NowMs int64
	Waker loop.Waker
	// Wide says that it may also touch other slots than its own, as it may in a database above 0.
	Wide bool
	// Shared says that other clients' requests are queued behind it.
	Shared bool
	Yields admit.Yield
	// LoanWait is the same in each attempt at one command.
	LoanWait *ledger.Wait
	// These say how it stands in line for the keys (turns.go).
	Borrows bool    // it will call Detach
	Overdue bool    // it has waited for long enough to be owed a turn
	Ticket  *Ticket // that has been taken for it, if any
}

// ErrTooLarge refuses a command whose changes exceed record.MaxBytes.
var ErrTooLarge = errors.New("the changes are too large")

// AnySlot marks a command that may touch any of the partition's slots.
const AnySlot = -1

// Txn is one command, transaction or script on an active. Its owner reuses it.
type Txn struct {
	Tx *store.Tx
	// Full is the cause to give for refusing what would add data, if there is one.
	Full admit.Shortage
	// Refused says that its class may not run at that shortage. It may log only its error.
	Refused bool
	// Lane is its worker's, if it has one.
	Lane *frame.Lane

	copy       *Copy
	lead       *lead
	slot       int
	wide       bool // it may touch any slot
	atOwnLimit bool
	class      admit.Class
	began      host.Instant
	buf        []byte
	draft      draft
	outcome    record.Outcome  // its ID is 0 unless the write is numbered
	freedBytes int             // of stored replies, by the outcome's floor; counted only at a limit
	message    *record.Message // that it publishes, if any
	stamp      *record.Stamp   // of that message, if it comes from an outbox
	reruns     bool            // its reply is thrown away, and it logs only what lets the next run get further
	repeats    bool            // the log has that message already
	mail       record.Mail     // that it publishes for other partitions to log
	tie        record.Tie      // to a transaction across partitions, if any (loans.go)
	reserves   int64           // for the return, if the tie is a loan
	shares     bool            // the tie is a shared loan
	slots      []int           // that it uses, if it is wide and they are known
	loanWait   *ledger.Wait    // its request's, while any key is on loan
	long       bool            // it runs on a thread of its own; set only with loanWait
	detachedAs writeName       // for other threads, which must not read outcome
	cancelled  atomic.Bool
	skipped    bool // its number was used up while it was detached. The copy's lock guards this.
}

// writeName is a numbered write's.
type writeName struct {
	id     record.RequestID
	number uint64
}

// Begin starts t if the verdict is Go. It then returns with the partition locked, so do only
// short work, and take no other lock, before Commit, Abort or Detach.
func (c *Copy) Begin(t *Txn, slot int, class admit.Class, r *Request) Verdict {
	c.lock()
	if v := c.admitJob(class, r); v.Outcome != Go {
		c.unlock()
		return v
	}
	if c.lead.cache != nil && c.mustEvict(class) && !c.evictFor(t, r) {
		c.unlock()
		return Verdict{Outcome: Wait, Until: r.Now.Add(tidyingPause)}
	}
	c.start(t, slot, class, r)
	if c.lead.desk != nil {
		t.Tx.Held, t.loanWait = c.lead.desk.Held(), r.LoanWait
		t.long = r.Ticket != nil
	}
	if class.Writes() && c.owesExpiries() {
		return t.logOwedExpiries(r)
	}
	return Verdict{}
}

// start is Begin for a job that has been admitted.
func (c *Copy) start(t *Txn, slot int, class admit.Class, r *Request) {
	c.keys.RequireCurrent()
	if class.Writes() {
		c.keys.Release(c.log.Saved)
	}
	s := c.shortage()
	t.Full, t.Refused = s.Cause(), admit.Decide(class, s, r.Shared) == admit.Refuse
	t.atOwnLimit = s != c.lead.full
	t.copy, t.lead, t.class, t.began = c, c.lead, class, r.Now
	t.slot, t.wide = slot, slot == AnySlot || r.Wide
	limit := c.ownLimit()
	t.Tx = c.keys.Store.Begin(c.timeMs(r.NowMs, r.Now), record.Start(t.buf))
	t.Tx.Limit, t.Tx.Told = limit, &c.told
}

// Detach unlocks the partition for long work. It stays busy, so other commands wait, but
// role changes and replication go on. Any thread may then finish t.
func (t *Txn) Detach() {
	t.cancelled.Store(false)
	t.detachedAs = writeName{t.outcome.ID, t.outcome.Number}
	t.copy.lendKeys(keys.LongCommand)
	t.copy.longCommand = t
	t.copy.unlock()
}

// Cancelled reports that a detached Txn cannot commit, since its epoch has ended or is being handed over.
func (t *Txn) Cancelled() bool { return t.cancelled.Load() }

// IsRunning reports whether a sending of a numbered write has borrowed the keys.
func (c *Copy) IsRunning(n *Numbered) bool {
	c.lock()
	defer c.unlock()
	return c.longCommand != nil && c.longCommand.detachedAs == writeName{n.ID, n.Number}
}

func (t *Txn) relock(detached bool) {
	if detached {
		t.copy.lock()
	}
}

func (t *Txn) end() {
	c := t.copy
	t.outcome, t.mail, t.tie, t.slots, t.skipped = record.Outcome{}, nil, nil, nil, false
	t.message, t.stamp, t.repeats, t.reruns = nil, nil, false, false
	t.shedBuffer()
	if c.longCommand == t {
		c.takeKeysBack(keys.LongCommand)
	} else if c.line != nil {
		c.nextTurn()
	}
	c.unlock()
}

func (t *Txn) shedBuffer() {
	const keptBytes = 64 << 10
	if cap(t.buf) > keptBytes {
		t.buf = nil
	}
}

// AtOwnLimit reports, if Full is Memory, that the limit is the database's and not a node's.
func (t *Txn) AtOwnLimit() bool { return t.atOwnLimit }

// Abort undoes t.
func (t *Txn) Abort(detached bool) {
	t.Tx.Abort()
	t.relock(detached)
	t.end()
}

// Fail undoes t for an error that its client will be told, and sets g to what that must wait for.
func (t *Txn) Fail(detached bool, g *Gate) error {
	t.Tx.Abort()
	t.relock(detached)
	defer t.end()
	if t.outdated() || detached && t.Cancelled() { // the error may come of that, though the handover has been given up
		return ErrEpochChanged
	}
	*g = t.failureGate()
	return t.loanError()
}

// failureGate is a read's, since an error may come of what t has read.
func (t *Txn) failureGate() Gate {
	g := t.copy.readGate(t.copy.log.Last.Index)
	g.slot = t.ownSlot()
	return g
}

func (t *Txn) outdated() bool {
	return t.copy.lead != t.lead || t.lead.phase == handingOver || t.skipped
}

// ownSlot is counted from the partition's first.
func (t *Txn) ownSlot() uint16 { return uint16(max(t.slot, 0) & (len(t.lead.writes) - 1)) }

// undo aborts t's Tx. A detached one may be long, so the lock is let go meanwhile.
func (t *Txn) undo(detached bool) {
	if detached {
		t.copy.unlock()
	}
	t.Tx.Abort()
	t.relock(detached)
}

// Expire logs the expiry of some keys that are due, and some evictions, and reports whether there may be more. If it logs
// any bytes, g opens when they are saved. With a verdict of Wait it has done nothing.
func (c *Copy) Expire(t *Txn, r *Request, g *Gate) (bytes int, more bool, v Verdict) {
	if v = c.Begin(t, AnySlot, admit.Change, r); v.Outcome != Go {
		return 0, false, v
	}
	most := 128
	if c.line != nil { // its next turn may be far off
		most *= 8
	}
	if k := c.lead.cache; k != nil && c.isOverCeiling() {
		t.evictBelow(k.ceiling)
		more = true
	}
	more = t.Tx.ExpireDue(most) || more
	changes, _ := t.Tx.Changes()
	if t.Commit(false, g) != nil {
		return 0, false, v
	}
	if g.Wrote() {
		bytes = len(changes)
	}
	return bytes, more, v
}

// Parking reports whether commands may be waiting here to be told of a new active.
func (c *Copy) Parking(now host.Instant) bool {
	c.lock()
	defer c.unlock()
	return len(c.parked) > 0 && c.unsettled != 0 && now < c.patienceEnds()
}
