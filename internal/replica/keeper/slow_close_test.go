package keeper

import (
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
)

// slowlyClosed closes files on another thread, as a node does, and that thread is late.
type slowlyClosed struct {
	host.Disk
	host host.Host
}

type slowlyClosedFile struct {
	host.File
	host host.Host
}

func (d slowlyClosed) Open(name string, mode host.Mode) (host.File, error) {
	f, err := d.Disk.Open(name, mode)
	return slowlyClosedFile{f, d.host}, err
}

func (f slowlyClosedFile) Close() error {
	f.host.Go(func() {
		f.host.Sleep(100 * time.Millisecond)
		check(f.File.Close())
	})
	return nil
}

func TestTheRoomOfAReplacedSnapshotCountsThoughItIsClosedLate(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.boot(false)
	k, a, disk := r.keeper, r.actives[0], r.machine.Disk()
	a.writeSaved(k, 200)
	r.verify() // which makes the copy the active, and snapshots it
	c := k.Copies.Get(0)
	must(c.OpenSnapshot(slowlyClosed{k.disk, k.Host}, a.epoch()+1))
	check(k.Snapshot(c))
	check(k.disk.Sync())
	k.measureSnapshots()
	disk.Capacity = disk.Used() + k.unsnapshotted.Load() + k.Journal.Size() - 1
	k.held.Store(true) // so no trim makes room
	if k.measure(); k.Full() != admit.AwaitsTrim {
		t.Fatalf("the limit is %d", k.Full())
	}
	k.freeOldSnapshots()
	if k.measure(); k.Full() != admit.None {
		t.Errorf("the round ends at limit %d", k.Full())
	}
}
