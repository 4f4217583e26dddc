package keeper

import (
	"errors"
	"testing"
	"time"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/frame"
	"example.com/baton/internal/storage/record"
)

// bootAround checkpoints before or while it loads. It may stop before it has loaded, and reports whether it has.
func (r *rig) bootAround() (loaded bool) {
	r.later = true
	check(r.open())
	r.later = false
	k, dice := r.keeper, r.world.Rand()
	k.Host.Go(func() { check(k.Journal.Run(func(time.Duration) {})) })
	r.busy = 2
	for _, step := range []func() error{k.checkpoint, k.Load} {
		k.Host.Go(func() {
			k.Host.Sleep(time.Duration(dice.Int64N(int64(5 * time.Millisecond))))
			check(step())
			r.busy--
		})
	}
	return r.runFor(dice.Uint64N(200 << dice.IntN(4)))
}

func TestCheckpointsAndPowerCutsWhileCopiesLoadLoseNothing(t *testing.T) {
	for seed := range uint64(150) {
		r := newRig(t, seed)
		r.keepsAll = seed%2 == 0
		for range 8 {
			r.boot(false)
			r.work(300)
			r.runFor(r.world.Rand().Uint64N(400))
			r.machine.PowerCut()
			if r.bootAround() && !r.keepsAll {
				for _, segment := range r.keeper.Shelf.Segments() { // each must be held, or else covered by a snapshot
					r.keeper.remove(segment, SetBudget, 0)
				}
			}
			r.machine.PowerCut()
		}
		r.boot(false)
		if oldest := r.verify(); r.keepsAll && oldest != [2]record.Index{1, 1} {
			t.Errorf("%s: the histories begin at records %v", r.name, oldest)
		}
		r.close()
	}
}

func TestAJournalThatSpansTooLongForOneSegmentIsNotCarried(t *testing.T) {
	k := &Keeper{Config: Config{Env: &partition.Env{HistoryAge: upkeep.Age(8 * time.Second)}}}
	at := func(ms int64) frame.Entry {
		return frame.Entry{Run: record.Run(record.Finish(record.Start(nil), record.KindChanges, 0, ms))}
	}
	if !k.mayCarry([]frame.Entry{at(5000), at(6000)}) || k.mayCarry([]frame.Entry{at(5000), at(6001)}) {
		t.Error("the bound is not an eighth of the age")
	}
}

// A fill may ask a node that has just restarted, since it was the active before.
func TestASnapshotThatIsAskedForBeforeItsCopyLoadsIsNotDamaged(t *testing.T) {
	r := newRig(t, 1)
	defer r.close()
	r.boot(false)
	r.work(300)
	r.runFor(1 << 20)
	r.machine.PowerCut()
	r.later = true
	check(r.open())
	for _, c := range r.keeper.Copies.All() {
		if _, err := c.OpenSnapshot(r.keeper.disk, 1); !errors.Is(err, partition.ErrEpochChanged) {
			t.Errorf("partition %d: %v", c.ID(), err)
		}
	}
}
