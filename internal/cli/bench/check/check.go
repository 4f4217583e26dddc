// Package check judges a cluster's answers while they arrive, in memory that does
// not grow with the length of the run.
//
// Each key is a register, and each write to it has a unique version: the time just
// before it was sent. A version is confirmed when its write is acknowledged, read
// or streamed, whichever comes first. The checks rest on one fact:
//
//	If an operation that began after v was confirmed has finished, and it wrote or
//	read another version, then v is gone for good.
//
// So a register remembers the latest start of any finished operation, and the
// latest of one on a different version. A read copies that Floor when it is sent,
// and its answer is stale if it was confirmed before the floor. Writes that overlap
// may land in any order, and one in doubt may land at any time, so a correct
// cluster never fails a check. A version is forgotten once it was gone before the
// oldest request in flight began and every consumer has had it.
package check

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
)

// Kind names a broken promise.
type Kind string

// The kinds of violation.
const (
	LostWrite      Kind = "lost write"
	StaleRead      Kind = "stale read"
	InventedValue  Kind = "invented value"
	RefusedApplied Kind = "refused write applied"
	HeldTwice      Kind = "seat held twice"
	FalseRefusal   Kind = "free seat refused"
	LateExpiry     Kind = "hold outlived its deadline"
	WrongReply     Kind = "wrong reply"
	StreamGap      Kind = "stream gap"
	StreamRepeat   Kind = "stream repeat"
	StreamOrder    Kind = "stream out of order"
	StreamSplit    Kind = "stream split a transaction"
	StreamRollback Kind = "stream rollback"
	StreamMissing  Kind = "change never streamed"
	StreamFailed   Kind = "consumer failed"
)

// MaxConsumers is how many consumers one Checker can follow.
const MaxConsumers = 16

const maxExamples = 3

// Violation counts the breaches of one kind, and describes the first few.
type Violation struct {
	Kind     Kind     `json:"kind"`
	Count    int64    `json:"count"`
	Examples []string `json:"examples"`
}

// Checker is what all registers share. Times are nanoseconds on one monotonic
// clock, and positive. It is safe for concurrent use.
type Checker struct {
	now       func() int64
	consumers uint16       // a bit for each
	oldest    atomic.Int64 // no request in flight began before this
	retained  atomic.Int64 // room for writes, in all registers

	mu    sync.Mutex
	found map[Kind]*Violation
}

// New returns a Checker for writes that so many consumers must each receive.
func New(now func() int64, consumers int) *Checker {
	return &Checker{now: now, consumers: 1<<consumers - 1, found: map[Kind]*Violation{}}
}

// Advance promises that no request that began before oldest will be judged any more.
func (c *Checker) Advance(oldest int64) { c.oldest.Store(oldest) }

// Retained is how many writes the registers have room for. It grows while a consumer falls behind.
func (c *Checker) Retained() int64 { return c.retained.Load() }

// Report records a violation.
func (c *Checker) Report(kind Kind, format string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	v := c.found[kind]
	if v == nil {
		v = &Violation{Kind: kind}
		c.found[kind] = v
	}
	if v.Count++; len(v.Examples) < maxExamples {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}

// Violations returns what has been reported, by kind.
func (c *Checker) Violations() []Violation {
	c.mu.Lock()
	defer c.mu.Unlock()
	all := []Violation{}
	for _, kind := range slices.Sorted(maps.Keys(c.found)) {
		all = append(all, *c.found[kind])
	}
	return all
}
