// Package waits keeps what connections wait for on one active: blocked pops and reads, and watched keys.
//
// None of it is logged, and none outlives its epoch. There is no lock: package partition calls this under the copy's.
// Whoever is to be woken is appended to a list, which the caller posts once that lock is free.
package waits

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/storage/timeline"
)

// A blocking pop is a wait followed by an ordinary pop. This file keeps the waits, which are never logged.
//
// Each awaited key has a queue of waiters, in the order in which their commands arrived. A write that leaves elements
// in the key calls the first waiter. That one pops and leaves, which calls the next if elements remain. So a push wakes
// one waiter, however many there are, and the elements are dealt out in order.
//
// A call reserves nothing, and another command may take the element first. That is what makes a waiter safe to lose:
// when the active stops serving, it dismisses them all, and they queue again wherever the partition has gone. Each
// brings its time of arrival, and so gets its old place.

// A read of a timeline waits in the same way, in a queue for each thing that is wanted of the key. A group's entries are
// dealt out as elements are, and any others are for all who wait.

// elementsPerCall is how many elements a key must hold for each further waiter that is called at once. Calls made strictly
// one at a time would limit a key to one pop for each round trip to a gateway, however long its backlog.
const elementsPerCall = 16

// After a role change, the waiters come back one gateway at a time. So nobody's turn comes until gatherTime after the
// first is back, if that is within returnTime of the change.
const gatherTime, returnTime = 50 * time.Millisecond, 2 * time.Second

// Waiter is one blocked command's place in the queues of its keys.
type Waiter struct {
	Keys    [][]byte
	Type    record.Type
	Wants   [][]byte // for each key of a timeline. Await resolves them, in place.
	Arrived host.Instant
	// Remote says that its pop comes later, and cannot be given up. So it is not queued while a key is on loan.
	Remote bool
	// Waker is posted when the waiter is called or dismissed.
	Waker loop.Waker
	// NotBefore is set by Await. A call before then may be for an element that an earlier waiter will come for: see StillCalled.
	NotBefore host.Instant

	queues *Queues // nil while it is in none
	state  atomic.Uint32
}

// State says whether a waiter has been woken, and why.
type State uint32

// The states.
const (
	Waiting   State = iota
	Called          // one of its keys may have an element for it
	Dismissed       // it has lost its place, and must queue again
)

// State may be read by any thread.
func (w *Waiter) State() State { return State(w.state.Load()) }

// Prospect is what a waiter's keys have for it.
type Prospect uint8

// The prospects.
const (
	Nothing Prospect = iota // none of the keys has anything
	Behind                  // earlier waiters come first
	ItsTurn                 // its command would pop an element, or fail
	// OnLoan says that it is not queued, since it is Remote or has a "$". The Tx has met the loan, so its job must begin again.
	OnLoan
)

// Queues is an active's. The zero value is empty.
type Queues struct {
	byKey      map[string][]*waitQueue
	gatheredAt host.Instant // when the waiters are taken to be back; 0 until the first comes
}

// Empty reports that nobody waits.
func (qs *Queues) Empty() bool { return len(qs.byKey) == 0 }

// waitQueue has the waiters that want the same of a key.
type waitQueue struct {
	typ      record.Type
	want     []byte
	waiters  []*Waiter // earliest first
	elements int       // that the key has for them, as of its last write
}

// count takes the key's value.
func (q *waitQueue) count(v store.Value) {
	if v.Type() != q.typ {
		v = store.Value{}
	}
	if q.elements = v.Len(); q.typ == record.Timeline {
		q.elements = timeline.View{Value: v}.Offer(q.want)
	}
}

func (w *Waiter) wake(wakes []loop.Waker) []loop.Waker {
	if w.Waker == nil {
		return wakes
	}
	return append(wakes, w.Waker)
}

func (w *Waiter) want(i int) []byte {
	if w.Wants == nil {
		return nil
	}
	return w.Wants[i]
}

// queue returns that of its i'th key, or nil.
func (w *Waiter) queue(i int) *waitQueue {
	queues := w.queues.byKey[string(w.Keys[i])]
	if at, found := seekQueue(queues, w.Type, w.want(i)); found {
		return queues[at]
	}
	return nil
}

// seekQueue searches a key's queues, which are kept in this order.
func seekQueue(queues []*waitQueue, typ record.Type, want []byte) (at int, found bool) {
	return sort.Find(len(queues), func(i int) int {
		return cmp.Or(cmp.Compare(typ, queues[i].typ), bytes.Compare(want, queues[i].want))
	})
}

// hasTurn reports whether a waiter is in the front.
func (q *waitQueue) hasTurn(w *Waiter) bool { return uint(q.find(w)) < uint(len(q.front())) }

// front is the waiters whose turn it is.
func (q *waitQueue) front() []*Waiter {
	return q.waiters[:min(len(q.waiters), (q.elements+elementsPerCall-1)/elementsPerCall)]
}

// after is the place behind all the waiters that had arrived by a time.
func (q *waitQueue) after(arrived host.Instant) int {
	return sort.Search(len(q.waiters), func(i int) bool { return q.waiters[i].Arrived > arrived })
}

// find returns a waiter's place, or -1.
func (q *waitQueue) find(w *Waiter) int {
	first := q.after(w.Arrived - 1)
	if i := slices.Index(q.waiters[first:q.after(w.Arrived)], w); i >= 0 {
		return first + i
	}
	return -1
}

