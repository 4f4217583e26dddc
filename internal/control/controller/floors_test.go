package controller

import (
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

func branchOf(epoch record.Epoch) record.BranchID { return record.NewBranchID(epoch, 1) }

func (o *board) hearFloor(index record.Index, turns ...partmap.Turn) {
	o.HearFloors(o.m, []partmap.Floor{{Epoch: o.epoch(), Index: index, Turns: turns}})
}

func (o *board) nextEpoch() {
	o.propose(o.m.Entries[0].Active.Node, partmap.Proposal{})
	o.run(20 * time.Millisecond)
}

func TestNoCopyBelowTheFloorRestartsItsPartition(t *testing.T) {
	const waits = "abc: created"
	floorAt7 := func(then func(*board)) func(*board) {
		return func(o *board) {
			o.hearFloor(7)
			o.restart(a, b, c)
			then(o)
		}
	}
	checkRows(t, []row{
		{"two old disks wait", floorAt7(func(o *board) { o.answer(a, branchOf(1), 5); o.answer(b, branchOf(1), 6) }), waits},
		{"so do three", floorAt7(func(o *board) {
			for _, id := range []partmap.NodeID{a, b, c} {
				o.answer(id, branchOf(1), 6)
			}
		}), waits},
		{"one at the floor is enough", floorAt7(func(o *board) { o.answer(a, branchOf(1), 5); o.answer(b, branchOf(1), 7) }), "b'ac: recovery"},
		{"a longer log of an earlier branch is below it", func(o *board) {
			o.nextEpoch()
			floorAt7(func(o *board) { o.answer(a, branchOf(1), 9); o.answer(b, branchOf(1), 9) })(o)
		}, "abc: settle"},
		{"an operator may accept the loss", floorAt7(func(o *board) {
			for _, id := range []partmap.NodeID{a, b, c} {
				o.answer(id, branchOf(1), 6)
			}
			_ = o.insist(admin.Request{Op: admin.OpRecover})
		}), "a'b?c?: forced-recovery"},
		{"which ends the floor, though an old active tells of it late", floorAt7(func(o *board) {
			for _, id := range []partmap.NodeID{a, b, c} {
				o.answer(id, branchOf(1), 6)
			}
			_ = o.insist(admin.Request{Op: admin.OpRecover})
			o.HearFloors(o.m, []partmap.Floor{{Epoch: 1, Index: 8}})
			o.restart(a)
			o.answer(a, branchOf(1), 6)
		}), "a''b?c?: recovery"},
		{"one from an epoch that the map lacks is ignored", func(o *board) {
			o.HearFloors(o.m, []partmap.Floor{{Epoch: 9, Index: 7}})
			o.restart(a, b, c)
			o.answer(a, branchOf(1), 5)
			o.answer(b, branchOf(1), 5)
		}, "a'bc: recovery"},
	})
}

func TestARestoredPartitionThatHasServedIsNotLoadedAnew(t *testing.T) {
	loseTwoDisks := func(floors ...partmap.Floor) func(*board) {
		return func(o *board) {
			o.m.Formed, o.reports[a].Opening, o.reports[a].Floors = false, 1, floors
			o.run(20 * time.Millisecond)
			o.restart(a, b, c)
			o.answer(a, 0, 0)
			o.answer(b, 0, 0)
			o.answer(c, 0, 0)
		}
	}
	checkRows(t, []row{
		{"it has not served", loseTwoDisks(), "a'bc: recovery"},
		{"it has", loseTwoDisks(partmap.Floor{Epoch: 1, Index: 3}), "abc: created"},
	})
}

func TestAForcedRecoveryCutsOnlyWhatALaterActiveDidWithout(t *testing.T) {
	for name, test := range map[string]struct {
		epoch record.Epoch
		last  record.Index
		want  partmap.Cut
	}{
		"a tail past the next turn":   {1, 12, partmap.Cut{Epoch: 1, Keep: 9}},
		"a log that ends before it":   {1, 9, partmap.Cut{}},
		"a log of that turn's branch": {2, 19, partmap.Cut{}},
		"a tail past the last turn":   {2, 20, partmap.Cut{Epoch: 2, Keep: 19}},
	} {
		o := newBoard(a, b, c)
		o.nextEpoch()
		o.nextEpoch()
		o.hearFloor(30, partmap.Turn{Epoch: 2, Index: 10}, partmap.Turn{Epoch: 3, Index: 20})
		o.restart(a, b, c)
		o.answer(a, branchOf(test.epoch), test.last)
		o.answer(b, 0, 0)
		o.answer(c, 0, 0)
		if err := o.insist(admin.Request{Op: admin.OpRecover}); err != nil || o.m.CutOf(0) != test.want {
			t.Errorf("%s: the cut is %+v, and the error %v", name, o.m.CutOf(0), err)
		}
	}
}

// With every partition of the largest cluster busy, entries are small and few, and each floor has its turn.
func TestFloorsAreLoggedWithinABudget(t *testing.T) {
	o := newBoard(a, b, c)
	m := &partmap.Map{Formed: true, Entries: slices.Repeat([]*partmap.Entry{{Epoch: 1}}, partmap.Slots)}
	for id := range partmap.NodeID(partmap.MaxVoters) {
		m.Nodes = append(m.Nodes, &partmap.Node{ID: id + 1, Voter: true})
	}
	var logged partmap.Floors
	entries, refused := 0, false
	propose := func(c *partmap.Command) error {
		if !refused {
			refused = true
			return errors.New("dropped")
		}
		if entries++; len(c.Floors) > 2000 {
			t.Fatalf("an entry has %d floors", len(c.Floors))
		}
		for _, f := range c.Floors {
			logged.Raise(f)
		}
		return nil
	}
	all := make([]partmap.Floor, partmap.Slots)
	for step := range 110 {
		for p := range all {
			all[p] = partmap.Floor{Partition: record.PartitionID(p), Epoch: 1, Index: record.Index(step + 1)}
		}
		o.now = o.now.Add(250 * time.Millisecond)
		o.HearFloors(m, all)
		o.LogFloors(m, o.now, propose)
	}
	if entries > 11 || len(logged) != partmap.Slots || slices.ContainsFunc(logged, func(f partmap.Floor) bool { return f.Epoch == 0 }) {
		t.Errorf("after 27 s and %d entries, some of the floors have not been logged", entries)
	}
}
