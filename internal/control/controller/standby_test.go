package controller

import (
	"errors"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
)

// newStandby returns a board whose mark is at record 10.
func newStandby(t *testing.T) *board {
	o := newBoard(a, b, c)
	o.m = o.m.Apply(&partmap.Command{Base: o.m.Index, Reign: &partmap.Reign{Pair: 1, Mode: admin.Standby}}, o.m.Index+1)
	if err := o.operate(o.mark(10)); err != nil {
		t.Fatal(err)
	}
	return o
}

func (o *board) pairing(op admin.Op) admin.Request {
	r := o.m.Part()
	return admin.Request{Op: op, Pairing: &admin.Pairing{Pair: r.Pair.String(), Term: r.Term, Recovery: r.Recovery}}
}

func (o *board) mark(index uint64) admin.Request {
	q := o.pairing(admin.OpMark)
	q.Pairing.Mark = make([]uint64, len(o.m.Entries))
	q.Pairing.Mark[0], q.Pairing.MarkMs, q.Pairing.ArrivedMs = index, int64(index), 1
	return q
}

func (o *board) mirror(mode admin.Mode) admin.Request {
	q := o.pairing(admin.OpMirror)
	q.Pairing.Mode = mode
	return q
}

func TestAMarkIsRefusedUnlessItsRecordsAreSureToBeHeld(t *testing.T) {
	for name, event := range map[string]func(*board, *admin.Pairing){
		"it goes back":              func(_ *board, q *admin.Pairing) { q.Mark[0] = 9 },
		"it is of another pair":     func(_ *board, q *admin.Pairing) { q.Pair = partmap.ID(2).String() },
		"it has an unused database": func(_ *board, q *admin.Pairing) { q.Mark[3] = 1 },
		"it lacks a database": func(o *board, q *admin.Pairing) {
			_ = o.operate(admin.Request{Op: admin.OpDatabase, Database: 3, Pairing: q})
		},
		"a term has begun since": func(o *board, _ *admin.Pairing) { _ = o.operate(o.mirror(admin.Standby)) },
		"it has no places":       func(_ *board, q *admin.Pairing) { q.Mark = nil },
		"a promotion has come":   func(o *board, _ *admin.Pairing) { _ = o.operate(o.pairing(admin.OpPromote)) },
		"disks were recovered since": func(o *board, _ *admin.Pairing) {
			o.restart(a, b, c)
			o.run(time.Second)
			o.answer(a, 1, 15)
			o.answer(b, 1, 15)
			o.run(time.Second)
		},
	} {
		o := newStandby(t)
		q := o.mark(20)
		if event(o, q.Pairing); o.operate(q) == nil || o.m.Reign.MarkOf(0) != 10 {
			t.Errorf("%s: the mark is %d", name, o.m.Reign.MarkOf(0))
		}
	}
}

func TestNoCopyBelowTheMarkIsRecoveredUnlessByForce(t *testing.T) {
	o := newStandby(t)
	o.restart(a, b, c)
	o.run(time.Second)
	for _, id := range []partmap.NodeID{a, b, c} {
		o.answer(id, 1, 9)
	}
	if o.run(time.Second); o.String() != "abc" {
		t.Fatalf("old disks have led to %s", o)
	}
	o.losses(t, false)
	if o.run(time.Second); o.m.Entries[0].Index < o.m.Reign.Term || o.m.Reign.Mode != admin.Loading || o.m.Reign.Mark != nil {
		t.Fatalf("a forced recovery has left %+v", o.m.Reign)
	}
	promote := o.pairing(admin.OpPromote)
	if o.operate(promote) == nil {
		t.Fatal("a standby with no mark was promoted")
	}
	if promote.Pairing.AcceptTorn = true; o.operate(promote) != nil || !o.m.Reign.Serves() {
		t.Fatal("accepting that is not enough")
	}
}

func TestAPromotionIsOneChangeOfEveryEpoch(t *testing.T) {
	o := newStandby(t)
	o.kill(a, b, c) // they may only seem dead
	o.run(time.Second)
	q, before := o.pairing(admin.OpPromote), o.m
	if q.DryRun = true; o.operate(q) != nil || o.m != before {
		t.Fatal("a dry run has failed, or changed the map")
	}
	q.DryRun = false
	for range 2 {
		if err := o.operate(q); err != nil {
			t.Fatal(err)
		}
		if r := o.m.Reign; r.Number != 1 || r.MarkOf(0) != 10 || r.Since <= before.Entries[0].Epoch || o.epoch() != r.Since+1 || o.m.Entries[0].Index != r.Term {
			t.Fatalf("epoch %d under %+v", o.epoch(), r)
		}
	}
}

