package check

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"
)

// Version identifies a write to one register. It is the time at which the write began.
type Version int64

// Absent is the version of a key that does not exist.
const Absent Version = 0

const never = math.MaxInt64

// Outcome is what the writer learned.
type Outcome uint8

// The outcomes.
const (
	pending Outcome = iota
	Applied
	Refused // certainly not applied
	Maybe
)

// Rules describe a register or a write to it.
type Rules struct {
	// Hold marks a seat: it is written only when absent, and expires after this long.
	Hold time.Duration
	// Changes is how many keys the write's command changes at once. It is zero
	// for a write that consumers are not to receive.
	Changes uint8
	// Queued is how long the write had been due when it began.
	Queued time.Duration
}

// A hold's deadline is set by one node's clock and perhaps enforced by another's.
const (
	earlyMargin = int64(50 * time.Millisecond)
	lateMargin  = int64(time.Second)
)

// heldUntil is the time before which a hold that was granted cannot have expired.
func (r Rules) heldUntil(v Version) int64 { return int64(v) + int64(r.Hold) - earlyMargin }

// expired reports whether w must have run out by the time t.
func (r Rules) expired(w *write, t int64) bool { return w.confirmed < t-int64(r.Hold)-lateMargin }

type write struct {
	version   Version
	confirmed int64 // it had taken effect by then, or never
	gone      int64 // it had been replaced by then, or never
	queuedUs  uint32
	owed      uint16 // the consumers that have yet to receive it
	changes   uint8
	outcome   Outcome
}

// Floor sums up a register's finished operations.
type Floor struct {
	version Version // of the one that began last
	start   int64   // when that began
	other   int64   // the latest start of one on another version
}

func (f *Floor) raise(v Version, start int64) {
	switch {
	case v == f.version:
		f.start = max(f.start, start)
	case start > f.start:
		*f = Floor{version: v, start: start, other: f.start}
	default:
		f.other = max(f.other, start)
	}
}

// buries reports whether v, confirmed at the given time, is gone.
func (f *Floor) buries(v Version, confirmed int64) bool {
	if v == f.version {
		return confirmed < f.other
	}
	return confirmed < f.start
}

// Register is one key's recent history. The zero value is a key that was never
// written. Methods that judge something return the violation, or "".
type Register struct {
	mu     sync.Mutex
	writes []write // by version
	newest Version
	floor  Floor
}

// BeginWrite returns the version for a write that will be sent after now.
func (r *Register) BeginWrite(c *Checker, rules Rules, now int64) Version {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.writes) == cap(r.writes) {
		r.forget(c)
	}
	r.newest = max(r.newest+1, Version(now))
	w := write{version: r.newest, confirmed: never, gone: never, changes: rules.Changes, queuedUs: uint32(rules.Queued.Microseconds())}
	if rules.Changes > 0 {
		w.owed = c.consumers
	}
	r.writes = append(r.writes, w)
	return w.version
}

// EndWrite records a write's outcome, which was learned before now.
func (r *Register) EndWrite(rules Rules, v Version, outcome Outcome, now int64) Kind {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := r.find(v)
	w.outcome = outcome
	switch {
	case outcome == Applied:
		return r.confirm(rules, w, int64(v), now)
	case outcome == Refused && w.confirmed != never:
		return RefusedApplied
	}
	return ""
}

// BeginRead returns what EndRead needs. Call it before the read is sent.
func (r *Register) BeginRead() Floor {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.floor
}

// EndRead judges a read that ran between start and now, and returned v.
func (r *Register) EndRead(rules Rules, floor Floor, v Version, start, now int64) Kind {
	if v == Absent {
		if floor.version != Absent && (rules.Hold == 0 || now < rules.heldUntil(floor.version)) {
			return LostWrite
		}
		return ""
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	w := r.find(v)
	switch {
	case w == nil && (v > r.newest || v < 0):
		return InventedValue
	case w == nil:
		return StaleRead // or refused: either way it was forgotten for good reason
	case w.outcome == Refused:
		return RefusedApplied
	case floor.buries(v, w.confirmed) || w.gone < start:
		return StaleRead
	case rules.Hold > 0 && rules.expired(w, start):
		return LateExpiry
	}
	return r.confirm(rules, w, max(start, int64(v)), now)
}

// MayBeHeld reports whether anyone else could have held the seat when the write v found it taken.
func (r *Register) MayBeHeld(rules Rules, v Version) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := len(r.writes) - 1; i >= 0; i-- {
		if w := &r.writes[i]; w.version != v && w.outcome != Refused && !rules.expired(w, int64(v)) {
			return true
		}
	}
	return false
}

// Owed counts the confirmed writes that some consumer has not received.
func (r *Register) Owed() (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.writes {
		if w := &r.writes[i]; w.owed != 0 && w.confirmed != never && w.outcome != Refused {
			n++
		}
	}
	return n
}

// confirm notes that an operation between start and now wrote or read w.
func (r *Register) confirm(rules Rules, w *write, start, now int64) Kind {
	// Operations that overlap can disagree too: each began after the other's version was confirmed.
	if r.floor.version != w.version && w.confirmed < r.floor.start {
		if other := r.find(r.floor.version); other != nil && other.confirmed < start {
			return StaleRead
		}
	}
	r.floor.raise(w.version, start)
	first := w.confirmed == never
	w.confirmed = min(w.confirmed, now)
	if !first || rules.Hold == 0 {
		return ""
	}
	for i := range r.writes {
		// Two holds clash if neither can have run out before the other was granted.
		o := &r.writes[i]
		if o != w && o.confirmed < rules.heldUntil(w.version) && w.confirmed < rules.heldUntil(o.version) {
			return HeldTwice
		}
	}
	return ""
}

func (r *Register) find(v Version) *write {
	if n := len(r.writes); n > 0 && r.writes[n-1].version == v {
		return &r.writes[n-1]
	}
	i, ok := slices.BinarySearchFunc(r.writes, v, func(w write, v Version) int { return cmp.Compare(w.version, v) })
	if !ok {
		return nil
	}
	return &r.writes[i]
}

// forget drops the writes that no right answer can name again. It leaves room
// for half as many as it keeps, so that its cost per write is constant.
func (r *Register) forget(c *Checker) {
	now, oldest := c.now(), c.oldest.Load()
	var settled write // the newest that every request in flight began after
	for _, w := range r.writes {
		if w.confirmed < oldest {
			settled = w
		}
	}
	kept := r.writes[:0]
	for _, w := range r.writes {
		if w.confirmed < int64(settled.version) {
			w.gone = min(w.gone, settled.confirmed)
		} else if w.gone == never && r.floor.buries(w.version, w.confirmed) {
			w.gone = now
		}
		if w.outcome == pending || w.outcome != Refused && (w.gone >= oldest || w.owed != 0) {
			kept = append(kept, w)
		}
	}
	if need := len(kept) + len(kept)/2 + 1; cap(kept) < need || cap(kept) > 4*need {
		kept = append(make([]write, 0, max(2*len(kept), 2)), kept...)
		c.retained.Add(int64(cap(kept) - cap(r.writes)))
	}
	r.writes = kept
}