// Await queues a waiter unless it is queued, and looks at its keys. If it is ItsTurn, it is Called without being woken.
// RoleChangedAt is when the epoch began, or 0 for a partition's first.
func (qs *Queues) Await(w *Waiter, tx *store.Tx, now, roleChangedAt host.Instant) (p Prospect) {
	defer func(was bool) { tx.Untouched = was }(tx.Untouched)
	tx.Untouched = w.Type != record.Timeline // a pop counts as a use when it runs, but a read that waits may never run
	for i, key := range w.Keys {
		if tx.Held[string(key)] != 0 && (w.Remote || string(w.want(i)) == timeline.WantNew) {
			tx.Get(key)
			return OnLoan
		}
	}
	if qs.byKey == nil {
		qs.byKey = map[string][]*waitQueue{}
		if qs.gatheredAt != 0 || roleChangedAt != 0 && now < roleChangedAt.Add(returnTime) { // the first says that they were dismissed
			qs.gatheredAt = now.Add(gatherTime)
		}
		qs.gatheredAt = max(qs.gatheredAt, 1)
	}
	w.NotBefore = qs.gatheredAt
	isNew := w.queues != qs || w.State() == Dismissed
	w.queues = qs
	for i, key := range w.Keys {
		v, err := tx.GetAs(key, w.Type)
		if w.Wants != nil {
			w.Wants[i] = timeline.View{Value: v}.Resolve(w.Wants[i])
		}
		q := w.queue(i)
		if q == nil {
			q = &waitQueue{typ: w.Type, want: bytes.Clone(w.want(i))}
			qs.add(string(key), q)
		}
		if q.find(w) < 0 {
			q.waiters = slices.Insert(q.waiters, q.after(w.Arrived), w)
		}
		switch q.count(v); {
		case err != nil && isNew: // its error need not wait for anyone, and no later look would give it
			p, w.NotBefore = ItsTurn, 0
		case q.hasTurn(w):
			p = ItsTurn
		case q.elements > 0, tx.Held[string(key)] != 0: // of a key on loan, only the command can tell
			p = max(p, Behind)
		}
	}
	if w.state.Store(uint32(Waiting)); p == ItsTurn {
		w.state.Store(uint32(Called))
	}
	return p
}

// StillCalled reports whether it is still the turn of a waiter that was called. If not, it is waiting again, unless it has been dismissed.
func (w *Waiter) StillCalled() bool {
	for i := range w.Keys {
		if q := w.queue(i); q != nil && q.hasTurn(w) {
			return true
		}
	}
	w.state.CompareAndSwap(uint32(Called), uint32(Waiting))
	return false
}

// Leave gives up the waiter's places, and calls those who are next.
func (w *Waiter) Leave(wakes []loop.Waker) []loop.Waker {
	for k, key := range w.Keys {
		q := w.queue(k)
		if q == nil {
			continue
		}
		allCalled := len(q.front()) == len(q.waiters)
		if i := q.find(w); i == 0 {
			q.waiters[0], q.waiters = nil, q.waiters[1:]
		} else if i > 0 {
			q.waiters = slices.Delete(q.waiters, i, i+1)
		}
		if len(q.waiters) == 0 {
			w.queues.drop(string(key), q)
		} else if !allCalled {
			wakes = q.callFront(wakes)
		}
	}
	w.queues = nil
	return wakes
}

func (qs *Queues) add(key string, q *waitQueue) {
	at, _ := seekQueue(qs.byKey[key], q.typ, q.want)
	qs.byKey[key] = slices.Insert(qs.byKey[key], at, q)
}

func (qs *Queues) drop(key string, q *waitQueue) {
	at, _ := seekQueue(qs.byKey[key], q.typ, q.want)
	qs.byKey[key] = slices.Delete(qs.byKey[key], at, at+1)
	if len(qs.byKey[key]) == 0 {
		delete(qs.byKey, key)
	}
}

func (q *waitQueue) callFront(wakes []loop.Waker) []loop.Waker {
	for _, w := range q.front() {
		if w.state.CompareAndSwap(uint32(Waiting), uint32(Called)) {
			wakes = w.wake(wakes)
		}
	}
	return wakes
}

// Call acts on a record that has just been applied. A timeline may have thousands of queues, and each of their
// readers writes to it. So only the queues that a change can affect are counted, and all of a key's at most once.
func (qs *Queues) Call(r record.Record, keys *store.Store, wakes []loop.Waker) []loop.Waker {
	var change record.Change
	counted := map[*waitQueue]bool{} // by each key's first
	for body := r.Body(); len(body) > 0; {
		body, _ = change.Cut(body)
		switch queues := qs.byKey[string(change.Key)]; {
		case change.Op == record.Clear:
			for _, key := range slices.Sorted(maps.Keys(qs.byKey)) {
				wakes = recount(keys.Look([]byte(key)), qs.byKey[key], wakes)
			}
		case len(queues) == 0 || counted[queues[0]]:
		case change.Type == record.Timeline && timeline.IsOfReaders(&change):
			for want := range timeline.GroupWants(&change) {
				if at, found := seekQueue(queues, record.Timeline, want); found {
					wakes = recount(keys.Look(change.Key), queues[at:at+1], wakes)
				}
			}
		default:
			counted[queues[0]] = true
			wakes = recount(keys.Look(change.Key), queues, wakes)
		}
	}
	return wakes
}

func recount(v store.Value, queues []*waitQueue, wakes []loop.Waker) []loop.Waker {
	for _, q := range queues {
		q.count(v)
		wakes = q.callFront(wakes)
	}
	return wakes
}

// Dismiss empties the queues, since no write will come that could call anyone.
func (qs *Queues) Dismiss(wakes []loop.Waker) []loop.Waker {
	if qs.Empty() {
		return wakes
	}
	for _, key := range slices.Sorted(maps.Keys(qs.byKey)) {
		for _, q := range qs.byKey[key] {
			for _, w := range q.waiters {
				w.state.Store(uint32(Dismissed))
				wakes = w.wake(wakes)
			}
		}
	}
	qs.byKey = nil
	return wakes
}
