package controller

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/timing"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// insist sends a request for as long as it is told to try again.
func (o *board) insist(q admin.Request) error {
	_, err := o.insistOn(q)
	return err
}

func (o *board) insistOn(q admin.Request) (result Result, err error) {
	err = admin.ErrRetry
	for until := o.now.Add(time.Minute); errors.Is(err, admin.ErrRetry) && o.now < until; {
		done, before := false, o.epoch()
		o.Submit(&Request{Admin: &q, Done: func(r Result, e error) { result, err, done = r, e, true }})
		for !done && o.now < until {
			o.run(10 * time.Millisecond)
		}
		if o.m.Entries[0].Fenced() {
			o.answerAgain(before)
		}
	}
	return result, err
}

// answerAgain has the nodes that answered in an earlier epoch of partition 0 answer in its present one.
func (o *board) answerAgain(earlier record.Epoch) {
	for _, r := range o.reports {
		r.Answers = slices.Clone(r.Answers)
		for i, a := range r.Answers {
			if a.Partition == 0 && a.Epoch == earlier {
				r.Answers[i].Epoch = o.epoch()
			}
		}
	}
}

func TestARecoveryOutwaitsThePermitsOfThoseThatMissedItsFence(t *testing.T) {
	o := newBoard(a, b)
	o.kill(a, b)
	o.run(time.Minute)
	var fencedAt, forcedAt host.Instant
	o.onEpoch = func(_, next *partmap.Entry) {
		if next.Fenced() {
			fencedAt = o.now
		} else if next.Cause == partmap.ForcedRecovery {
			forcedAt = o.now
		}
	}
	err := o.insist(admin.Request{Op: admin.OpRecover})
	if waited := forcedAt.Sub(fencedAt); err != nil || fencedAt == 0 || waited < timing.PermitTime*105/100 {
		t.Errorf("it was fenced at %d, and forced %v later: %v", fencedAt, waited, err)
	}
}

type heldFence struct {
	by    partmap.Member
	index uint64
}

func (o *board) witness(id partmap.NodeID) {
	h := heldFence{o.member(id), o.m.Fence}
	o.held[h] = cmp.Or(o.held[h], o.now)
	o.Witness(id, h.index, o.held[h], o.now)
}

func TestTheWaitBeginsAgainWhenOneOfABareMajorityRestarts(t *testing.T) {
	o := newBoard(a, b)
	o.kill(a, b)
	o.run(time.Minute)
	for !o.m.Entries[0].Fenced() {
		o.Submit(&Request{Admin: &admin.Request{Op: admin.OpRecover}, Done: func(Result, error) {}})
		o.run(time.Second)
	}
	o.run(5 * time.Second)
	o.restart(c)
	restartedAt := o.now
	if err := o.insist(admin.Request{Op: admin.OpRecover}); err != nil || o.now.Sub(restartedAt) < timing.PermitTime {
		t.Errorf("it was forced %v after the restart: %v", o.now.Sub(restartedAt), err)
	}
}

func TestABareMajorityOutwaitsOneChangeOfVotersBeforeTheNext(t *testing.T) {
	o := newBoard(c, d, e)
	o.kill(a, b)
	o.run(time.Minute)
	for _, name := range []string{"a", "b"} {
		began := o.now
		err := o.insist(admin.Request{Op: admin.OpRemove, Node: name})
		if took := o.now.Sub(began); err != nil || (took > timing.PermitTime) != (name == "b") {
			t.Errorf("removing %s took %v: %v", name, took, err)
		}
	}
}
