package controller

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

// losses runs baton recover, and returns what it reports.
func (o *board) losses(t *testing.T, dryRun bool) []admin.Loss {
	t.Helper()
	result, err := o.insistOn(admin.Request{Op: admin.OpRecover, DryRun: dryRun})
	if err != nil {
		t.Fatal(err)
	}
	return result.Losses
}

// emptied is a board whose set, a and b, has lost both disks since c was dropped.
func emptied() *board {
	o := newBoard(a, b, c)
	o.kill(c)
	o.run(time.Second)
	o.restart(a, b)
	o.run(time.Second)
	o.answer(a, 0, 0)
	o.answer(b, 0, 0)
	return o
}

func TestForcedRecoveryKeepsTheCopyOfAFormerMember(t *testing.T) {
	o := emptied()
	if l := o.losses(t, true); len(l) != 1 || !slices.Equal(l[0].Missing, []string{"c"}) {
		t.Errorf("while the former member is down: %+v", l)
	}
	o.restart(c)
	o.answer(c, 1, 5)
	if o.run(time.Second); o.String() != "ab" {
		t.Fatalf("without an operator: %s", o)
	}
	if l := o.losses(t, false); len(l) != 1 || l[0].Source != "c" || o.m.Entries[0].Active != o.member(c) {
		t.Errorf("got %s, and reported %+v", o, l)
	}
}

func TestARecoveryNamesAMissingNodeThatNoFenceWouldStop(t *testing.T) {
	o := emptied()
	if l := o.losses(t, true); len(l) != 1 || l[0].Unfenced != nil {
		t.Errorf("while it knows of fences: %+v", l)
	}
	o.m.NodeNamed("c").Unfenced = true
	if l := o.losses(t, true); len(l) != 1 || !slices.Equal(l[0].Unfenced, []string{"c"}) {
		t.Errorf("once it has missed the upgrade: %+v", l)
	}
}

func TestAFormerMemberIsNotRemovedWhileItsPartitionWaits(t *testing.T) {
	for state, bringAbout := range map[string]func(*board){
		"down":      func(*board) {},
		"loading":   func(o *board) { o.restart(c) },
		"answering": func(o *board) { o.restart(c); o.answer(c, 1, 5) },
	} {
		o := emptied()
		bringAbout(o)
		o.run(time.Second)
		if err := o.operate(admin.Request{Op: admin.OpRemove, Node: "c"}); err == nil || !strings.Contains(err.Error(), "best copy") {
			t.Errorf("%s: got %v", state, err)
		}
	}
}

func TestNewControllerJudgesTheLostNodesBeforeItRemovesAnother(t *testing.T) {
	o := newBoard(a)
	delete(o.reports, a)
	o.Controller = New(o.Config, o.now)
	if err := o.operate(admin.Request{Op: admin.OpRemove, Node: "c", DryRun: true}); !errors.Is(err, admin.ErrRetry) {
		t.Errorf("got %v", err)
	}
}

func TestForcedRecoveryWaitsUntilEveryNodeHasLookedAtItsCopies(t *testing.T) {
	o := emptied()
	o.restart(c)
	o.behind = c
	if err := o.insist(admin.Request{Op: admin.OpRecover}); err == nil {
		t.Fatalf("before c has looked: %s", o)
	}
	o.behind = 0
	o.answer(c, 1, 5)
	if o.losses(t, false); o.m.Entries[0].Active != o.member(c) {
		t.Errorf("got %s", o)
	}
}

func TestNewControllerJudgesTheLostNodesBeforeItRecovers(t *testing.T) {
	o := newBoard(a, b, c)
	delete(o.reports, a)
	delete(o.reports, b)
	delete(o.reports, c)
	o.Controller = New(o.Config, o.now)
	if l := o.losses(t, true); len(l) != 1 {
		t.Errorf("got %+v", l)
	}
}

