package keeper

import (
	"errors"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/upkeep"
)

func TestACheckpointLeavesTheRoomThatATrimNeeds(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.boot(false)
	k, a, disk := r.keeper, r.actives[0], r.machine.Disk()
	a.writeSaved(k, 100)
	check(k.checkpointIfRoom())
	a.writeSaved(k, 100)
	disk.Capacity = disk.Used() + k.Env.TailBytes() + k.unsnapshotted.Load()/2
	if err := k.checkpointIfRoom(); !errors.Is(err, errReserved) {
		t.Errorf("a checkpoint that fits only in the snapshots' room gave %v", err)
	}
	check(k.Snapshot(k.Copies.Get(0)))
}

// underQuota shows much more room than the disk gives.
type underQuota struct{ host.Host }

type roomyDisk struct{ host.Disk }

func (h underQuota) Disk() host.Disk                    { return roomyDisk{h.Host.Disk()} }
func (roomyDisk) Space() (free, total int64, err error) { return 1 << 40, 1 << 40, nil }

func TestHistoryIsTrimmedForAQuotaAndGrowsOnceThatIsRaised(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.wrap = func(h host.Host) host.Host { return underQuota{h} }
	r.boot(false)
	k, a, disk := r.keeper, r.actives[0], r.machine.Disk()
	k.HistoryBudget, disk.Capacity = 1<<30, disk.Used()+6*k.Journal.Size()
	k.Host.Go(k.runCheckpoints)
	k.Host.Go(k.runUpkeep)
	write := func(journals int64) {
		for goal := k.Journal.Written() + journals*k.Journal.Size(); k.Journal.Written() < goal; {
			if err := r.world.RunUntil(func() bool { return k.Full() == admit.None }, time.Minute); err != nil {
				t.Fatalf("the node stays at limit %d, with %d bytes of history", k.Full(), k.Shelf.Bytes())
			}
			a.writeSaved(k, 50)
			check(r.world.Run(500 * time.Millisecond))
		}
	}
	write(12)
	disk.Capacity *= 10
	if write(20); k.Shelf.Bytes() < 12*k.Journal.Size() {
		t.Errorf("under the higher quota there are only %d bytes of history", k.Shelf.Bytes())
	}
}

func TestADeleteThatAFullDiskKeepsInTheJournalBecomesOverdue(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.boot(false)
	k, disk := r.keeper, r.machine.Disk()
	k.Env.HistoryAge, disk.Capacity = upkeep.Age(10*time.Second), disk.Used()
	k.NowMs = func() int64 { return 1 + r.world.Now().Milliseconds() }
	r.actives[0].writeSaved(k, 1)
	k.Host.Go(k.runCheckpoints)
	if err := r.world.RunUntil(k.overdue, time.Minute); err != nil || r.world.Now() < 10*time.Second {
		t.Errorf("it is overdue after %v: %v", r.world.Now(), err)
	}
}

func TestACheckpointThatFailsOtherwiseIsNoFullDisk(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.boot(false)
	k, failed := r.keeper, false
	k.Fail = func(error) { failed = true; k.Stop() }
	r.actives[0].writeSaved(k, 1)
	r.machine.Disk().FailWrites = 1
	k.checkpointer.Notify()
	k.Host.Go(k.runCheckpoints)
	check(r.world.RunUntil(func() bool { return failed }, time.Minute))
	if check(r.world.Run(time.Second)); k.Full() != admit.None {
		t.Errorf("the node tells its peers of limit %d", k.Full())
	}
}

func TestWritesWaitForATrimThatCanMakeRoom(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.boot(false)
	k, a, disk := r.keeper, r.actives[0], r.machine.Disk()
	for k.HistoryBudget = 1 << 30; k.Shelf.Bytes() < 4*k.Journal.Size(); check(k.checkpoint()) {
		a.writeSaved(k, 50)
	}
	k.trim(k.takeSnapshots())
	leave := func(bytes int64) {
		disk.Capacity = disk.Used() + k.unsnapshotted.Load() + bytes
		k.measure()
	}
	if leave(k.Journal.Size() / 2); k.Full() != admit.AwaitsTrim {
		t.Errorf("before the trim the limit is %d", k.Full())
	}
	for k.Journal.Used() <= k.Journal.Size()/2 {
		a.writeSaved(k, 1)
	}
	if k.Full() != admit.DeletesUntilTrim {
		t.Errorf("with half of the journal used it is %d", k.Full())
	}
	k.measureSnapshots()
	leave(2 * k.Journal.Size())
	check(k.checkpoint())
	leave(k.Journal.Size() / 2)
	if k.trim(k.takeSnapshots()); k.Full() != admit.None {
		t.Errorf("after it the limit is %d", k.Full())
	}
	for range 4 {
		leave(k.Journal.Size() / 2)
		k.trim(k.takeSnapshots())
	}
	if leave(k.Journal.Size() / 2); k.Full() != admit.AwaitsTrim {
		t.Errorf("while writes may still get in the limit is %d", k.Full())
	}
	if k.Host.Sleep(settleTime); k.Full() != admit.Disk {
		t.Errorf("with nothing left to trim the limit is %d", k.Full())
	}
}

// In both cases one segment's room is all that the disk lacks.
func TestNoWriteIsRefusedAtAnyMomentBeforeATrimMakesRoom(t *testing.T) {
	for name, lateWrites := range map[string]bool{"its room is counted late": false, "the last writes give it its cause": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			defer r.close()
			r.boot(false)
			k, a, disk := r.keeper, r.actives[0], r.machine.Disk()
			addSegment := func(records int) {
				a.writeSaved(k, records)
				check(k.checkpoint())
				check(k.Snapshot(k.Copies.Get(0)))
			}
			addSegment(200)
			addSegment(200)
			if k.HistoryBudget = k.Shelf.Bytes(); !lateWrites {
				addSegment(1)
			}
			k.measureSnapshots()
			disk.Capacity, disk.RemoveLatency = disk.Used()+k.unsnapshotted.Load()+k.Journal.Size()-1, longestRest
			k.measure()
			k.limits(0)

			worst := k.Full()
			k.Host.Go(func() {
				for ; ; k.Host.Sleep(time.Millisecond) {
					worst = max(worst, k.Full())
				}
			})
			if lateWrites {
				addSegment(1)
			}
			if k.trim(0); worst != admit.AwaitsTrim || k.Full() != admit.None {
				t.Errorf("the limit was %d at worst, and is %d now", worst, k.Full())
			}
		})
	}
}

func TestAQuotaIsForgottenOnceItsCauseHasGone(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.wrap = func(h host.Host) host.Host { return underQuota{h} }
	r.boot(false)
	k, disk := r.keeper, r.machine.Disk()
	k.Host.Go(k.runCheckpoints)
	r.actives[0].writeSaved(k, 50)
	disk.Capacity = disk.Used()
	if k.noteQuota(); !k.diskIsFull() {
		t.Fatal("no quota was learnt")
	}
	if check(r.world.Run(time.Minute)); !k.diskIsFull() {
		t.Fatal("it was forgotten while it held")
	}
	disk.Capacity = 1 << 40
	if check(r.world.Run(2 * time.Minute)); k.RoomForCopies() < 1<<39 {
		t.Errorf("the node has room for only %d bytes of copies", k.RoomForCopies())
	}
}
