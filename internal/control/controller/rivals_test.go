package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

func renewedBoard() *board {
	o := newBoard(a, b, c)
	o.m.Formed = true
	o.m = o.m.Renewed(2, time.Time{})
	return o
}

func (o *board) wantAQuestion(t *testing.T) {
	t.Helper()
	o.run(time.Second)
	if err := o.insist(admin.Request{Op: admin.OpRecover}); !strings.Contains(fmt.Sprint(err), "--keep") || !o.m.AwaitsRecovery() {
		t.Fatalf("with no choice made: %s, %v", o, err)
	}
}

func (o *board) keep(t *testing.T, nodes ...string) {
	t.Helper()
	if err := o.insist(admin.Request{Op: admin.OpRecover, Keep: nodes}); err != nil {
		t.Fatal(err)
	}
}

// The copy on a has the higher epoch, the longer log and the later times.
func twoRecovered(ofB ...record.BranchID) *board {
	o := renewedBoard()
	o.answer(c, 0, 0)
	first, second := o.answer(a, record.NewBranchID(900, 1), 9), o.answer(b, record.NewBranchID(800, 1), 5)
	first.Recoveries, first.LossMs, first.EndMs = []record.BranchID{1}, 9000, 9500
	second.Recoveries, second.LossMs, second.EndMs = ofB, 1000, 1500
	return o
}

func TestTheOperatorChoosesBetweenRivalsWhateverTheClocksSay(t *testing.T) {
	for _, id := range []partmap.NodeID{a, b} {
		o := twoRecovered(2)
		o.wantAQuestion(t)
		o.keep(t, "e", nameOf(id))
		if o.m.Entries[0].Active != o.member(id) {
			t.Errorf("keeping %s gives %s", nameOf(id), o)
		}
	}
}

func TestACopyThatGoesOnFromAnothersRecoveryIsNoRival(t *testing.T) {
	o := twoRecovered(1, 2)
	o.run(time.Second)
	o.keep(t)
	if o.m.Entries[0].Active != o.member(b) {
		t.Errorf("got %s", o)
	}
}

func TestAGivenUpDatabaseReturnsOnlyIfTheOperatorChoosesIt(t *testing.T) {
	for name, returns := range map[string]bool{"a": false, "d": true} {
		o := renewedBoard()
		givenUp, p := o.m.LineEpoch, o.m.PartitionOfDatabase(3)
		o.m.SetDatabases([]partmap.DatabaseRow{{Number: 3, Is: partmap.Database{GivenUp: givenUp}}})
		o.m = o.m.Renewed(3, time.Time{})
		o.reports[d].Answers = []partmap.Answer{{Partition: p, Branch: record.NewBranchID(givenUp+100_000, 1), Point: record.Point{Index: 9, Seq: 7}}}
		o.wantAQuestion(t)
		o.keep(t, name)
		if epoch := o.m.Entries[p].Epoch; (epoch != 0) != returns {
			t.Errorf("keeping %s leaves the database in epoch %d", name, epoch)
		}
	}
}
