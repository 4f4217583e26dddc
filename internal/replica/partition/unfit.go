package partition

// A record can pass its checksum and still not fit the keys, if a faulty active made it from other keys. The copy then
// applies all else, and is unfit: its log is whole, but its keys may not be the active's. It runs no command, counts as
// damaged in a recovery, and asks to be dropped and refilled. It takes no snapshot, so its files keep the record, and
// each start finds it again.
//
// If no copy is fit, a forced recovery accepts the keys as they are. Its branch says so (record.Branch.Mends), to every
// copy and for as long as a consumer can resume from before it. A recovery whose active has met no misfit accepts none.
// But a copy whose files were corrupt has forgotten any, so its branch is Doubted, and consumers get a snapshot too.

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

func (c *Copy) unfit() bool { return c.care.misfit != 0 && c.care.misfit > c.acceptedThrough() }

// acceptedThrough is the branch record of the last recovery that accepted a misfit, or 0. That may have been pruned,
// but only after a snapshot, and so by a fit copy.
func (c *Copy) acceptedThrough() record.Index {
	for _, b := range slices.Backward(c.log.Branches) {
		if b.Mends() || b.PrunedLoss != 0 {
			return b.Index
		}
	}
	return 0
}

// mendedAfter returns the last recovery that may have accepted a misfit, if that came after a branch. The records before
// it need not add up to the keys, so a consumer that has read them, or would, needs a snapshot.
func (c *Copy) mendedAfter(id record.BranchID) (recovery record.Branch, mended bool) {
	for _, b := range slices.Backward(c.log.Branches) {
		if b.Doubted() {
			return b, b.ID > id
		}
	}
	return recovery, false
}

// noteMisfit takes the error of the records from applied+1 to last, which are all of one branch.
func (c *Copy) noteMisfit(last record.Index, err error) {
	known := c.unfit()
	if c.care.misfit = last + 1; c.unfit() && !known {
		c.env.Log.Error("a copy is damaged, since a record does not fit its keys: it needs a refill, or baton recover if no copy is sound",
			"partition", c.id, "from", c.applied+1, "to", last, "error", err)
	}
}

// branchEnd is the last record of the branch that holds record i.
func (c *Copy) branchEnd(i record.Index) record.Index {
	if next := c.log.Branches.Find(i) + 1; next < len(c.log.Branches) {
		return c.log.Branches[next].Index - 1
	}
	return c.log.Last.Index
}

// tickUnfit has an unfit member answer for a forced recovery, and report itself as stalled so that it loses its role. It
// waits before that, since the next active may be unfit too.
func (c *Copy) tickUnfit(t *Tick, d *Duties) {
	if !c.unfit() || c.entry.Epoch != c.seal || !slices.Contains(c.entry.Set, c.env.Self) {
		return
	}
	d.Answers = append(d.Answers, c.answer(c.seal))
	if c.lead != nil && t.Now.Sub(c.lead.began) > stallTime || c.follow != nil && t.Now.Sub(c.follow.began) > 2*stallTime {
		d.Stalls = append(d.Stalls, partmap.Stall{Partition: c.id, Epoch: c.seal, Node: c.env.Self.Node})
	}
}

// wantsRefill reports that the copy is unfit, and that nobody counts on its log. It asks once in an epoch, since the
// active's snapshot may be from before the record.
func (f *Intake) wantsRefill() bool {
	c := f.copy
	return c.unfit() && !slices.Contains(c.entry.Set, c.env.Self) && c.keepsLogIn != f.epoch
}