func TestMembersFromBeforeAForcedRecoveryCountForNothing(t *testing.T) {
	forced := func(then func(*board)) func(*board) {
		return func(o *board) {
			o.restart(a, b, c)
			o.run(10 * time.Millisecond)
			o.restart(a)
			o.kill(b, c)
			o.run(time.Second)
			o.answer(a, 1, 5)
			o.losses(t, false)
			then(o)
		}
	}
	checkRows(t, []row{
		{"a paused one wins no failover", func(o *board) {
			paused := o.reports[b]
			delete(o.reports, b)
			delete(o.reports, c)
			delete(o.reports, a)
			o.run(2 * o.Timing.Unreported)
			o.restart(a)
			o.answer(a, 1, 5)
			o.losses(t, false)
			o.reports[b] = paused
			o.restart(a)
		}, "a'b?c? +d: forced-recovery"},
		{"two that are half refilled make no recovery", forced(func(o *board) {
			o.kill(a)
			o.restart(b, c)
			o.run(time.Second)
			o.answer(b, 1, 2)
			o.answer(c, 1, 2)
		}), "a''b?c?: fill"},
	})
}

func TestAfterARenewalOnlyAnOperatorRecovers(t *testing.T) {
	o := newBoard(a, b, c)
	o.m = o.m.Renewed(2, time.Time{})
	o.answer(a, 1, 5)
	o.answer(b, 1, 5)
	o.answer(c, 1, 5)
	o.answer(d, 2, 9)
	if o.run(time.Second); o.String() != "a?b?c?" {
		t.Fatalf("without an operator: %s", o)
	}
	if o.losses(t, false); o.m.Entries[0].Active != o.member(d) {
		t.Errorf("got %s", o)
	}
}

func TestAfterARenewalRecoverKeepsADatabaseThatTheMapDoesNotKnow(t *testing.T) {
	o := newBoard(a, b, c)
	o.m.Formed = true
	o.m = o.m.Renewed(2, time.Time{})
	for _, id := range []partmap.NodeID{a, b, c} {
		o.answer(id, 1, 5)
	}
	p := o.m.PartitionOfDatabase(3)
	o.reports[d].Answers = []partmap.Answer{{Partition: p, Branch: 1, Point: record.Point{Index: 9, Seq: 7}}}
	o.run(time.Second)
	if losses := o.losses(t, false); len(losses) != 2 || o.m.Entries[p].Active != o.member(d) || len(o.m.Plan[p]) != o.m.Copies {
		t.Errorf("got %+v, with %+v", losses, o.m.Entries[p])
	}
}

// They fitted there, and one row for all of them would not.
func TestAForgottenDatabaseIsPlannedWhereItsCopiesAre(t *testing.T) {
	o := newBoard(a, b, c)
	o.m.Formed = true
	o.m = o.m.Renewed(2, time.Time{})
	holders := []partmap.NodeID{a, b, c, d}
	for i, id := range holders {
		o.reports[id].Answers = append(o.reports[id].Answers, partmap.Answer{Partition: o.m.PartitionOfDatabase(1 + i), Branch: 1, Point: record.Point{Index: 9, Seq: 7}})
	}
	o.run(time.Second)
	o.losses(t, false)
	for i, id := range holders {
		if row := o.m.Plan[o.m.PartitionOfDatabase(1+i)]; !slices.Contains(row, id) {
			t.Errorf("database %d is on node %d, and is planned on %v", 1+i, id, row)
		}
	}
}

func TestARecoveryKeepsOnlyWhatTheOperatorHasAccepted(t *testing.T) {
	o := emptied()
	o.restart(c)
	o.answer(c, 1, 5)
	o.run(time.Second)
	q := admin.Request{Op: admin.OpRecover, Accepted: admin.Outcome(o.losses(t, true))}
	o.kill(c)
	o.run(time.Second)
	if err := o.insist(q); !errors.Is(err, admin.ErrRetry) || o.m.ForcedEpoch(0) != 0 {
		t.Fatalf("without the accepted copy: %v, and %s", err, o)
	}
	o.restart(c)
	o.answer(c, 1, 5)
	if err := o.insist(q); err != nil || o.m.ForcedEpoch(0) == 0 {
		t.Errorf("with it: %v, and %s", err, o)
	}
}
