package partition

import (
	"errors"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
)

// These undo a read that turns out to need room in a journal, while the rest of that is kept for making room.
var (
	ErrTimeNotLogged = errors.New("there is no room to log the time")
	ErrMustExpire    = errors.New("there is no room to log an expiry") // begin it again, as an admit.ExpiringRead
)

// admitJob is the verdict on a job. It goes by the copy's role, then by room and loans, and then by whose turn it is for the keys.
func (c *Copy) admitJob(class admit.Class, r *Request) Verdict {
	v := c.admission(r)
	if v.Outcome == Go && class.Writes() && c.lead.pause.id != 0 {
		v = c.waitOutPause(r)
	}
	if v.Outcome == Go && (class.Writes() || class == admit.ExpiringRead && c.lead.full != admit.None && c.hasDueKeys(r)) {
		v = c.roomToLog(class, r)
	}
	if v.Outcome == Go && c.lead.desk != nil {
		v = c.lead.outwaitLoan(r)
	}
	if v.Outcome == Go && (c.keys.Lent() || c.line != nil) {
		v = c.keysFor(r)
	}
	return v
}

// roomToLog holds a job back while the disk, a replica or a snapshot is far behind, or there is a shortage that it should outwait.
func (c *Copy) roomToLog(class admit.Class, r *Request) Verdict {
	if c.outrunsDisks() || c.lead.outruns(r.Now) || c.outrunsSnapshot() {
		return Verdict{Outcome: Wait, Until: r.Now.Add(2 * time.Millisecond)}
	}
	if admit.Decide(class, c.lead.full, r.Shared) == admit.Wait {
		return Verdict{Outcome: Wait, Until: r.Now.Add(50 * time.Millisecond), Obstacle: Obstacle{DiskFull: true}}
	}
	return c.roomForLarge(r)
}

// outrunsDisks reports that too much is waiting to be synced, or that nobody knows whether there is room for more.
func (c *Copy) outrunsDisks() bool {
	const maxUnsaved = 1 << 16 // records
	return c.env.Journal.Congested() || c.log.Last.Index-c.log.Saved > maxUnsaved || c.shortageIsStale()
}

// shortageIsStale reports that the journal has passed a limit since the last tick. A fast disk could fill the rest before the next.
func (c *Copy) shortageIsStale() bool {
	e := c.env
	return e.Journal.Used() > e.Journal.Size()/2 && e.DiskShortage != nil && e.DiskShortage() > c.lead.full
}

// shortage is the one that a job runs under, which includes its database's own limit.
func (c *Copy) shortage() admit.Shortage {
	s := c.lead.full
	if s == admit.None && c.lead.limit != 0 && c.isAtOwnLimit() {
		return admit.Memory
	}
	return s
}

func (c *Copy) isAtOwnLimit() bool {
	limit := c.ownLimit()
	return limit != 0 && c.keys.Store.Exceeds(limit)
}

func (c *Copy) hasDueKeys(r *Request) bool {
	due := c.sizes.NextDeadline
	return due != 0 && due <= c.timeMs(r.NowMs, r.Now)
}

// roomForRead says why a job that has run may not log the time that it was told, or the expiries that it met.
func (t *Txn) roomForRead() error {
	s, loggedMs := t.lead.full, t.copy.log.TimeMs
	if s == admit.None {
		return nil
	}
	logsTime := !t.draft.logs && t.Tx.ToldMs() > loggedMs
	expires := t.class == admit.Read && (t.draft.changes > 0 || t.Tx.HiddenMs() > loggedMs)
	switch {
	case logsTime && admit.Decide(admit.Change, s, false) != admit.Run:
		return ErrTimeNotLogged
	case expires && admit.Decide(admit.ExpiringRead, s, false) != admit.Run:
		return ErrMustExpire
	}
	return nil
}

// admission says whether the copy takes commands now, and else parks or refuses them.
func (c *Copy) admission(r *Request) Verdict {
	if c.takesCommands() && c.env.Permit.Covers(r.Now) {
		return Verdict{}
	}
	return c.savedAdmission(r)
}

// streamAdmission is admission for consumers' requests, which are told the failover log, and so wait until it is saved.
func (c *Copy) streamAdmission(r *Request) Verdict {
	if v := c.savedAdmission(r); v.Outcome != Go {
		return v
	}
	return c.env.awaitReopening(r.Now)
}

// savedAdmission is admission for a request that must wait until the epoch's branch record is saved.
func (c *Copy) savedAdmission(r *Request) Verdict {
	if c.lead != nil && c.lacksPermit(r) {
		return c.awaitPermit(r)
	}
	if c.serving() {
		return Verdict{}
	}
	if until := c.patienceEnds(); until != host.Never && r.Now < until {
		c.parked = append(c.parked, r.Waker)
		return Verdict{Outcome: Wait, Until: until}
	}
	return c.refusal()
}

// Admission is the verdict that Begin would give for the copy's role alone, and for the size of a large write.
func (c *Copy) Admission(r *Request) Verdict {
	c.lock()
	defer c.unlock()
	if v := c.admission(r); v.Outcome != Go {
		return v
	}
	return c.roomForLarge(r)
}

// refusal is the verdict for a command that this copy will not run. It names the active that the copy follows, if the
// copy has heard from that active before its own map has.
func (c *Copy) refusal() Verdict {
	if c.follow != nil && c.seal > c.entry.Epoch {
		return Verdict{Outcome: Moved, Active: c.follow.inlet.From.Node}
	}
	return c.env.refusal(c.entry)
}

func (e *Env) refusal(entry *partmap.Entry) Verdict {
	if active := entry.Active.Node; active != e.Self.Node && active != 0 {
		return Verdict{Outcome: Moved, Active: active}
	}
	return Verdict{Outcome: Down}
}
