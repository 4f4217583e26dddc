package ledger

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Two kinds of job wait for a loan: commands, and borrowers, which want a loan of their own.
//
// Commands go first. When a loan ends they are called, and no new loan is made until they have come. A command with
// several keys may then meet another loan, and so on for ever. So one that waits a second time insists: no new loan is
// made while it waits.

const (
	// silence is how long a loan's home may go unheard before it is taken to be out. Whoever waits for the loan must
	// then keep nothing else from others, or the outage would spread.
	silence = 250 * time.Millisecond
	// callPatience is how long new loans wait for commands that were called, whose clients may have gone.
	callPatience = 5 * time.Millisecond
)

// Locks is the keys that an active has lent, and who waits for them.
type Locks struct {
	wake     Wake
	memory   *atomic.Int64 // counts towards the node's limit
	held     store.Held
	byIndex  map[record.Index]*lock
	sharings map[string]*sharing // by key
	// lines has the borrowers that wait for each key, oldest first. Only the first is woken when the key is free.
	lines map[string][]*Borrower

	called      map[loop.Waker]bool
	calledUntil host.Instant
	insisted    int          // locks on which a command insists
	halts       int          // by long jobs that wait for the loans to end
	barred      []loop.Waker // borrowers that wait for those commands

	stakes stakes
	holds  holds
}

type lock struct {
	record.Loan
	since   host.Instant // when this active made it or found it
	heardAt host.Instant // when its home last showed that it knows of it
	// askAt is when to ask the home about it, unless that has a later epoch than asked. It is Never while an answer is awaited.
	askAt     host.Instant
	asked     record.Epoch
	pause     time.Duration // after the next answer
	commands  []loop.Waker
	followers []loop.Waker // returns that must come after its own
	insisted  bool
	reserved  int64 // of the memory, for its return
}

// Borrower is a transaction's place in line for a key.
type Borrower struct {
	Waker loop.Waker
	Age   uint64
	Owner any
	// Sharer is its attempt, if it wants a shared loan.
	Sharer record.Attempt

	locks *Locks // nil while it is in no line
	key   string
}

// InLine reports whether Leave must be called.
func (b *Borrower) InLine() bool { return b.locks != nil }

// askAfter is the age at which a loan may be an orphan, and then the time between questions about it.
const askAfter = 50 * time.Millisecond

// doubt follows a role change at either end. The home may be just about to drop the attempt, so the pauses start short.
func (l *lock) doubt() { l.askAt, l.pause = 0, askAfter/64 }

func (ls *Locks) lock(loan record.Loan, now host.Instant) *lock {
	l := &lock{Loan: loan, since: now, heardAt: now, askAt: now.Add(askAfter), pause: askAfter, asked: loan.Attempt.Epoch}
	ls.byIndex[loan.Index] = l
	for _, key := range loan.Keys {
		ls.lockKey(key, l)
	}
	ls.Drop(ls.StakeOf(loan.Age), now)
	return l
}

// Reserve has so many bytes count as used until a loan ends, or the epoch does.
func (ls *Locks) Reserve(loan record.Index, bytes int64) {
	if l := ls.byIndex[loan]; l.reserved != bytes {
		ls.memory.Add(bytes - l.reserved)
		l.reserved = bytes
	}
}

func (ls *Locks) unlock(i record.Index, now host.Instant) {
	l := ls.byIndex[i]
	ls.Reserve(i, 0)
	delete(ls.byIndex, i)
	for _, w := range l.commands {
		ls.called[w], ls.calledUntil = true, now.Add(callPatience)
		ls.wake(w)
	}
	ls.wakeAll(l.followers)
	for _, key := range l.Keys {
		free := ls.unlockKey(key, l)
		if line := ls.lines[string(key)]; line != nil && free {
			ls.wake(line[0].Waker)
		}
	}
	if l.insisted {
		ls.insisted--
	}
}

