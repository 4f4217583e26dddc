package across

import (
	"errors"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/exec"
	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

const (
	// maxBytes bounds all that a transaction borrows, and all that it owes. The rest is for what goes with that.
	maxBytes = record.MaxBytes - 64<<10
	// maxReadBytes takes its place for a read, whose reply need not fit in a record.
	maxReadBytes = 64 << 20
	// quickBytes is as much as a worker copies itself. A lender with more would also rather be the home.
	quickBytes = 64 << 10
	// petitionTime is how long one stands in line. Its home then asks again, for the same place, unless the transaction has
	// been taken back meanwhile. A loan for that would only keep the others waiting.
	petitionTime = once.StaleTime * 5 / 4

	errMalformed = "TRYAGAIN The message is malformed"
	errBehind    = "TRYAGAIN This node has yet to hear of that epoch"
)

var errTooLarge = errors.New("ERR a transaction may bring at most 32 MiB from other partitions, and send as much back")

var errReadTooLarge = errors.New("ERR the reply would be larger than 64 MiB")

// Serve takes another node's message for a partition. Its memory must be its own.
func (o *Office) Serve(p record.PartitionID, message []byte, answer Answerer) {
	if len(message) == 0 || kind(message[0]) == ping {
		answer(once.Done, nil)
		return
	}
	if kind(message[0]) == relay {
		o.callDirectly(p, message[1:], answer)
		return
	}
	f := &record.Fields{Rest: message[1:]}
	if kind(message[0]) == asUser {
		o.serveAsUser(p, f, answer)
		return
	}
	if kind(message[0]) == confirm {
		o.confirm(lookName{f.Attempt(), p}, readToldUs(f), answer)
		return
	}
	if kind(message[0]) == recheck {
		o.recheck(lookName{f.Attempt(), p}, f.Number() == 1, answer)
		return
	}
	r := o.newRunner()
	s := service{r, answer}
	if r.copy, r.verdict = r.Locate(o.env.Keeper(), p); r.copy == nil {
		r.start(func() bool { return s.refuse(o.env.RefusalFor(r.verdict).Text) })
		return
	}
	switch k := kind(message[0]); k {
	case lend, lendRoom, lendShared:
		l := &lending{service: s, kind: k}
		r.start(func() bool { return l.start(f) })
	case look, hold:
		l := &looking{lending: lending{service: s, kind: k}, holds: k == hold}
		r.start(func() bool { return l.start(f) })
	case sight:
		l := &sighting{service: s}
		r.start(func() bool { return l.start(f) })
	case stake:
		r.start(s.stake(f))
	case unstake:
		r.start(func() bool { return s.unstake(f.Number()) })
	case give:
		t := &taking{service: s}
		r.start(func() bool { return t.start(f) })
	case inquire:
		q := &inquiry{service: s, attempt: f.Attempt(), lender: record.PartitionID(f.Number()), loan: record.Index(f.Number())}
		r.start(q.start)
	default:
		r.start(func() bool { return s.refuse(errMalformed) })
	}
}

// service is the work on one message.
type service struct {
	*runner
	answer Answerer
}

func (s service) refuse(why string) (done bool) {
	s.answer(once.Retry, []byte(why))
	return true
}

// conclude gives an answer once the gate has opened.
func (s service) conclude(bytes func() []byte) step {
	return func() bool {
		if !s.awaitGate() {
			return false
		}
		if s.verdict.Outcome == partition.Go {
			s.answer(once.Done, bytes())
		} else {
			s.answer(once.Retry, s.refusal())
		}
		return true
	}
}

// lending serves a petition.
type lending struct {
	service
	kind kind
	petition
	homeActive partmap.Member // when it came
	clock      lendersClock
	grant      grant
	job        exec.Job
}

func (l *lending) start(f *record.Fields) (done bool) {
	if !l.prepare(f, l) {
		return l.refuse(errMalformed)
	}
	l.perform(&l.job, l.deadline(), l.conclude(l.report))
	return true
}

// prepare reads the petition, and makes its job.
func (l *lending) prepare(f *record.Fields, part exec.Part) (ok bool) {
	entries := l.Env.Map().Entries
	if !l.decode(l.kind, f) || int(l.attempt.Home) >= len(entries) {
		return false
	}
	l.homeActive, l.clock.arrivedMs = entries[l.attempt.Home].Active, l.office.clockMs()
	first, _ := l.Env.Keeper().Env.Settings.SlotsOf(l.copy.ID())
	l.job = exec.Job{Steps: l.tried, Exec: len(l.tried) > 0, Slot: first, Access: l.Client.Access, Part: part}
	l.Out.Proto = l.proto
	l.takeAge(l.age)
	l.mayGoBack = true
	return true
}

func (l *lending) Class() admit.Class { return l.class }

// Begin waits until the keys are free, unless that could deadlock.
func (l *lending) Begin(t *partition.Txn) (v partition.Verdict, runs bool) {
	l.grant = grant{}
	desk, now := t.Desk(), l.Request.Now
	// A home that has moved has dropped its attempts. Each would still take a sync, ahead of all who replace them.
	if desk == nil || l.Env.Map().Entries[l.attempt.Home].Active != l.homeActive {
		t.Abort(false)
		return partition.Verdict{Outcome: partition.Down}, false
	}
	wish := l.wish(t, desk)
	o := l.loanBefore(desk, wish)
	if !o.Exists() {
		o = desk.Bar(now)
	}
	if staked := desk.Staked(wish); staked.Exists() && !o.Outranks(l.age) {
		o = staked
	}
	lapsesAt := l.began.Add(petitionTime)
	switch {
	case o.Outranks(l.age) && !l.alone, o.Exists() && now >= lapsesAt:
		l.grant.ruling = outranked
	case o.Exists():
		desk.Queue(&l.place, o)
		l.loanSince = o.Since
		v = partition.Verdict{Outcome: partition.Wait, Until: min(o.Until, lapsesAt)}
	case !unchanged(t, l.watches):
		l.grant.ruling = changed
	default:
		l.grant.recovery, l.clock.lagMs = desk.Recovery, t.LagMs()
		if l.grant.shares {
			t.Tx.Held, l.grant.sharers = nil, desk.Sharers(l.keys)
		}
		return v, true
	}
	t.Abort(false)
	return v, false
}

func unchanged(t *partition.Txn, watches []Watch) bool {
	for _, w := range watches {
		if !t.UnchangedSince(w.Key, w.Since) {
			return false
		}
	}
	return true
}

// Run leaves t with no changes, and with the loan as its tie. Even the expiry of a key that is due comes back with the
// return, so the keys are then just as they were here.
func (l *lending) Run(call *command.Call, t *partition.Txn, quick bool, run exec.Runner) error {
	if err := l.gather(call, t, quick, run); err != nil || l.grant.ruling != lent {
		return err
	}
	reserves, err := l.reserve(t.Tx)
	if err != nil {
		return err
	}
	l.grant.changes = t.Tx.TakeBack()
	t.Lend(&record.Loan{Attempt: l.attempt, Age: l.age, Keys: l.locked()}, reserves, l.grant.shares)
	return nil
}

// gather tries the commands, and fills the grant with what the home needs.
func (l *lending) gather(call *command.Call, t *partition.Txn, quick bool, run exec.Runner) error {
	g, start := grant{ruling: lent, recovery: l.grant.recovery, timeMs: t.Tx.Now(), full: t.Full, room: t.Tx.Room()}, len(call.Out.Buf)
	tried, travelling := l.tried, l.travelling
	if l.grant.shares {
		g.shares, g.sharers, tried, travelling = true, l.grant.sharers, nil, l.keys
	}
	g.slot, g.bytes = measure(t.Tx, travelling, quick)
	switch {
	case t.Tx.LeftDue() != nil:
		return command.ErrLeftDue
	case g.bytes > quickBytes && l.mayRehome:
		l.grant = grant{ruling: bulky, slot: g.slot, bytes: g.bytes}
		return nil
	case g.bytes > quickBytes && quick:
		return command.ErrOverBudget
	case g.bytes > maxBytes:
		return errTooLarge
	case !call.Out.Room.Reserve(2 * g.bytes):
		return nil // and the job is undone, to wait for memory
	}
	call.Lifetimes = &g.lifetimes
	starts, err := run(tried)
	if call.Lifetimes, g.starts = nil, starts; err != nil {
		return err
	}
	for _, key := range travelling {
		g.values = t.Tx.AppendValue(g.values, key)
	}
	if len(g.values)+t.Tx.LoggedBytes() > maxBytes || len(call.Out.Buf)-start > maxReadBytes {
		return errTooLarge
	}
	l.grant = g
	return nil
}

// measure returns the size of some keys' values, and the slot of the largest. If it must be quick, it may estimate large ones.
func measure(tx *store.Tx, keys [][]byte, quick bool) (slot, bytes int) {
	most := 0
	for _, key := range keys {
		v := tx.Get(key)
		size := v.AboutBytes()
		if !quick || size <= quickBytes {
			size = v.EncodedBytes()
		}
		if bytes += size; size > most {
			slot, most = resp.Slot(key), size
		}
	}
	return slot, bytes
}

func (l *lending) failed() bool { return len(l.Out.Buf) > 0 && l.Out.Buf[0] == '-' }

func (l *lending) report() []byte {
	switch out := l.Out.Buf; {
	case l.failed():
		l.grant = grant{ruling: refused, text: out[1 : len(out)-2]}
	case l.grant.ruling == lent:
		l.grant.loan, l.grant.text = l.gate().Logged(), out
		l.clock.leftMs, l.clock.toldUs = l.office.clockMs(), l.copy.ToldUs()
		l.grant.lendersClock = l.clock
	}
	return l.grant.encode()
}

// taking serves a return.
type taking struct {
	service
	epoch   record.Epoch
	tie     record.Tie
	changes []byte
	toldUs  int64
	order
	open bool    // the loan is
	heir *runner // next in line for its keys, if any
	job  exec.Job
}

func (k *taking) start(f *record.Fields) (done bool) {
	k.epoch, k.tie, k.changes, k.toldUs = record.Epoch(f.Number()), f.Element(), f.Element(), readToldUs(f)
	k.order = readOrder(f)
	if f.Err != nil || !k.tie.Valid() || k.tie.Role() != record.Returns {
		return k.refuse(errMalformed)
	}
	first, _ := k.Env.Keeper().Env.Settings.SlotsOf(k.copy.ID())
	k.job = exec.Job{Slot: first, Part: k}
	k.perform(&k.job, host.Never, k.check)
	return true
}

// Class is one that no shortage refuses. A small one does not wait either, since its keys cannot even be read until then.
func (k *taking) Class() admit.Class {
	const smallBytes = 4 << 10
	if len(k.changes) <= smallBytes {
		return admit.Unlock
	}
	return admit.Delete
}

func (k *taking) Begin(t *partition.Txn) (v partition.Verdict, runs bool) {
	desk, r := t.Desk(), k.tie.Return()
	if desk == nil || t.Epoch() < k.epoch {
		t.Abort(false)
		return partition.Verdict{Outcome: partition.Down}, false
	}
	if k.open = desk.Has(r.Attempt, r.Loan); !k.open {
		return v, true
	}
	if desk.Follow(k.after, k.Task) {
		t.Abort(false)
		return partition.Verdict{Outcome: partition.Wait, Until: host.Never}, false
	}
	k.heir, _ = desk.Next(r.Loan).(*runner)
	k.recovered = k.recovered || desk.Recovery.Epoch() > k.epoch
	return v, true
}

// Run logs nothing if the loan is over. The answer then waits for the whole log, which has the record that ended it.
func (k *taking) Run(_ *command.Call, t *partition.Txn, quick bool, _ exec.Runner) error {
	t.HearTold(k.toldUs)
	if t.Span(nil); !k.open {
		return nil
	}
	if quick && len(k.changes) > quickBytes {
		return command.ErrOverBudget
	}
	if err := k.enact(t.Tx); err != nil {
		return err
	}
	var slots []int
	for c := range record.Changes(k.changes) {
		slots = append(slots, resp.Slot(c.Key))
	}
	t.Span(slots)
	t.Tie(k.tie)
	return nil
}

func (k *taking) check() (done bool) {
	if len(k.Out.Buf) > 0 {
		k.Env.Log.Error("cannot take a transaction's changes", "partition", k.copy.ID(), "error", string(k.Out.Buf))
		return k.refuse("TRYAGAIN The changes were not taken")
	}
	if k.heir != nil && k.heir.office == k.office { // in this round, so that its loan shares the return's sync
		k.heir.Run()
	}
	k.then(k.conclude(func() []byte { return nil }))
	return true
}

// inquiry serves a lender's question, at the home.
type inquiry struct {
	service
	attempt record.Attempt
	lender  record.PartitionID
	loan    record.Index
}

func (q *inquiry) start() (done bool) {
	fate := errBehind
	q.verdict = q.copy.Loans().Visit(&q.Request, func(v partition.Active) {
		switch {
		case v.Epoch() < q.attempt.Epoch:
		case v.Needs(q.attempt, q.lender, q.loan):
			fate = needed
		default:
			fate = void
		}
		// Needed waits too, so that an active which can save nothing falls silent.
		g := v.Gate()
		q.Hold(&g, 0, false)
	})
	switch {
	case q.verdict.Outcome == partition.Wait && q.waits(q.verdict.Until):
		return false
	case q.verdict.Outcome == partition.Go && fate == errBehind:
		return q.refuse(errBehind)
	}
	q.then(q.conclude(func() []byte { return []byte(fate) }))
	return true
}
