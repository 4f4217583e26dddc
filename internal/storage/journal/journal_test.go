package journal

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/blockfile"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/testing/simhost"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var owner = blockfile.Owner{Cluster: 7, Node: 3}

// rig owns a journal whose entries are numbered 1, 2, 3… Entry i is of partition i+1.
type rig struct {
	*Journal
	t           *testing.T
	world       *simhost.World
	machine     *simhost.Machine
	sizes       []int // by number, from 1
	synced      record.Index
	syncedEnd   Position // after the last batch whose receipts have all come
	syncedAtEnd record.Index
	damaged     []record.PartitionID // as of the last reopening
	torn        bool                 // likewise
	failure     error
}

func newRig(t *testing.T, seed uint64, ringBytes int64) *rig {
	r := &rig{t: t, world: simhost.NewWorld(seed)}
	t.Cleanup(r.world.Close)
	r.machine = r.world.NewMachine("m")
	r.run(must(Create(r.machine.Boot(), owner, ringBytes)))
	return r
}

func (r *rig) run(j *Journal) {
	r.Journal, r.syncedEnd = j, j.End()
	r.machine.Process().Go(func() { r.failure = j.Run(func(time.Duration) {}) })
}

// receipt is the Owner of one entry.
type receipt struct {
	*rig
	number record.Index
}

func (receipt) Prefetch(bool) {}

func (r receipt) Post() {
	if r.number != r.synced+1 {
		r.t.Errorf("the receipt for %d follows that for %d", r.number, r.synced)
	}
	r.synced, r.syncedEnd, r.syncedAtEnd = r.number, r.End(), r.number
}

func numbered(i record.Index, size int) frame.Entry {
	body := append(record.Start(nil), bytes.Repeat([]byte{byte(i)}, size)...)
	return frame.Entry{
		Partition: record.PartitionID(i + 1), Epoch: record.Epoch(i + 5), Generation: uint32(i + 2), First: i, Saved: i + 4,
		Previous: record.NewBranchID(record.Epoch(i+5), uint32(i+3)), Run: record.Run(record.Finish(body, record.KindChanges, record.Seq(i), 0)),
	}
}

func (r *rig) add(size int) {
	r.sizes = append(r.sizes, size)
	e := numbered(record.Index(len(r.sizes)), size)
	f, wake := r.Lane(nil).Append(&e, r.Route(), nil)
	f.Remind(receipt{r, e.First})
	wake.Post()
}

func encode(e frame.Entry) []byte { return append(e.AppendHeader(nil), e.Run...) }

func (r *rig) awaitSync() {
	must(0, r.world.RunUntil(func() bool { return int(r.synced) == len(r.sizes) }, time.Minute))
}

// batches syncs one batch for each size, and returns where each starts in the file.
func (r *rig) batches(sizes ...int) (offsets []int64) {
	for _, size := range sizes {
		offsets = append(offsets, ringOffset+int64(r.End())%r.Size())
		r.add(size)
		r.awaitSync()
	}
	return offsets
}

func (r *rig) overwrite(offset int64, b []byte) {
	f := must(r.machine.Process().Disk().Open(FileName, host.Buffered))
	must(f.WriteAt(b, offset))
	must(0, errors.Join(f.Sync(), f.Close()))
}

