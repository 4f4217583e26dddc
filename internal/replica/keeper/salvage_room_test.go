package keeper

import (
	"slices"
	"testing"

	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/testing/known"
)

// journal/bugs/salvage-erased-what-followed-the-damage.md
func TestKnownIssueASalvageOnAFullDiskSetsNothingAside(t *testing.T) {
	setsAside := func(full bool) bool {
		r := newRig(t, 1)
		defer r.close()
		r.boot(false)
		k, a := r.keeper, r.actives[0]
		a.writeSaved(k, 10)
		check(k.Snapshot(k.Copies.Get(0)))
		check(k.disk.Sync())
		a.writeSaved(k, 10)
		r.machine.PowerCut()
		disk := r.machine.Disk()
		if disk.Flip(history.SnapshotName(0), 30); full {
			disk.Capacity = disk.Used()
		}
		check(r.open())
		return slices.ContainsFunc(disk.Files(), history.IsTail)
	}
	if !setsAside(false) {
		t.Fatal("a disk with room has no tail either")
	}
	known.Issue(t, !setsAside(true), "the records beyond the damage should be set aside")
}