func (ls *Locks) dismiss() {
	for _, i := range slices.Sorted(maps.Keys(ls.byIndex)) {
		ls.Reserve(i, 0)
		ls.wakeAll(ls.byIndex[i].commands)
		ls.wakeAll(ls.byIndex[i].followers)
	}
	for _, key := range slices.Sorted(maps.Keys(ls.lines)) {
		for _, b := range ls.lines[key] {
			ls.wake(b.Waker)
		}
	}
	for _, age := range slices.Sorted(maps.Keys(ls.stakes.byAge)) {
		ls.wake(ls.StakeOf(age).waker)
	}
	ls.wakeAll(ls.holds.waiters)
	ls.unbar()
}

func (ls *Locks) wakeAll(wakers []loop.Waker) {
	for _, w := range wakers {
		ls.wake(w)
	}
}

func (ls *Locks) unbar() {
	ls.wakeAll(ls.barred)
	ls.barred = nil
}

// Held returns the keys on loan, or nil if there are none. Only a job that has the partition's keys changes it.
func (ls *Locks) Held() store.Held {
	if len(ls.held) == 0 {
		return nil
	}
	return ls.held
}

// AnyLent reports whether any of some keys is on loan.
func (ls *Locks) AnyLent(keys [][]byte) bool {
	return slices.ContainsFunc(keys, func(key []byte) bool { return ls.held[string(key)] != 0 })
}

// Has reports whether a loan is open.
func (ls *Locks) Has(a record.Attempt, i record.Index) bool {
	l := ls.byIndex[i]
	return l != nil && l.Attempt == a
}

// Since returns when an open loan began.
func (ls *Locks) Since(loan record.Index) host.Instant { return ls.byIndex[loan].since }

// Wait is one command's. Its zero value waits for nothing.
type Wait struct {
	loan   record.Index
	times  int
	heldAt host.Instant // the awaitedAt of the holds that it has met, if any
}

// Meet notes that the command has used a key of a loan.
func (w *Wait) Meet(loan record.Index) { w.loan, w.times = loan, w.times+1 }

// Met reports whether the command has ever met a loan.
func (w *Wait) Met() bool { return w.times > 0 }

// Waiting reports whether the command has met a loan, and has not been admitted since.
func (w *Wait) Waiting() bool { return w.loan != 0 }

func (l *lock) silent(now host.Instant) bool { return now >= l.heardAt.Add(silence) }

// Admit reports whether a command may begin. If not, it is woken when it may.
func (ls *Locks) Admit(w *Wait, waker loop.Waker) bool {
	if w == nil || !w.Waiting() {
		return true
	}
	l := ls.byIndex[w.loan]
	if l == nil {
		if delete(ls.called, waker); len(ls.called) == 0 {
			ls.unbar()
		}
		w.loan = 0
		return true
	}
	if !slices.Contains(l.commands, waker) {
		l.commands = append(l.commands, waker)
		for _, key := range l.Keys {
			ls.noteRival(key)
		}
	}
	if w.times > 1 && !l.insisted {
		l.insisted = true
		ls.insisted++
	}
	return false
}

// Obstacle is what stands between a transaction and some keys. Its zero value is nothing.
type Obstacle struct {
	Loan  record.Index // or 0 for commands or stakes that go first
	key   []byte       // of that loan
	Since host.Instant // when it began
	Until host.Instant // when to look again
	age   uint64       // of the loan's transaction, or 0 if its home is silent
}

// Outranks reports whether a transaction of that age must give back its loans before it waits for the obstacle.
func (o Obstacle) Outranks(age uint64) bool { return o.Exists() && o.age <= age }

// Exists reports whether anything is in the way.
func (o Obstacle) Exists() bool { return o.Until != 0 }

// Obstacle returns the oldest loan of any of the keys.
func (ls *Locks) Obstacle(keys [][]byte, now host.Instant) (o Obstacle) {
	for _, key := range keys {
		loans := []*lock{ls.byIndex[ls.held[string(key)]]}
		if s := ls.sharings[string(key)]; s != nil {
			loans = s.loans
		}
		for _, l := range loans {
			switch {
			case l == nil:
			case l.silent(now):
				return Obstacle{Loan: l.Index, key: key, Since: l.since, Until: now.Add(silence)}
			case !o.Exists() || l.Age < o.age:
				o = Obstacle{Loan: l.Index, key: key, Since: l.since, age: l.Age, Until: l.heardAt.Add(silence)}
			}
		}
	}
	return o
}

