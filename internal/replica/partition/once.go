package partition

import (
	"cmp"
	"time"

	"example.com/baton/internal/storage/record"
)

// A client that cannot tell whether a write ran may send it again, if the write is numbered. The
// partition gives out an id, the client numbers its writes 1, 2, 3…, and each outcome is logged in
// the write's own record. A number that is known gets its first reply, the next one runs, and any
// other is refused, which keeps the order. docs/once.md has the client's side.
//
// Only OpenID creates an id. If a write could, then a repeat under a forgotten id would look new, and run twice. Every
// outcome is logged, even an error. Otherwise a delayed first sending could run after the client had been told that the
// second failed.
const (
	// idleIDTime is how long an id lasts unused. Clients give theirs up after half of it.
	idleIDTime = 10 * time.Minute
	// maxIDsPerUser bounds a partition's table.
	maxIDsPerUser = 16384
)

// Numbered names one write.
type Numbered struct {
	User   string
	ID     record.RequestID
	Number uint64
	Floor  uint64 // the id's lowest number that the client has no answer for
}

// Turn says what becomes of a numbered write.
type Turn uint8

// The turns.
const (
	Runs      Turn = iota // its number is the next
	Repeated              // its number has been used, and it gets that reply, which is empty if it was skipped
	Gone                  // its id is unknown, or the partition has lost writes that were answered
	OutOfTurn             // an earlier number has yet to run, or it is below a floor
)

// OpenID gives a user a new id, which may be told once the gate opens.
func (c *Copy) OpenID(user string, random uint64, r *Request) (record.RequestID, Gate, Verdict) {
	c.lock()
	defer c.unlock()
	v := c.admission(r)
	if v.Outcome == Go {
		v = c.roomToWrite(r)
	}
	if v.Outcome != Go {
		return 0, Gate{}, v
	}
	id, timeMs := record.RequestID(random>>1|1), c.timeMs(r.NowMs, r.Now)
	for c.requests.find(id) != nil {
		id = (id + 2) % (1 << 63)
	}
	if idlest := c.requests.surplus(user); idlest != nil {
		c.writeOutcome(record.Outcome{Step: record.Expired, ID: idlest.id}, timeMs)
	}
	c.writeOutcome(record.Outcome{Step: record.Opened, ID: id, Text: []byte(user)}, timeMs)
	return id, c.writeGate(), Verdict{}
}

func (c *Copy) writeOutcome(o record.Outcome, timeMs int64) {
	r := record.Finish(o.Append(record.Start(nil)), record.KindChanges, c.log.last.Seq, timeMs)
	r.MarkOutcome()
	c.write(r)
}

// surplus returns the user's idlest id, if the user has as many as are allowed.
func (rs *requests) surplus(user string) (idlest *requester) {
	if len(rs.byID) < maxIDsPerUser {
		return nil
	}
	count := 0
	for _, q := range rs.byID {
		if q.user == user && q.expired == 0 {
			if count++; idlest == nil || cmp.Or(cmp.Compare(q.usedMs, idlest.usedMs), cmp.Compare(q.id, idlest.id)) < 0 {
				idlest = q
			}
		}
	}
	if count < maxIDsPerUser {
		return nil
	}
	return idlest
}

// TakeTurn looks a numbered write up. Call it straight after Begin, before any check of memory or
// watches, or a write that ran could be reported as failed.
//
// If the write Runs, go on as usual, and set Reply before Commit. Otherwise t has ended. A reply that
// is Repeated, or the news that the id is Gone, may then be given once g opens.
func (t *Txn) TakeTurn(n *Numbered, g *Gate) (turn Turn, reply string) {
	c := t.copy
	switch q := c.requests.find(n.ID); {
	case q == nil || q.expired != 0 || q.user != n.User || n.Floor > q.next():
		// The answer waits until the whole log is saved and the lease is known to hold. Only then is it sure that no
		// earlier sending of the write can still take effect.
		turn, *g = Gone, c.readGate(c.log.last.Index)
	case n.Number < max(q.first, n.Floor) || n.Number > q.next() || n.Number-n.Floor >= record.Window:
		turn = OutOfTurn
	case n.Number < q.next():
		stored := q.replies[n.Number-q.first]
		turn, reply, *g = Repeated, stored.text, c.readGate(stored.index)
	default:
		t.outcome = record.Outcome{Step: record.Ran, ID: n.ID, Number: n.Number, Floor: n.Floor}
		return Runs, ""
	}
	t.Abort(false)
	return turn, reply
}

// Reply gives a numbered write the reply that Commit will log, and must stay unchanged until then.
// With none, the write is logged as skipped.
func (t *Txn) Reply(b []byte) {
	if t.outcome.Text = b; len(b) == 0 {
		t.outcome.Step = record.Skipped
	}
}

// KeepTurn has Commit log only t's changes, and leave its number unused. It is for a write that must start again.
func (t *Txn) KeepTurn() { t.outcome = record.Outcome{} }

// sweepIDs drops the ids that have been idle for too long, and forgets those whose expiry is saved.
func (c *Copy) sweepIDs(t *Tick) {
	rs := &c.requests
	if len(rs.byID) == 0 || t.NowMs == 0 || t.Now < rs.sweepAt {
		return
	}
	rs.sweepAt = t.Now.Add(idleIDTime / 10)
	timeMs := c.timeMs(t.NowMs, t.Now)
	for _, q := range rs.sorted() {
		switch {
		case q.expired != 0 && q.expired <= c.log.saved:
			rs.remove(q)
		case q.expired == 0 && c.serving() && timeMs-q.usedMs > idleIDTime.Milliseconds():
			c.writeOutcome(record.Outcome{Step: record.Expired, ID: q.id}, timeMs)
		}
	}
}
