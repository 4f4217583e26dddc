package partition

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
)

// Age is how soon a deleted value must have left the node's disk, or 0 for no limit. keeper/age.go says how it is kept.
type Age time.Duration

// Step is the unit in which the work is timed.
func (a Age) Step() time.Duration { return time.Duration(a) / 8 }

// DueMs is the time of the newest records that should be removed now.
func (a Age) DueMs(nowMs int64) int64 { return nowMs - 6*a.Step().Milliseconds() }

// Due reports whether the limit calls for the removal of something of an age.
func (a Age) Due(age time.Duration) bool { return a != 0 && age.Milliseconds() >= -a.DueMs(0) }

// AgeAt returns the age of a time at a present, or 0 if that is not known.
func AgeAt(timeMs, nowMs int64) time.Duration {
	if nowMs == 0 {
		return 0
	}
	return time.Duration(nowMs-timeMs) * time.Millisecond
}

// Span is the times from one to another, both included.
type Span struct{ FromMs, ToMs int64 }

// Always has every time.
var Always = Span{math.MinInt64, math.MaxInt64}

// Never has none.
var Never = Span{math.MaxInt64, math.MinInt64}

// Unflushed returns the times of the records that are in no segment yet, if there are any.
func (c *Copy) Unflushed() (s Span, some bool) {
	c.lock()
	defer c.unlock()
	l := &c.log
	if l.Flushed == l.Last.Index {
		return s, false
	}
	_, s.FromMs = l.At(l.Flushed + 1)
	_, s.ToMs = l.At(l.Last.Index)
	return s, true
}

// outdated reports whether the copy should be removed for the limit on age: it is no member and is not being filled, so
// it hears of no deletes, and the first that it can have missed is due. That holds for a donor too.
//
// It must never be the last copy of anything. So the map must be from after this boot, or it might not show that the
// copy had become a member. And every member must be running, and one be heard from, since a forced recovery
// might otherwise need it.
func (c *Copy) outdated(t *Tick) bool {
	age, e, f := c.env.HistoryAge, t.Map.Entries[c.id], &c.upkeep
	if age == 0 {
		return false
	}
	if c.log.Last.Index == 0 || e.Names(c.env.Self.Node) || c.joined >= e.Epoch || !t.Map.Live(c.env.Self) {
		f.leftBehindAt, f.outdated = 0, false
		return false
	}
	f.leftBehindAt = cmp.Or(f.leftBehindAt, t.Now) // so that a copy of an idle partition has time to be asked back
	_, savedMs := c.log.At(max(c.log.Saved, 1))    // nothing that it holds was deleted before its first record
	nowMs, _ := c.Present(t.Now)
	f.outdated = t.Now.Sub(f.leftBehindAt) >= age.Step() && age.Due(AgeAt(savedMs, nowMs)) &&
		!slices.ContainsFunc(e.Set, func(m partmap.Member) bool { return !t.Map.Live(m) }) &&
		slices.ContainsFunc(e.Set, func(m partmap.Member) bool { return !t.Doubted(m.Node) })
	return f.outdated
}

// Outdated reports whether a removal is for the copy's age, and how far the copy reaches. It is not if the copy has been
// asked back since Tick called for it: the removal will be refused, and the copy may hold new changes already.
func (s *Swap) Outdated() (record.Point, bool) {
	c := s.copy
	c.lock()
	defer c.unlock()
	return c.log.SavedPoint(), c.upkeep.outdated && s.allowed()
}