// Bar returns what keeps a new loan from being made, whatever its keys.
func (ls *Locks) Bar(now host.Instant) Obstacle {
	if ls.halts > 0 {
		return Obstacle{Until: now.Add(silence)}
	}
	if len(ls.called) > 0 && now < ls.calledUntil { // which needs nothing of anybody, so all may wait for it
		return Obstacle{age: ^uint64(0), Until: ls.calledUntil}
	}
	clear(ls.called)
	if ls.insisted == 0 {
		return Obstacle{}
	}
	for _, l := range ls.byIndex {
		if l.insisted && !l.silent(now) {
			return Obstacle{Until: now.Add(callPatience)}
		}
	}
	return Obstacle{}
}

// Next returns the owner of a borrower that is first in line for one of an open loan's keys, or nil.
func (ls *Locks) Next(loan record.Index) any {
	for _, key := range ls.byIndex[loan].Keys {
		if line := ls.lines[string(key)]; line != nil {
			return line[0].Owner
		}
	}
	return nil
}

// Halt bars new loans until Resume.
func (ls *Locks) Halt() { ls.halts++ }

// Resume ends a Halt.
func (ls *Locks) Resume() {
	ls.halts--
	ls.unbar()
}

// Newest returns when the latest open loan began, or a time if that is later.
func (ls *Locks) Newest(least host.Instant) host.Instant {
	for _, l := range ls.byIndex {
		least = max(least, l.since)
	}
	return least
}

// LastLoan returns the latest that is open, or 0.
func (ls *Locks) LastLoan() (last record.Index) {
	for i := range ls.byIndex {
		last = max(last, i)
	}
	return last
}

// Queue has a borrower woken when an obstacle may have gone.
func (ls *Locks) Queue(b *Borrower, o Obstacle) {
	if o.Loan != 0 {
		ls.noteRival(o.key)
	}
	switch {
	case o.Loan == 0:
		if !slices.Contains(ls.barred, b.Waker) {
			ls.barred = append(ls.barred, b.Waker)
		}
	case b.locks != ls || b.key != string(o.key):
		b.Leave()
		b.locks, b.key = ls, string(o.key)
		line := ls.lines[b.key]
		place, _ := slices.BinarySearchFunc(line, b.Age, func(other *Borrower, age uint64) int { return cmp.Compare(other.Age, age) })
		ls.lines[b.key] = slices.Insert(line, place, b)
	}
}

// Leave gives up the borrower's place, if it has one. The copy must be locked.
func (b *Borrower) Leave() {
	ls := b.locks
	if b.locks = nil; ls == nil {
		return
	}
	line := ls.lines[b.key]
	place := slices.Index(line, b)
	if line = slices.Delete(line, place, place+1); len(line) == 0 {
		delete(ls.lines, b.key)
		return
	}
	if ls.lines[b.key] = line; ls.held[b.key] == 0 {
		ls.wake(line[0].Waker)
	}
}

// Overdue returns the loans about which their homes should be asked now. Call Asked for each.
func (ls *Locks) Overdue(epochOf func(record.PartitionID) record.Epoch, saved record.Index, now host.Instant) (loans []record.Loan) {
	for _, l := range ls.byIndex {
		if l.Index > saved || l.askAt == host.Never {
			continue
		}
		if epoch := epochOf(l.Attempt.Home); epoch > l.asked {
			l.asked = epoch
			l.doubt()
		}
		if now >= l.askAt {
			l.askAt, loans = host.Never, append(loans, l.Loan)
		}
	}
	slices.SortFunc(loans, func(a, b record.Loan) int { return cmp.Compare(a.Index, b.Index) })
	return loans
}

// Asked notes whether a loan's home has answered, and returns when it may next be overdue.
func (ls *Locks) Asked(loan record.Index, answered bool, now host.Instant) (next host.Instant) {
	l := ls.byIndex[loan]
	if l == nil {
		return host.Never
	}
	if answered {
		l.heardAt = now
	}
	l.askAt, l.pause = now.Add(l.pause), min(2*l.pause, askAfter)
	return l.askAt
}
