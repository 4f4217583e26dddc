package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/baton/internal/testing/known"
	"example.com/baton/internal/testing/simhost"
)

// largeName makes a change of the map that takes a twentieth of the reserve.
func largeName(i int) string { return fmt.Sprint(i, strings.Repeat("x", reserveBytes/20)) }

func TestVotersWithFullDisksGoOnInTheirReserve(t *testing.T) {
	a, n := convene(t, 3)
	for _, v := range n[1:] {
		v.Disk().Capacity = v.Disk().Used()
	}
	for i := range 12 {
		a.commit(n[1], largeName(i), everything)
	}
	for _, v := range n[1:] {
		a.restart(v)
	}
	a.wantEverywhere(largeName(11))
}

func TestRestartsDoNotLetTheFileOutgrowItsReserve(t *testing.T) {
	a, n := convene(t, 3)
	for i := range 30 {
		a.commit(a.leader(), largeName(i), everything)
		a.agree()
		if i%2 == 1 {
			a.restart(n[3])
			a.agree()
		}
	}
	if end := n[3].file.offset; end > reserveBytes/2 {
		t.Errorf("the file has grown to %d bytes", end)
	}
}

func TestAVoterWithAFullDiskTakesASnapshotIntoItsReserve(t *testing.T) {
	w := simhost.NewWorld(1)
	defer w.Close()
	m := w.NewMachine("m")
	h, saved := m.Boot(), false
	h.Go(func() {
		f := newFile(h, founded(), 1)
		must(0, f.save(&update{Term: 1, Snapshot: &snapshot{At: position{1, 1}, Map: founded()}}, nil))
		m.Disk().Capacity = m.Disk().Used()
		saved = must(true, f.save(&update{Term: 2, Snapshot: &snapshot{At: position{2, 9}, Map: founded()}}, nil))
	})
	must(0, w.RunUntil(func() bool { return saved }, time.Second))
	m.PowerCut()
	storage := raft.NewMemoryStorage()
	must(newFile(m.Boot(), founded(), 1).read(storage, func(err error) { t.Error(err) }))
	if last := must(storage.LastIndex()); last != 9 {
		t.Errorf("the log ends at %d", last)
	}
}

// outlastReserve saves twice the reserve in changes, as a group would, on a disk with so much free. It reports whether all were saved.
func outlastReserve(t *testing.T, free int64) (saved bool) {
	const last = 41
	w := simhost.NewWorld(1)
	defer w.Close()
	m := w.NewMachine("m")
	h := m.Boot()
	h.Go(func() {
		f := newFile(h, founded(), 1)
		must(0, f.save(&update{Term: 1, Snapshot: &snapshot{At: position{1, 1}, Map: founded()}}, nil))
		m.Disk().Capacity = m.Disk().Used() + free
		for i := uint64(2); i <= last; i++ {
			var whole *update
			change := &update{Term: 1}
			if change.add([]*pb.Entry{{Term: new(uint64(1)), Index: &i, Data: []byte(largeName(0))}}); f.isLong() {
				whole = &update{Term: 1, Snapshot: &snapshot{At: position{1, i - 1}, Map: founded()}, Entries: change.Entries}
			}
			must(0, f.save(whole, change))
		}
		saved = true
	})
	if must(0, w.Run(time.Minute)); !saved {
		return false
	}
	m.PowerCut()
	storage := raft.NewMemoryStorage()
	must(newFile(m.Boot(), founded(), 1).read(storage, func(err error) { t.Error(err) }))
	if end := must(storage.LastIndex()); end != last {
		t.Errorf("the log ends at %d", end)
	}
	return true
}

func TestAVoterWithNoRoomForASecondReserveRenewsItsOwn(t *testing.T) {
	for _, free := range []int64{reserveBytes / 8, reserveBytes / 2} {
		if !outlastReserve(t, free) {
			t.Errorf("with %d bytes free, it waits", free)
		}
	}
}

func TestKnownIssueAVoterWithNoRoomForOneMapWaitsOnceItsReserveIsUsed(t *testing.T) {
	saved := outlastReserve(t, 0)
	known.Issue(t, !saved, "all changes were saved: %v", saved)
}
