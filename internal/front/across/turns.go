package across

// Transactions that want many of each other's keys would mostly take loans only to give them back. So one that has met
// another first waits for its turn. It places a stake in each of its partitions, and each answers once no older stake and
// no loan is in its way. A stake waits for no younger one, so nothing waits in a circle. A loan or a hold takes its place.

import (
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// renewalTime is how long a partition takes to say that it is not yet a transaction's turn. All its stakes are then placed again.
const renewalTime = ledger.StakeTime / 2

// maxTurns is how many a transaction takes in a row. An older one that had no stakes yet can spoil each.
const maxTurns = 3

// giveWay drops an attempt that has met another transaction. If even some turns have not helped, what is in the way may
// last, so the next attempt waits for that with no stakes.
func (t *transaction) giveWay(at *share) (done bool) {
	a, isFirst := t.attempt, !t.contended
	if t.holds, t.contended = false, true; t.staked && t.turns >= maxTurns {
		t.turns = 0
		t.mindSize(a)
		return t.tryAgain(at)
	}
	t.turns++
	t.endAttempt(false)
	t.then(func() bool {
		if a.awaited > 0 { // one that needs a partition which is out must place no stakes, or the outage would spread
			return !t.waits(host.Never) && t.tryAgain(at)
		}
		for i := range a.loans {
			if b := &a.loans[i]; b.lost() {
				return t.lose(b)
			}
		}
		t.mindSize(a)
		if t.foreseeSharing(a) && isFirst {
			t.copy.Loans().Visit(&t.Request, func(v partition.Active) {
				t.place.Leave()
				t.age = v.Convoy(t.age, t.Request.Now)
				t.place.Age = t.age
			})
		}
		return t.awaitTurn(a.Attempt)
	})
	return true
}

// foreseeSharing notes what the next attempt is likely to get from each lender, given one that has failed. It reports
// whether that is a shared loan from all.
func (t *transaction) foreseeSharing(a *attempt) (all bool) {
	all = true
	for i := range a.loans {
		b := &a.loans[i]
		if b.use = ledger.Shares; t.sharedBytes(b.share) == 0 || b.ruling == outranked && !b.shares {
			b.use, all = ledger.Borrows, false
		}
	}
	return all
}

func (t *transaction) awaitTurn(last record.Attempt) (done bool) {
	awaited, hasTurn, task := 1+len(t.lenders), true, t.Task
	last.Epoch = t.Env.Map().Entries[last.Home].Epoch
	place := func(s *share, use ledger.Use) {
		if t.looksLeft > 0 {
			use = ledger.Reads
		}
		t.office.call(s.partition, encodeStake(&ledger.Stake{Attempt: last, Age: t.age, Keys: s.locked(), Use: use}), func(_ once.Status, answer []byte) {
			hasTurn = hasTurn && string(answer) != notYet // any failure is left for the attempt to meet
			if awaited--; awaited == 0 {
				task.Post()
			}
		})
	}
	t.staked, t.yielded = true, false
	place(&t.home, ledger.Commits)
	for _, s := range t.lenders {
		place(s, s.use)
	}
	t.then(func() bool {
		switch {
		case !t.waits(host.Never) || !t.req.Wanted():
		case awaited > 0:
			return false
		case !hasTurn:
			return t.awaitTurn(last)
		}
		t.holds = true
		t.copy.Loans().Visit(&t.Request, func(v partition.Active) { v.CloseConvoy(t.age) })
		return t.tryAgain(nil)
	})
	return true
}

// dropStakes ends those that the transaction still has.
func (t *transaction) dropStakes() {
	if !t.staked {
		return
	}
	t.staked = false
	message, ignore := record.AppendNumbers([]byte{byte(unstake)}, t.age), func(once.Status, []byte) {}
	t.office.call(t.home.partition, message, ignore)
	for i, s := range t.lenders {
		if t.attempt == nil || t.attempt.loans[i].ruling != lent {
			t.office.call(s.partition, message, ignore)
		}
	}
}

// stake serves that message.
func (s service) stake(f *record.Fields) step {
	stake := decodeStake(f)
	if f.Err != nil || int(stake.Attempt.Home) >= len(s.Env.Map().Entries) {
		return func() bool { return s.refuse(errMalformed) }
	}
	s.takeAge(stake.Age)
	return func() (done bool) {
		var o ledger.Obstacle
		now, due := s.Request.Now, s.began.Add(renewalTime)
		s.copy.Loans().Visit(&s.Request, func(v partition.Active) {
			if v.Place(stake, s.Task, now) {
				o = s.awaitKeys(v.Desk, stake)
			}
		})
		switch {
		case !o.Exists():
			s.answer(once.Done, nil)
		case now >= due:
			s.answer(once.Done, []byte(notYet))
		default:
			s.Task.RunBy(min(o.Until, due))
			return false
		}
		return true
	}
}

// awaitKeys returns what is in a stake's way. A loan that has lasted is not, since all behind the stake would wait for it too.
func (s service) awaitKeys(desk *ledger.Desk, stake *ledger.Stake) ledger.Obstacle {
	if o := desk.Staked(stake); o.Exists() {
		s.place.Leave()
		return o
	}
	o := s.loanBefore(desk, stake)
	if o.Until = min(o.Until, o.Since.Add(renewalTime)); o.Until <= s.Request.Now {
		return ledger.Obstacle{}
	}
	desk.Queue(&s.place, o)
	return o
}

// unstake serves that message.
func (s service) unstake(age uint64) (done bool) {
	s.copy.Loans().Visit(&s.Request, func(v partition.Active) { v.Drop(v.StakeOf(age), s.Request.Now) })
	s.answer(once.Done, nil)
	return true
}
