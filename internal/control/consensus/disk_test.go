package consensus

import (
	"io"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/testing/simhost"
)

func founded() *partmap.Map {
	return partmap.New(partmap.Settings{Partitions: 1}, partmap.Profile{Name: "n1"}, 1)
}

func termOnDisk(m *simhost.Machine) uint64 {
	storage := raft.NewMemoryStorage()
	must(newFile(m.Boot(), founded(), 1).read(storage, func(error) {}))
	hard, _, _ := storage.InitialState()
	return hard.GetTerm()
}

// A node acts on what it reads at boot, so that must be safe from a later power cut.
func TestKillAtEveryPointOfAWriteThenAPowerCut(t *testing.T) {
	for run := range uint64(400) {
		w := simhost.NewWorld(run)
		m := w.NewMachine("m")
		h, synced := m.Boot(), uint64(0)
		h.Go(func() {
			f := newFile(h, founded(), 1)
			for term := uint64(1); ; term++ {
				var whole *update
				if term%2 == 1 {
					whole = &update{Term: term, Snapshot: &snapshot{At: position{1, 1}, Map: founded()}}
				}
				synced = must(term, f.save(whole, &update{Term: term}))
			}
		})
		must(0, w.RunUntil(func() bool { return w.Events() >= run%40 }, time.Second))
		h.Kill()
		read := termOnDisk(m)
		m.PowerCut()
		if after := termOnDisk(m); read < synced || after < read {
			t.Fatalf("run %d: term %d was synced, %d read after a kill, and %d after a power cut", run, synced, read, after)
		}
		w.Close()
	}
}

func FuzzRaftFile(f *testing.F) {
	w := simhost.NewWorld(1)
	defer w.Close()
	h := w.NewMachine("m").Boot()
	disk := h.Disk()
	must(0, Create(h, 1, founded()))
	f.Add(must(io.ReadAll(io.NewSectionReader(must(disk.Open(FileName, host.ReadOnly)), 0, 600))))
	f.Fuzz(func(t *testing.T, content []byte) {
		w := simhost.NewWorld(1)
		defer w.Close()
		h := w.NewMachine("m").Boot()
		must(must(h.Disk().Open(FileName, host.Buffered)).WriteAt(content, 0))
		raftFile := newFile(h, founded(), 1)
		if m, err := raftFile.read(raft.NewMemoryStorage(), func(error) {}); err == nil && (m.Map != nil && m.Map.Name(1) != "n1" || raftFile.offset > int64(len(content))) {
			t.Errorf("read %+v up to offset %d", m, raftFile.offset)
		}
	})
}