// reopen cuts the power, and returns the first and last number found. All between must be whole, or reported.
func (r *rig) reopen() (first, last record.Index, err error) {
	r.t.Helper()
	r.machine.PowerCut()
	j, found, err := Open(r.machine.Boot(), owner)
	r.damaged, r.torn = found.Damaged, found.Torn
	for _, e := range found.Entries {
		for first = found.Entries[0].First; last != 0 && slices.Contains(r.damaged, record.PartitionID(last+2)); {
			last++
		}
		if last != 0 && e.First != last+1 || !bytes.Equal(encode(e), encode(numbered(e.First, r.sizes[e.First-1]))) {
			r.t.Fatalf("the entry after %d is not what was written", last)
		}
		last = e.First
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

func TestTornTailIsToldFromDamage(t *testing.T) {
	const twoBlocks, firstItem = host.BlockBytes + 100, batchHeaderBytes + listingBytes
	for name, c := range map[string]struct {
		batch      int
		at         int64
		torn, lost bool
	}{
		"the last header":        {batch: 3, torn: true},
		"the last body":          {batch: 3, at: twoBlocks, torn: true},
		"a salt before it":       {batch: 2},
		"a position before it":   {batch: 2, at: 8},
		"a length before it":     {batch: 1, at: 18},
		"a checksum before it":   {batch: 1, at: 20},
		"a listing before it":    {batch: 1, at: batchHeaderBytes},
		"the body of the first":  {batch: 0, at: twoBlocks, lost: true},
		"an entry's header in 2": {batch: 2, at: firstItem + itemChecksumBytes, lost: true},
	} {
		for _, wrapped := range []bool{false, true} {
			r := newRig(t, 1, 16*host.BlockBytes)
			if wrapped {
				r.batches(12*host.BlockBytes - 200)
				must(0, r.Release(r.End()))
			}
			wantLast, wantDamaged := r.synced+4, []record.PartitionID(nil)
			if c.torn {
				wantLast--
			} else if c.lost {
				wantDamaged = append(wantDamaged, record.PartitionID(int(r.synced)+c.batch+2))
			}
			r.overwrite(r.batches(twoBlocks, twoBlocks, twoBlocks, twoBlocks)[c.batch]+c.at, []byte("junk"))
			if _, last, err := r.reopen(); err != nil || last != wantLast || !slices.Equal(r.damaged, wantDamaged) {
				t.Errorf("damage to %s: found entries up to %d, not %d, and damage to %v: %v", name, last, wantLast, r.damaged, err)
			}
			if r.torn != (c.torn && c.at > 0) {
				t.Errorf("damage to %s: a dropped batch is reported: %t", name, r.torn)
			}
		}
	}
}

// crowd syncs a batch of small entries that spans three blocks, and returns where it lies in the file.
func (r *rig) crowd() (offset, length int64) {
	offset = ringOffset + int64(r.End())
	for range 30 {
		r.add(300)
	}
	r.awaitSync()
	return offset, int64(r.batch.contents.length)
}

func TestAFlippedBitCostsAtMostOnePartition(t *testing.T) {
	for at, length := int64(0), int64(1); at < length; at += 1 + at/128*6 {
		r := newRig(t, 1, 32*host.BlockBytes)
		r.batches(1)
		var offset int64
		offset, length = r.crowd()
		flipped := []byte{r.batch.bytes[at] ^ 1<<(at%8)}
		r.Witness()
		must(0, r.world.Run(time.Second))
		r.overwrite(offset+at, flipped)
		_, last, err := r.reopen()
		if inItems := at >= batchHeaderBytes+listingBytes; err != nil || len(r.damaged) > 1 || inItems != (len(r.damaged) == 1) || last < r.synced-1 {
			t.Fatalf("at byte %d: found entries up to %d of %d, and damage to %v: %v", at, last, r.synced, r.damaged, err)
		}
	}
}

func TestALostBlockCostsOnlyThePartitionsInIt(t *testing.T) {
	for name, lose := range map[string]func(*rig, int64){
		"zeroed":     func(r *rig, offset int64) { r.overwrite(offset, make([]byte, host.BlockBytes)) },
		"unreadable": func(r *rig, offset int64) { r.machine.Disk().BreakSector(FileName, offset) },
	} {
		for block := range int64(3) {
			r := newRig(t, 1, 32*host.BlockBytes)
			offset, _ := r.crowd()
			r.batches(1)
			lose(r, offset+block*host.BlockBytes)
			if _, last, err := r.reopen(); err != nil || last != r.synced || len(r.damaged) == 0 || len(r.damaged) > host.BlockBytes/300 {
				t.Errorf("block %d %s: found entries up to %d of %d, and damage to %v: %v", block, name, last, r.synced, r.damaged, err)
			}
		}
	}
}

func TestDamageThatCannotBeBoundedCondemnsEverything(t *testing.T) {
	for name, damage := range map[string]func(*rig, []int64){
		"two batches in a row": func(r *rig, at []int64) { r.overwrite(at[1], make([]byte, 2*host.BlockBytes)) },
		"an unreadable end":    func(r *rig, at []int64) { r.machine.Disk().BreakSector(FileName, at[3]) },
		"another node's anchors": func(r *rig, _ []int64) {
			a := r.anchor
			a.owner.Node++
			r.overwrite(0, append(a.block(), a.block()...))
		},
	} {
		r := newRig(t, 1, 16*host.BlockBytes)
		damage(r, r.batches(1, 1, 1, 1))
		if _, _, err := r.reopen(); !errors.Is(err, blockfile.ErrCorrupt) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestVerifyFindsDamageAndMendRemovesIt(t *testing.T) {
	for name, damage := range map[string]func(*rig, []int64){
		"a batch":        func(r *rig, at []int64) { r.overwrite(at[0]+60, []byte("junk")) },
		"a batch header": func(r *rig, at []int64) { r.overwrite(at[0], []byte("junk")) },
		"the last batch": func(r *rig, at []int64) { r.overwrite(at[1]+60, []byte("junk")) },
		"an anchor":      func(r *rig, _ []int64) { r.overwrite(host.BlockBytes+33, []byte("junk")) },
		"the file":       func(r *rig, _ []int64) { must(0, r.machine.Process().Disk().Remove(FileName)) },
	} {
		r := newRig(t, 1, 16*host.BlockBytes)
		disk, at := r.machine.Process().Disk(), r.batches(100, 100)
		whole := r.Verify(disk)
		damage(r, at)
		damaged := r.Verify(disk)
		mended := errors.New("not done")
		r.machine.Process().Go(func() { mended = r.Mend(func() error { return r.Release(r.End()) }) })
		must(0, r.world.Run(time.Second))
		r.batches(100)
		after := r.Verify(disk)
		first, last, err := r.reopen()
		if !blockfile.Damaged(damaged) || errors.Join(whole, mended, after, err) != nil || first != 3 || last != 3 || len(r.damaged) > 0 {
			t.Errorf("%s: %v, then %v; mending gave %v, %v, and entries %d to %d: %v", name, whole, damaged, mended, after, first, last, err)
		}
	}
}

func TestAFullJournalOfFormat1IsUpgradedThroughAPowerCutAtAnyPoint(t *testing.T) {
	for cutAfter := time.Duration(0); cutAfter < 20*time.Millisecond; cutAfter += 250 * time.Microsecond {
		r := newRig(t, uint64(cutAfter), 2*host.BlockBytes)
		a, b := r.anchor, make([]byte, format1BatchHeaderBytes, 2*host.BlockBytes)
		for a.stamp, a.owner = blockfile.Format1, (blockfile.Owner{}); len(b) < cap(b)-100; {
			r.sizes = append(r.sizes, 1)
			b = append(b, slices.Delete(encode(numbered(record.Index(len(r.sizes)), 1)), 6, 10)...) // it had no epoch
		}
		le.PutUint64(b, a.salt)
		le.PutUint32(b[16:], uint32(len(b)))
		le.PutUint32(b[20:], batchChecksum(b))
		r.overwrite(0, slices.Concat(a.block(), a.block(), b))

		r.machine.PowerCut()
		h := r.machine.Boot()
		h.Go(func() { _, _, _ = Open(h, owner) })
		must(0, r.world.Run(cutAfter))
		for range 2 {
			r.machine.PowerCut()
			j, found, err := Open(r.machine.Boot(), owner)
			if err != nil || len(found.Entries) != len(r.sizes) || j.anchor.stamp != blockfile.Current {
				t.Fatalf("after %v: found %d of %d entries: %v", cutAfter, len(found.Entries), len(r.sizes), err)
			}
			for i, e := range found.Entries {
				want := numbered(record.Index(i+1), 1)
				if want.Epoch = 0; !bytes.Equal(encode(e), encode(want)) {
					t.Fatalf("entry %d has changed", i+1)
				}
			}
		}
	}
}

func TestDamagedHeaderOfTheLargestBatchIsNotTakenForATornTail(t *testing.T) {
	r := newRig(t, 1, 2*record.MaxBytes)
	r.overwrite(r.batches(record.MaxBytes-record.HeaderBytes, 1)[0], []byte("junk"))
	if first, last, err := r.reopen(); err != nil || first != 1 || last != 2 {
		t.Errorf("found entries %d to %d: %v", first, last, err)
	}
}

func TestDamagedAnchorLosesNothingInSilence(t *testing.T) {
	for slot := range int64(2) {
		for _, lapped := range []bool{false, true} {
			r := newRig(t, 1, 4*host.BlockBytes)
			r.batches(1, 1)
			must(0, r.Release(r.End())) // into the first slot
			if r.batches(1); lapped {
				r.batches(1, 1)
			}
			r.overwrite(slot*host.BlockBytes+33, []byte("junk"))
			_, last, err := r.reopen()
			if lost := slot == 0 && lapped; errors.Is(err, blockfile.ErrCorrupt) != lost || !lost && last != r.synced {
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
	r.machine.Disk().Lose(FileName)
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
		_, found, _ := Open(r.machine.Boot(), owner)
		if _, last, err := r.reopen(); err != nil || int(last) < len(found.Entries) {
			t.Fatalf("seed %d: found %d entries, then %d: %v", seed, len(found.Entries), last, err)
		}
	}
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

func TestAFailedSyncAtOpeningIsNoDamage(t *testing.T) {
	r := newRig(t, 1, 1<<20)
	r.machine.Process().Kill()
	r.machine.Disk().FailSyncs = 1
	if _, _, err := Open(r.machine.Boot(), owner); !errors.Is(err, syscall.EIO) || blockfile.Damaged(err) {
		t.Errorf("got %v", err)
	}
}
