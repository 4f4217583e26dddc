package partition

// A copy's part in keeping the records beyond damage (keeper/salvage.go).

import (
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// BeforeSalvage describes an empty tail after the last record that Salvage will keep, and names the copy's files.
func (c *Copy) BeforeSalvage() (_ history.Orphan, generation uint32) {
	o := c.describeOrphan()
	o.Last = c.log.SavedPoint()
	o.Kept, o.Tail, o.Salvaged = o.Last.Seq, true, true
	return o, c.files.Base.Generation
}

// Mended reports that a copy which was damaged has been a member since, or has been removed.
func (c *Copy) Mended() bool {
	c.lock()
	defer c.unlock()
	return !c.files.Damaged && !c.files.Base.Damaged && c.entry != noEntry && c.env.view.Load() != nil
}

// Keeps returns the last change of a mended copy's former log that need not be set aside.
func (c *Copy) Keeps(former *history.Orphan) record.Seq {
	c.lock()
	defer c.unlock()
	shared, agreed := record.Agree(former.Branches, former.Last, c.log.Branches, c.log.Last)
	last := former.Branches.At(former.Last.Index)
	if last.Epoch() < c.env.view.Load().ForcedEpoch(c.id) || last < c.log.Branches.LastLoss() ||
		shared != 0 && c.log.Branches.RestartedWithout(former.Branches, shared) {
		return agreed.Seq
	}
	return former.Last.Seq // any that the partition lacks were never saved
}
