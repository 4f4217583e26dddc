package partition

import (
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/tables"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// A client that cannot tell whether a write ran may send it again, if the write is numbered. The
// partition gives out an id, the client numbers its writes 1, 2, 3…, and each outcome is logged in
// the write's own record. A number that is known gets its first reply, the next one runs, and any
// other is refused, which keeps the order. front/once/README.md has the client's side.
//
// Only OpenID creates an id. If a write could, then a repeat under a forgotten id would look new, and run twice. Every
// outcome is logged, even an error. Otherwise a delayed first sending could run after the client had been told that the
// second failed.
const (
	// maxIDsPerUser bounds a partition's table. A user who cannot write loses nothing with an id, and so has fewer.
	maxIDsPerUser, maxIDsPerReader = 16384, 256
	// shortReplyBytes is what a write may store even on a node that is crowded with replies.
	shortReplyBytes = 1 << 10
)

// Numbered names one write.
type Numbered = tables.Numbered

// Turn says what becomes of it.
type Turn = tables.Turn

// The turns that TakeTurn gives.
const (
	Runs      = tables.Runs
	Repeated  = tables.Repeated
	Gone      = tables.Gone
	OutOfTurn = tables.OutOfTurn
)

// crowded reports that a member is at a limit, and that stored replies are much of the node's memory. Writes that add no
// keys still run at a limit, so their replies could otherwise grow without bound.
func (c *Copy) crowded(full admit.Shortage, replyBytes int64) bool {
	const leastBytes, share = 32 << 20, 8
	return full != admit.None && replyBytes > max(leastBytes, c.env.DataBytes()/share)
}

// Crowded reports whether long replies cannot be stored.
func (t *Txn) Crowded() bool { return t.copy.crowded(t.Full, t.copy.env.replyBytes.Load()) }

// MayStore reports whether there is room for a numbered write's reply. It may take that of the replies which its floor frees.
// Like anything else that a write adds on the side, it may also go some way past the memory limit.
func (t *Txn) MayStore(reply []byte) bool {
	return len(reply) <= max(shortReplyBytes, t.freedBytes) || t.outcome.Step != record.Ran || !t.Crowded() ||
		t.Full == admit.Memory && !store.FarPastLimit(t.Tx.Room()-int64(len(reply)))
}

// OpenID gives a user a new id, which may be told once the gate opens.
func (c *Copy) OpenID(user string, random uint64, r *Request) (record.RequestID, Gate, Verdict) {
	return c.openID(user, maxIDsPerUser, random, r)
}

// OpenHarmlessID is OpenID for a user who cannot write.
func (c *Copy) OpenHarmlessID(user string, random uint64, r *Request) (record.RequestID, Gate, Verdict) {
	return c.openID(user, maxIDsPerReader, random, r)
}

func (c *Copy) openID(user string, most int, random uint64, r *Request) (record.RequestID, Gate, Verdict) {
	c.lock()
	defer c.unlock()
	v := c.admission(r)
	if v.Outcome == Go {
		v = c.roomToLog(admit.Delete, &Request{Now: r.Now})
	}
	// On a crowded node a new id holds one short reply, so only the number of ids matters, and not what others hold.
	if v.Outcome == Go && c.crowded(c.lead.full, min(c.env.replyBytes.Load(), c.env.ids.Load()*shortReplyBytes)) {
		v = Verdict{Outcome: Wait, Until: r.Now.Add(ParkTime)}
	}
	if v.Outcome != Go {
		return 0, Gate{}, v
	}
	id, timeMs := record.RequestID(random>>1|1), c.timeMs(r.NowMs, r.Now)
	for c.tables.IDs.Next(id) != 0 {
		id = (id + 2) % (1 << 63)
	}
	if idlest := c.tables.IDs.Surplus(user, most); idlest != 0 {
		c.writeOutcome(record.Outcome{Step: record.Expired, ID: idlest}, timeMs)
	}
	c.writeOutcome(record.Outcome{Step: record.Opened, ID: id, Text: []byte(user)}, timeMs)
	return id, c.writeGate(), Verdict{}
}

func (c *Copy) writeOutcome(o record.Outcome, timeMs int64) {
	r := record.Finish(o.Append(record.Start(nil)), record.KindChanges, c.log.Last.Seq, timeMs)
	r.MarkOutcome()
	c.write(r)
}

// TakeTurn looks a numbered write up. Call it straight after Begin, before any check of memory or
// watches, or a write that ran could be reported as failed.
//
// If the write Runs, go on as usual, and set Reply before Commit. Otherwise t has ended. A reply that
// is Repeated, or the news that the id is Gone, may then be given once g opens.
func (t *Txn) TakeTurn(n *Numbered, g *Gate) (turn Turn, reply string) {
	c := t.copy
	turn, stored := c.tables.IDs.TurnOf(n)
	switch {
	case turn == tables.RunsAgain:
		return Runs, ""
	case turn == Gone:
		// The answer waits until the whole log is saved and the lease is known to hold. Only then is it sure that no
		// earlier sending of the write can still take effect.
		*g = c.readGate(c.log.Last.Index)
	case turn == OutOfTurn:
	case turn == Repeated:
		reply = c.repeat(n, stored, g)
	case n.Harmless:
		t.outcome = record.Outcome{Step: record.Skipped, ID: n.ID, Number: n.Number, Floor: n.Number}
		return Runs, ""
	case n.Number > n.Floor && t.Crowded(): // one reply for each id, then
		turn = OutOfTurn
	default:
		t.outcome, t.freedBytes = record.Outcome{Step: record.Ran, ID: n.ID, Number: n.Number, Floor: n.Floor}, 0
		if t.Full != admit.None {
			t.freedBytes = c.tables.IDs.FreedBytes(n, c.log.Saved)
		}
		return Runs, ""
	}
	t.Abort(false)
	return turn, reply
}

func (c *Copy) repeat(n *Numbered, stored *tables.Reply, g *Gate) string {
	*g = c.readGate(stored.Index)
	if c.tables.Outbox.Owes(stored.Index) || n.Counts && stored.Text != "" {
		g.mail = stored.Index
	}
	return stored.Text
}

// Reply gives a numbered write the reply that Commit will log, and must stay unchanged until then.
// With none, the write is logged as skipped.
func (t *Txn) Reply(b []byte) {
	if len(b) == 0 {
		t.outcome.Step = record.Skipped
	} else if t.outcome.Step == record.Ran {
		t.outcome.Text = b
	}
}

// KeepTurn has Commit log only t's changes, and leave its number unused. It is for a write that must start again.
func (t *Txn) KeepTurn() { t.outcome, t.mail, t.tie, t.reruns = record.Outcome{}, nil, nil, true }

// sweepIDs drops the ids that have been idle for too long, and forgets those whose expiry is saved.
func (c *Copy) sweepIDs(t *Tick) {
	if t.NowMs == 0 || !c.tables.IDs.Sweep(t.Now, c.log.Saved) || !c.serving() {
		return
	}
	timeMs := c.timeMs(t.NowMs, t.Now)
	for _, id := range c.tables.IDs.Idle(timeMs, c.lead.full <= admit.AwaitsTrim) {
		c.writeOutcome(record.Outcome{Step: record.Expired, ID: id}, timeMs)
	}
}
