package keeper

import (
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/testing/known"
)

func TestKnownIssueAQuotaThatLeavesNoRoomForASnapshotStopsTrims(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.wrap = func(h host.Host) host.Host { return underQuota{h} }
	r.boot(false)
	k, a, disk := r.keeper, r.actives[0], r.machine.Disk()
	for k.HistoryBudget = 1 << 30; k.Shelf.Bytes() < 6*k.Journal.Size(); check(k.checkpointIfRoom()) {
		a.writeSaved(k, 100)
	}
	disk.Capacity = disk.Used()
	k.Host.Go(k.runCheckpoints)
	k.Host.Go(k.runUpkeep)
	for goal := k.Journal.Written() + k.Journal.Size(); k.Journal.Written() < goal && k.Full() == admit.None; {
		a.writeSaved(k, 50)
		check(r.world.Run(500 * time.Millisecond))
	}
	check(r.world.Run(2 * time.Minute))
	known.Issue(t, k.Full() != admit.None, "two minutes later the node is at limit %d, with %d bytes of history", k.Full(), k.Shelf.Bytes())
}
