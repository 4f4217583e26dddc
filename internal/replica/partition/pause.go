package partition

import (
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// A backup needs a mark: one place in every partition's log, all from one moment. Clocks cannot give that, since they
// differ by more than a write takes. So the backup has every active pause, which lets no write begin, and once all
// have, it has them resume. Each notes where its log ends then.
//
// Take an instant at which all were paused. Every write in the mark began before it, and every other was logged after
// it. So nothing outside the mark was acknowledged, read or streamed before something in it was sent: the mark has no
// effect without its cause, even if the two are linked only by an application.
//
// A pause has a time limit, lest the backup has died. The first write after that ends it, and no place is noted. Nor is
// one noted across epochs, and it is told only behind a read's gate, so never by an active that was deposed by then.

type pause struct {
	id    uint64 // 0 unless writes are paused
	until host.Instant

	resumedID uint64 // of the last pause that no write cut short
	resumedAt Mark
}

// A Mark is where a log ended at some time.
type Mark struct {
	record.Point
	TimeMs int64 // by the node's clock
	LagMs  int64 // of the partition's time behind that
}

// Pause keeps writes from beginning until Resume, if the copy is an active.
func (c *Copy) Pause(id uint64, until host.Instant) {
	c.lock()
	defer c.unlock()
	if c.serving() {
		c.lead.pause.id, c.lead.pause.until = id, until
	}
}

// Resume ends that pause, if it still lasts, and notes where the log ends.
func (c *Copy) Resume(id uint64, nowMs int64) {
	c.lock()
	defer c.unlock()
	if c.lead != nil && c.lead.pause.id == id {
		c.lead.pause = pause{resumedID: id, resumedAt: Mark{Point: c.log.Last, TimeMs: nowMs}}
		c.wakes, c.parked = append(c.wakes, c.parked...), nil
	}
}

// ResumedAt returns what Resume noted, or index 0 if it noted nothing in this epoch. The gate opens once that is saved.
func (c *Copy) ResumedAt(id uint64, r *Request) (record.BranchID, Mark, Gate, Verdict) {
	c.lock()
	defer c.unlock()
	if v := c.savedAdmission(r); v.Outcome != Go {
		return 0, Mark{}, Gate{}, v
	}
	var at Mark
	if p := &c.lead.pause; p.resumedID == id {
		at = p.resumedAt
		at.LagMs = c.clock.LagMs(r.Now)
	}
	return c.lead.branch.ID, at, c.readGate(at.Index), Verdict{}
}

// waitOutPause is the verdict on a write that would begin during a pause.
func (c *Copy) waitOutPause(r *Request) Verdict {
	p := &c.lead.pause
	if r.Now >= p.until {
		p.id = 0
		return Verdict{}
	}
	c.parked = append(c.parked, r.Waker)
	return Verdict{Outcome: Wait, Until: p.until}
}
