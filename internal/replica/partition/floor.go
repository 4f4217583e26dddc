package partition

// A copy's part in the floors, by which the controller knows an old disk (cluster/partmap/floors.go).

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/record"
)

// turnsTime is for how long an epoch's floors carry the latest turns. That is many rounds, so one may be lost.
const turnsTime = 30 * time.Second

// Floor returns the active's saved point as of its last Tick, and false if the copy was no serving active then. Only the
// thread that gives the ticks may call it, and so it needs no lock.
func (c *Copy) Floor() (partmap.Floor, bool) { return c.floor, c.floor.Epoch != 0 }

func (c *Copy) tickFloor(t *Tick) {
	l := c.lead
	switch {
	case l == nil || !l.opened() || l.mirror != nil || l.entry.Index < t.Map.Line || c.formatLevel() < format.Level5:
		c.floor = partmap.Floor{}
		return
	case c.floor.Epoch != c.seal:
		c.floor = partmap.Floor{Partition: c.id, Epoch: c.seal, Turns: c.latestTurns()}
	case t.Now.Sub(l.began) > turnsTime:
		c.floor.Turns = nil
	}
	c.floor.Index = c.log.Saved
}

func (c *Copy) latestTurns() (turns []partmap.Turn) {
	all := c.log.Branches
	for k := len(all) - 1; k > 0 && k >= len(all)-upkeep.ToldBranches && len(turns) < partmap.KeptTurns; k-- {
		if b := all[k]; b.Boot != all[k-1].Boot {
			turns = append(turns, partmap.Turn{Epoch: b.ID.Epoch(), Index: b.Index, Seq: b.Seq})
		}
	}
	slices.Reverse(turns)
	return turns
}

// dropAbandoned keeps a forced recovery from bringing back writes that a later active did without. That active may
// have had an old disk, so they are first set aside. It reports whether they are gone.
func (c *Copy) dropAbandoned(t *Tick) bool {
	cut := t.Map.CutOf(c.id)
	if cut.Epoch == 0 || cut.Epoch != c.log.Branch.ID.Epoch() {
		return true
	}
	return c.abandon(c.endAfterCut(cut.Keep), t)
}

// endAfterCut returns the last record that a forced recovery's cut leaves. A record that is known to be saved voids the cut.
func (c *Copy) endAfterCut(keep record.Index) record.Index {
	if keep < c.log.Saved {
		return c.log.Last.Index
	}
	return min(keep, c.log.Last.Index)
}
