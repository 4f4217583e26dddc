package journal

import (
	"bytes"
	"errors"
	"io/fs"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/simhost"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// rig owns a journal whose entries are numbered 1, 2, 3… Each takes a lane at random.
type rig struct {
	*Journal
	t           *testing.T
	world       *simhost.World
	machine     *simhost.Machine
	sizes       []int // by number, from 1
	synced      record.Index
	syncedEnd   Position // after the last batch whose receipts have all come
	syncedAtEnd record.Index
	stamp       Stamp
	failure     error
}

func newRig(t *testing.T, seed uint64, ringBytes int64) *rig {
	r := &rig{t: t, world: simhost.NewWorld(seed)}
	t.Cleanup(r.world.Close)
	r.machine = r.world.NewMachine("m")
	r.run(must(Create(r.machine.Boot(), ringBytes)))
	return r
}

func (r *rig) run(j *Journal) {
	r.Journal, r.syncedEnd = j, j.End()
	j.Serve([]*loop.Loop{must(loop.New(r.machine.Process())), must(loop.New(r.machine.Process()))})
	r.machine.Process().Go(func() { r.failure = j.Run(func(time.Duration) {}) })
}

// receipt is the Owner of one entry.
type receipt struct {
	*rig
	number record.Index
}

func (receipt) Prefetch() {}

func (r receipt) Synced() {
	if r.number != r.synced+1 {
		r.t.Errorf("the receipt for %d follows that for %d", r.number, r.synced)
	}
	r.synced, r.syncedEnd, r.syncedAtEnd = r.number, r.End(), r.number
}

func numbered(i record.Index, size int) Entry {
	body := append(record.Start(nil), bytes.Repeat([]byte{byte(i)}, size)...)
	return Entry{
		Partition: record.PartitionID(i + 1), Generation: uint32(i + 2), First: i, Previous: record.BranchID(i + 3), Saved: i + 4,
		Run: record.Run(record.Finish(body, record.KindChanges, record.Seq(i), 0)),
	}
}

func (r *rig) add(size int) {
	r.sizes = append(r.sizes, size)
	e := numbered(record.Index(len(r.sizes)), size)
	ticket, wake := r.lanes[r.world.Rand().IntN(len(r.lanes))].Append(&e, &r.stamp)
	for _, w := range []loop.Waker{wake, r.Lane(nil).Remind(ticket, receipt{r, e.First})} {
		if w != nil {
			w.Post()
		}
	}
}

// batches syncs one batch for each size, and returns where each starts in the file.
func (r *rig) batches(sizes ...int) (offsets []int64) {
	for _, size := range sizes {
		offsets = append(offsets, ringOffset+int64(r.End())%r.Size())
		r.add(size)
		must(0, r.world.RunUntil(func() bool { return int(r.synced) == len(r.sizes) }, time.Minute))
	}
	return offsets
}

func (r *rig) overwrite(offset int64, b []byte) {
	f := must(r.machine.Process().Disk().Open(fileName, host.Buffered))
	must(f.WriteAt(b, offset))
	must(0, errors.Join(f.Sync(), f.Close()))
}

// reopen cuts the power, and returns the first and last number found. All between must be whole.
func (r *rig) reopen() (first, last record.Index, err error) {
	r.t.Helper()
	r.machine.PowerCut()
	j, entries, err := Open(r.machine.Boot())
	for i, e := range entries {
		first, last = entries[0].First, e.First
		if want := numbered(last, r.sizes[last-1]); last != first+record.Index(i) || !bytes.Equal(e.append(nil), want.append(nil)) {
			r.t.Fatalf("entry %d after %d is not what was written", i, first)
		}
	}
	if err == nil {
		r.run(j)
	}
	return first, last, err
}

func TestPowerCutsKeepEverySyncedEntryOverManyLaps(t *testing.T) {
	for seed := range uint64(40) {
		r := newRig(t, seed, 64<<10<<(seed%3))
		dice, released := r.world.Rand(), record.Index(0)
		for range 25 {
			h := r.machine.Process()
			h.Go(func() {
				for ; ; h.Sleep(time.Duration(dice.IntN(600)) * time.Microsecond) {
					r.add(dice.IntN(1 << dice.IntN(15)))
				}
			})
			h.Go(func() {
				for {
					h.Sleep(time.Duration(dice.IntN(8)) * time.Millisecond)
					released = r.syncedAtEnd
					must(0, r.Release(r.syncedEnd))
				}
			})
			must(0, r.world.Run(time.Duration(dice.IntN(15000))*time.Microsecond))
			first, last, err := r.reopen()
			if err != nil || released < r.synced && (first > released+1 || last < r.synced) {
				t.Fatalf("seed %d: %d to %d were synced and not released, but found %d to %d: %v", seed, released+1, r.synced, first, last, err)
			}
			r.synced = max(r.synced, last)
			r.sizes, r.syncedAtEnd = r.sizes[:r.synced], r.synced
		}
		if laps := int64(r.End()) / r.Size(); laps < 2 {
			t.Errorf("seed %d made only %d laps", seed, laps)
		}
	}
}

func TestTornTailIsToldFromCorruption(t *testing.T) {
	const twoBlocks = host.BlockBytes + 100
	for name, c := range map[string]struct {
		batch   int
		at      int64
		corrupt bool
	}{
		"the last header":        {3, 0, false},
		"the last body":          {3, twoBlocks, false},
		"a salt before it":       {2, 0, true},
		"a position before it":   {2, 8, true},
		"a length before it":     {1, 18, true},
		"a checksum before it":   {1, 20, true},
		"the body of the first":  {0, twoBlocks, true},
		"an entry's header in 2": {2, batchHeaderBytes, true},
	} {
		for _, wrapped := range []bool{false, true} {
			r := newRig(t, 1, 16*host.BlockBytes)
			if wrapped {
				r.batches(12*host.BlockBytes - 100)
				must(0, r.Release(r.End()))
			}
			before := r.synced
			r.overwrite(r.batches(twoBlocks, twoBlocks, twoBlocks, twoBlocks)[c.batch]+c.at, []byte("junk"))
			_, last, err := r.reopen()
			if errors.Is(err, blockfile.ErrCorrupt) != c.corrupt || max(last, before) != before+record.Index(c.batch) {
				t.Errorf("damage to %s: found entries up to %d after %d: %v", name, last, before, err)
			}
		}
	}
}

func TestDamagedHeaderOfTheLargestBatchIsNotTakenForATornTail(t *testing.T) {
	r := newRig(t, 1, 2*record.MaxBytes)
	r.overwrite(r.batches(record.MaxBytes-record.HeaderBytes, 1)[0], []byte("junk"))
	if _, _, err := r.reopen(); !errors.Is(err, blockfile.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestDamagedAnchorLosesNothingInSilence(t *testing.T) {
	for slot := range int64(2) {
		for _, lapped := range []bool{false, true} {
			r := newRig(t, 1, 4*host.BlockBytes)
			r.batches(1, 1)
			must(0, r.Release(r.End())) // into the second slot
			if r.batches(1); lapped {
				r.batches(1, 1)
			}
			r.overwrite(slot*host.BlockBytes+33, []byte("junk"))
			_, last, err := r.reopen()
			if lost := slot == 1 && lapped; errors.Is(err, blockfile.ErrCorrupt) != lost || !lost && last != r.synced {
				t.Errorf("slot %d, lapped %t: found up to %d of %d: %v", slot, lapped, last, r.synced, err)
			}
		}
	}
}

func TestUnknownVersionIsRefusedAndNotTakenForDamage(t *testing.T) {
	r := newRig(t, 1, 4*host.BlockBytes)
	b := r.anchor.block()
	le.PutUint32(b[8:], blockfile.Version+1)
	le.PutUint32(b[12:], anchorChecksum(b))
	r.overwrite(0, b)
	if _, _, err := r.reopen(); !errors.Is(err, blockfile.VersionError{Found: blockfile.Version + 1}) || errors.Is(err, blockfile.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestMissingJournalIsNotCreatedByOpening(t *testing.T) {
	r := newRig(t, 1, 4*host.BlockBytes)
	r.machine.Disk().Lose(fileName)
	if _, _, err := r.reopen(); !errors.Is(err, fs.ErrNotExist) || len(r.machine.Disk().Files()) > 0 {
		t.Errorf("got %v, and files %v", err, r.machine.Disk().Files())
	}
}

func TestFullRingWaitsForARelease(t *testing.T) {
	r := newRig(t, 1, 2*host.BlockBytes)
	r.batches(1, 1)
	r.add(1)
	if must(0, r.world.Run(time.Second)); r.synced != 2 || r.Backlog() == 0 {
		t.Fatalf("%d entries are synced, with a backlog of %d", r.synced, r.Backlog())
	}
	must(0, errors.Join(r.Release(r.End()), r.world.Run(time.Second)))
	if r.synced != 3 || r.Backlog() != 0 {
		t.Fatalf("%d entries are synced, with a backlog of %d", r.synced, r.Backlog())
	}
}

func TestFailedWriteOrSyncEndsTheJournalWithNoReceipt(t *testing.T) {
	for i := range 2 {
		r := newRig(t, 1, 4*host.BlockBytes)
		r.machine.Disk().FailWrites, r.machine.Disk().FailSyncs = i, 1-i
		for range 2 {
			r.add(1)
			must(0, r.world.Run(time.Second))
		}
		if r.synced != 0 || !errors.Is(r.failure, syscall.EIO) {
			t.Errorf("%d receipts, and error %v", r.synced, r.failure)
		}
	}
}

func TestWhatOpenFindsAfterAKillSurvivesAPowerCut(t *testing.T) {
	for seed := range uint64(100) {
		r := newRig(t, seed, 4*host.BlockBytes)
		r.add(1)
		must(0, r.world.Run(time.Duration(seed)*5*time.Microsecond))
		r.machine.Process().Kill()
		_, found, _ := Open(r.machine.Boot())
		if _, last, err := r.reopen(); err != nil || int(last) < len(found) {
			t.Fatalf("seed %d: found %d entries, then %d: %v", seed, len(found), last, err)
		}
	}
}

func FuzzEntries(f *testing.F) {
	e := numbered(7, 3)
	f.Add(e.append(e.append(nil)))
	f.Fuzz(func(t *testing.T, b []byte) {
		entries, err := appendEntries(nil, b)
		var again []byte
		for _, e := range entries {
			again = e.append(again)
		}
		if !bytes.HasPrefix(b, again) || err == nil && len(again) != len(b) {
			t.Errorf("%x came back as %x", b, again)
		}
	})
}

func FuzzOpen(f *testing.F) {
	f.Add(uint16(ringOffset+16), []byte{255, 255})
	f.Add(uint16(24), []byte{0})
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		r := newRig(t, 1, 8*host.BlockBytes)
		r.batches(1, 5000, 1)
		r.overwrite(int64(offset), damage)
		if _, _, err := r.reopen(); err != nil && !errors.Is(err, blockfile.ErrCorrupt) {
			t.Error(err)
		}
	})
}
