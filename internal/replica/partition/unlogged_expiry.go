package partition

// A read logs the expiries that it meets, with their values. When a journal has no room for that, the read is answered
// all the same, and the expiries are undone. Logging them would have done two things, which are then done otherwise:
//
//   - It keeps a key from coming back under an active whose time is earlier. So the deadline must be one that every later
//     active takes as passed: the log has reached it, or it is older than a partition's time can go back.
//   - It puts the expiry before later writes in a stream. So once there is room, writes first log all the expiries that a
//     read may have left. Only a delete that has room when they have none goes ahead, since it may be what frees the disk.

import (
	"math"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/clock"
)

// surelyPassedMs is twice what a change of active and a restart of all nodes can together take from a partition's time.
const surelyPassedMs = 4 * clock.MostLagMs

// tidyingPause lets other work run between the records of expiries or evictions that one job waits for.
const tidyingPause = 100 * time.Microsecond

func readsLackRoom(s admit.Shortage) bool {
	return admit.Decide(admit.ExpiringRead, s, false) != admit.Run
}

// mayLeaveExpiries reports whether t is such a read.
func (t *Txn) mayLeaveExpiries() bool {
	if t.class != admit.Read || !readsLackRoom(t.lead.full) || t.reruns || t.tied() || t.Tx.Met() != 0 {
		return false
	}
	c := t.copy
	sureMs := max(c.log.TimeMs, t.Tx.Now()-surelyPassedMs)
	passedMs := t.Tx.PassedMs()
	return passedMs != 0 && passedMs <= sureMs && t.Tx.ToldMs() <= c.log.TimeMs
}

func (t *Txn) leaveExpiries(detached bool, g *Gate) error {
	if t.undo(detached); t.outdated() {
		return ErrEpochChanged
	}
	t.copy.goneMs = max(t.copy.goneMs, t.Tx.PassedMs())
	*g = t.failureGate() // which waits for the whole log, and so for its time
	return nil
}

// noteLeftExpiries lets a replica that takes over know that its active's reads may have left some.
func (c *Copy) noteLeftExpiries(t *Tick) {
	due := c.sizes.NextDeadline
	if due != 0 && due <= t.NowMs && slices.ContainsFunc(c.entry.Set, func(m partmap.Member) bool { return readsLackRoom(t.Full(m.Node)) }) {
		c.goneMs = max(c.goneMs, t.NowMs)
	}
}

// OweDueExpiries is for a copy whose reads may have left some before a restart. Its first write waits for all that are due.
func (c *Copy) OweDueExpiries() {
	c.lock()
	defer c.unlock()
	c.goneMs = math.MaxInt64
}

// owesExpiries reports whether a write must wait for any.
func (c *Copy) owesExpiries() bool {
	if c.goneMs == 0 {
		return false
	}
	due := c.keys.Store.NextDeadline()
	return due != 0 && due <= c.goneMs && admit.Decide(admit.Change, c.lead.full, false) == admit.Run
}

// logOwedExpiries uses a Txn that has just begun for some of them, and has its job begin again.
func (t *Txn) logOwedExpiries(r *Request) Verdict {
	const keys = 512
	t.wide = true
	if !t.Tx.ExpireDue(keys) {
		t.copy.goneMs = 0
	}
	_ = t.Commit(false, new(Gate)) // if it fails, the job's own fails too
	return Verdict{Outcome: Wait, Until: r.Now.Add(tidyingPause)}
}
