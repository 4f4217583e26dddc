package controller

// The changes of a cluster's reign. cluster/partmap/reign.go says what that is.

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/record"
)

var (
	errNoStandby = errors.New("this cluster is no standby")
	errOldTerm   = errors.New("the standby has changed since its partitions were asked")
)

func (d *draft) changeReign(q *admin.Request) error {
	r, asked := d.m.Part(), q.Pairing
	switch {
	case asked == nil:
		return fmt.Errorf("%s needs a pairing", q.Op)
	case d.m.Level() < format.Level5:
		return fmt.Errorf("a pair of regions needs format level %d: run baton upgrade", format.Level5)
	case q.Op == admin.OpPromote:
		return d.promote(r, asked, q.DryRun)
	case asked.Pair != r.Pair.String():
		return fmt.Errorf("this cluster is of pair %s, not %s", r.Pair, asked.Pair)
	case q.DryRun:
		return nil
	case q.Op == admin.OpFence:
		return d.fenceReign(r, asked.Number)
	case !r.Mirrors():
		return errNoStandby
	case asked.Term != r.Term:
		return errOldTerm
	case q.Op == admin.OpMirror:
		return d.mirror(r, asked)
	case asked.ArrivedMs == 0:
		return admin.ErrRetry
	}
	if r.AheadMs = asked.ArrivedMs - asked.NowMs; r.Mode == admin.Loading && len(asked.Mark) == 0 {
		d.stepToPrimary(&r) // since tokens go by the clock where a torn promotion leaves no log
		d.Reign = &r
		return nil
	}
	return d.commitMark(r, asked)
}

// startTerm gives every partition a new epoch under a reign, even one whose members all seem dead.
func (d *draft) startTerm(r partmap.Reign) {
	r.Term, d.Reign = 0, &r
	for i, e := range d.m.Used() {
		if p := record.PartitionID(i); !d.forced[p] {
			same := partmap.Entry{Active: e.Active, Set: e.Set, Pending: e.Pending, Cause: partmap.Settle}
			d.forced[p], d.Changes = true, append(d.Changes, partmap.Change{Partition: p, Entry: same})
		}
	}
}

func (d *draft) mirror(r partmap.Reign, q *admin.Pairing) error {
	const highestEpoch = 1 << 31 // which leaves room for every later leap
	switch {
	case q.Mode != admin.Standby && q.Mode != admin.Loading, q.Epoch > highestEpoch:
		return errors.New("that is no standby's mode and epoch")
	case q.Mode == admin.Loading:
		if r.Mark != nil {
			d.Log.Warn("the standby gives up its mark to load, and cannot be promoted until it has the next")
		}
		r = *r.Unmarked()
	}
	r.Mode, d.LineEpoch = q.Mode, record.Epoch(q.Epoch)
	d.startTerm(r)
	return nil
}

// commitMark takes the shipper's word that every member has held the mark's records, in an epoch of this term.
// Later epochs have them too, unless one was recovered from old disks.
func (d *draft) commitMark(r partmap.Reign, q *admin.Pairing) error {
	if r.Mode != admin.Standby || q.Recovery != r.Recovery || len(q.Mark) != len(d.m.Entries) {
		return errOldTerm
	}
	mark := make([]record.Index, len(q.Mark))
	for i, e := range d.m.Entries {
		mark[i] = record.Index(q.Mark[i])
		if mark[i] < r.MarkOf(record.PartitionID(i)) || (mark[i] == 0) != (e.Epoch == 0) {
			return errors.New("the standby is past that mark, or has other databases")
		}
	}
	if r.Mark == nil {
		d.Log.Info("the standby has a mark, and can be promoted")
	}
	if slices.Equal(mark, r.Mark) && q.MarkMs <= r.MarkMs {
		return nil
	}
	r.Mark, r.MarkMs, r.MarkSkewMs = mark, q.MarkMs, q.SkewMs
	d.stepToPrimary(&r)
	d.Reign = &r
	return nil
}

// stepToPrimary moves a standby's steady clock to the primary's time, which its logs have. The difference goes into the
// skew, and so times of day still follow its own wall clocks. One comparison may have been slow, so it takes two that agree.
func (d *draft) stepToPrimary(r *partmap.Reign) {
	const settleTime = 6 * time.Second // after which the nodes have stepped, even for an earlier controller
	before, step := d.before.Reign, d.Timing.ClockStep.Milliseconds()
	stepped := d.steppedAt != 0 && d.now.Sub(d.steppedAt) < settleTime || before.Mark != nil && d.now.Sub(d.began) < settleTime
	stays := func(n *partmap.Node) bool {
		report := d.reportOf(n.ID)
		return !n.Down && (report == nil || !report.Steps)
	}
	if apart := r.AheadMs - before.AheadMs; max(r.AheadMs, -r.AheadMs) <= step || max(apart, -apart) > step/4 ||
		stepped || d.SkewByMs != 0 || slices.ContainsFunc(d.m.Nodes, stays) {
		return
	}
	d.Log.Warn("the regions' clocks are apart, so this standby takes the primary's time", "by", time.Duration(-r.AheadMs)*time.Millisecond)
	d.SkewByMs, d.steppedAt = -r.AheadMs, d.now
	r.AheadMs = max(r.AheadMs, 0) + step // which holds before the step and after it
}

func (d *draft) promote(r partmap.Reign, q *admin.Pairing, dryRun bool) error {
	switch {
	case r.Mode == admin.Primary && r.Since != 0: // the request may be a repeat
		return nil
	case !r.Mirrors():
		return errNoStandby
	case r.Mark == nil && !q.AcceptTorn:
		return errors.New("this standby is still loading, so its partitions are from different moments, and some may be empty: " +
			"wait for its mark, restore an archive, or pass --accept-torn")
	case dryRun:
		return nil
	}
	for _, e := range d.m.Entries {
		r.Since = max(r.Since, partmap.EpochPast(max(e.Epoch, d.m.LineEpoch)))
	}
	r.Number, r.Mode, d.LineEpoch = r.Number+1, admin.Primary, r.Since
	d.startTerm(r)
	d.Log.Warn("promoting this standby", "reign", r.Number, "mark", time.UnixMilli(r.MarkMs-r.MarkSkewMs).UTC())
	return nil
}

func (d *draft) fenceReign(r partmap.Reign, later uint32) error {
	switch {
	case later <= r.Number || r.Mirrors():
		return fmt.Errorf("this cluster is no primary from before reign %d", later)
	case r.Mode == admin.Primary:
		r.Mode = admin.Fenced
		d.startTerm(r)
		d.Log.Warn("this cluster's standby has been promoted, so it serves no more", "reign", later)
	}
	return nil
}