func TestOnlyALaterReignOfItsPairFencesAPrimary(t *testing.T) {
	o := newBoard(a, b, c)
	q, epoch := o.pairing(admin.OpFence), o.epoch()
	stranger := admin.Request{Op: admin.OpFence, Pairing: &admin.Pairing{Pair: partmap.ID(2).String(), Number: 1}}
	if o.operate(q) == nil || o.operate(stranger) == nil || o.operate(o.mirror(admin.Loading)) == nil || o.m.Reign != nil {
		t.Fatalf("it has become %+v", o.m.Reign)
	}
	if q.Pairing.Number = 1; o.operate(q) != nil || o.m.Reign.Mode != admin.Fenced || o.epoch() == epoch || o.m.Fence != o.m.Reign.Term {
		t.Fatalf("epoch %d and fence %d under %+v", o.epoch(), o.m.Fence, o.m.Reign)
	}
	if o.operate(o.pairing(admin.OpPromote)) == nil || o.operate(o.mirror(admin.Loading)) == nil {
		t.Fatal("a fenced cluster has changed its mode")
	}
}

func TestADatabaseThatBeginsAfterAPromotionHasLostNothing(t *testing.T) {
	o := newStandby(t)
	if err := o.operate(o.pairing(admin.OpPromote)); err != nil {
		t.Fatal(err)
	}
	if err := o.operate(admin.Request{Op: admin.OpDatabase, Database: 3}); err != nil {
		t.Fatal(err)
	}
	p := o.m.PartitionOfDatabase(3)
	if !o.m.Reign.Forks(0) || o.m.Reign.Forks(o.m.Entries[p].Epoch) {
		t.Fatalf("only its first branch should be lossy, in epoch %d under %+v", o.m.Entries[p].Epoch, o.m.Reign)
	}
	if !o.m.BeganAfterLoss(p, nil) || o.m.BeganAfterLoss(0, nil) {
		t.Error("only the new database should be known to have lost nothing")
	}
	forced := *o.m.Entries[p]
	forced.Cause = partmap.ForcedRecovery
	if o.m.Apply(&partmap.Command{Base: o.m.Index, Changes: []partmap.Change{{Partition: p, Entry: forced}}}, o.m.Index+1).BeganAfterLoss(p, nil) {
		t.Error("a forced recovery is overlooked")
	}
}

func TestAPromotionWithoutAMarkKnowsHowFarTheClockIsAhead(t *testing.T) {
	const aheadMs = 60_000
	compare := func(o *board, q admin.Request) error {
		q.Pairing.NowMs, q.Pairing.ArrivedMs = 1000, 1000+aheadMs
		return o.operate(q)
	}
	for name, unmark := range map[string]func(*board) error{
		"it loads again": func(o *board) error {
			return errors.Join(compare(o, o.mark(20)), o.operate(o.mirror(admin.Loading)))
		},
		"it is recovered by force": func(o *board) error {
			err := compare(o, o.mark(20))
			o.restart(a, b, c)
			o.run(time.Second)
			for _, id := range []partmap.NodeID{a, b, c} {
				o.answer(id, 1, 9)
			}
			o.run(time.Second)
			o.losses(t, false)
			o.run(time.Second)
			return err
		},
		"it has only loaded": func(o *board) error {
			return errors.Join(o.operate(o.mirror(admin.Loading)), compare(o, o.pairing(admin.OpMark)))
		},
		"it has loaded, and awaits its first mark": func(o *board) error {
			return errors.Join(o.operate(o.mirror(admin.Loading)), compare(o, o.pairing(admin.OpMark)), o.operate(o.mirror(admin.Standby)))
		},
	} {
		o := newStandby(t)
		err, promote := unmark(o), o.pairing(admin.OpPromote)
		promote.Pairing.AcceptTorn = true
		err = errors.Join(err, o.operate(promote))
		if r := o.m.Reign; err != nil || !r.Serves() || r.Mark != nil || r.AheadMs != aheadMs {
			t.Errorf("%s: %v, under %+v", name, err, r)
		}
	}
}
