package journal

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

func TestAJournalThatIsAloneNeverTakesASyncedBatchForTorn(t *testing.T) {
	const valueBytes = 2000
	for at := int64(0); at < valueBytes; at += 1 + at/16 {
		r := newRig(t, 1, 16*host.BlockBytes)
		r.SetAlone(true)
		r.overwrite(r.batches(10, valueBytes)[1]+at, []byte("junk"))
		_, last, err := r.reopen()
		if told := slices.Equal(r.damaged, []record.PartitionID{3}); err != nil || last != 2 && !told {
			t.Errorf("at byte %d: found entries up to %d, and damage to %v: %v", at, last, r.damaged, err)
		}
	}
}

func TestABatchWaitsForRoomForItsWitness(t *testing.T) {
	r := newRig(t, 1, 5*host.BlockBytes)
	r.SetAlone(true)
	r.batches(10, 10)
	r.add(10)
	must(0, r.world.Run(time.Second))
	if r.synced != 2 || r.Used() > r.Size() {
		t.Fatalf("%d entries are synced, in %d bytes of %d", r.synced, r.Used(), r.Size())
	}
	must(0, r.Release(r.End()))
	r.awaitSync()
}

// stream adds an entry every 50 µs, which is more often than the disk syncs.
func (r *rig) stream(entries, size int) {
	h := r.machine.Process()
	h.Go(func() {
		for range entries {
			r.add(size)
			h.Sleep(50 * time.Microsecond)
		}
	})
}

func TestABusyJournalThatIsAloneNeverTakesASyncedBatchForTorn(t *testing.T) {
	const valueBytes = 300
	for synced := record.Index(1); synced < 200; synced += 7 {
		r := newRig(t, uint64(synced), 1<<20)
		r.SetAlone(true)
		r.stream(300, valueBytes)
		must(0, r.world.RunUntil(func() bool { return r.synced >= synced }, time.Minute))
		file := make([]byte, ringOffset+int64(r.End()))
		must(must(r.machine.Process().Disk().Open(FileName, host.Buffered)).ReadAt(file, 0))
		last := numbered(r.synced, valueBytes)
		r.machine.PowerCut()
		r.machine.Boot()
		r.overwrite(int64(bytes.Index(file, encode(last))+valueBytes), []byte("junk"))
		if _, _, err := r.reopen(); err != nil || !slices.Contains(r.damaged, last.Partition) {
			t.Errorf("entry %d was synced and then damaged, but only %v are told: %v", last.First, r.damaged, err)
		}
	}
}

func TestABusyJournalThatIsAloneWritesNoEmptyBatches(t *testing.T) {
	r := newRig(t, 1, 4<<20)
	r.SetAlone(true)
	r.stream(1000, 10)
	empty, end := 0, r.End()
	must(0, r.world.RunUntil(func() bool {
		if r.End() != end && !r.unwitnessed.Load() {
			empty++
		}
		end = r.End()
		return r.synced == 1000
	}, time.Minute))
	if empty != 1 {
		t.Errorf("it wrote %d, where only the last batch needs one", empty)
	}
}

func TestNoBatchWaitsForAWitnessThatDoesNotFit(t *testing.T) {
	for blocks := int64(5); blocks < 40; blocks++ {
		r := newRig(t, uint64(blocks), blocks*host.BlockBytes)
		r.SetAlone(true)
		r.stream(2000, 100)
		must(0, r.world.Run(time.Second))
		if synced, used := r.synced, r.Used(); used > r.Size() {
			t.Fatalf("%d bytes are used, of %d", used, r.Size())
		} else if _, last, err := r.reopen(); err != nil || last != synced || synced == 0 {
			t.Errorf("a full ring of %d blocks has %d entries, of which %d were synced: %v", blocks, last, synced, err)
		}
	}
}
