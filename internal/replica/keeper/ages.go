package keeper

// How old things are.
//
// A record has its partition's time, and partitions' times can be any distance from each other and from the node's clock.
// But they all run at nearly one rate. So times are never compared across partitions: each is first made an age, by the
// present of its own partition, and records that were of one age when they went into a segment stay so.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/baton/internal/replica/clock"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/replica/upkeep"
	"example.com/baton/internal/storage/history"
)

// ageIn returns the age of one of a copy's times, or 0 while the copy cannot tell.
func (k *Keeper) ageIn(c *partition.Copy, timeMs int64) time.Duration {
	nowMs, _ := c.Present(k.Host.Now())
	return upkeep.AgeAt(timeMs, nowMs)
}

// ageOf returns the age of a segment's oldest record. It reports false if the segment is nobody's history.
//
// A copy that has been removed no longer knows its partition's time. But its pieces were written within one span of the
// others, so the middle of that leaves both margins. Only a segment from before the limit must go by the node's clock.
func (k *Keeper) ageOf(s *history.Segment) (age time.Duration, wanted bool) {
	now, removedMs := k.Host.Now(), int64(math.MaxInt64)
	for _, oldest := range s.Oldest {
		nowMs, dating := k.Copies.Get(oldest.Partition).Present(now)
		if dating == clock.Vacant {
			removedMs = min(removedMs, oldest.TimeMs)
		} else {
			age, wanted = max(age, upkeep.AgeAt(oldest.TimeMs, nowMs)), true
		}
	}
	switch {
	case removedMs == math.MaxInt64:
		return age, wanted
	case s.Span != 0 && s.Span <= k.Env.HistoryAge.Step():
		return age + s.Span/2, wanted
	}
	return max(age, upkeep.AgeAt(removedMs, k.NowMs())), wanted
}

// segmentSpan is what a new segment says of the distance between its records' ages.
func (k *Keeper) segmentSpan() time.Duration {
	if k.Env.HistoryAge == 0 {
		return 0
	}
	return k.Env.HistoryAge.Step()
}

// nextSpans returns, for each copy, the times of the records that the next segment may hold. Those that are due already
// can all share one. Those of a copy that cannot tell their age share with no other's.
func (k *Keeper) nextSpans(copies []*partition.Copy) []partition.Span {
	age, now := k.Env.HistoryAge, k.Host.Now()
	if age == 0 {
		return slices.Repeat([]partition.Span{partition.Always}, len(copies))
	}
	spans, presents := slices.Repeat([]partition.Span{partition.Never}, len(copies)), make([]int64, len(copies))
	narrow := func(s partition.Span) partition.Span {
		return partition.Span{FromMs: s.FromMs, ToMs: max(s.FromMs+age.Step().Milliseconds(), age.DueMs(s.ToMs))}
	}
	all := partition.Span{FromMs: 0, ToMs: math.MinInt64 / 2} // counted from the present
	for i, c := range copies {
		s, some := c.Unflushed()
		presents[i], _ = c.Present(now)
		if some && presents[i] == 0 {
			spans[i] = narrow(s)
			return spans
		}
		if some {
			all = partition.Span{FromMs: min(all.FromMs, s.FromMs-presents[i]), ToMs: max(all.ToMs, s.ToMs-presents[i])}
		}
	}
	all = narrow(all)
	for i, nowMs := range presents {
		if nowMs != 0 {
			spans[i] = partition.Span{FromMs: nowMs + all.FromMs, ToMs: nowMs + all.ToMs}
		}
	}
	return spans
}

// unflushedSince returns when the oldest record that is in no segment was made, by the node's clock, or 0 if there is none.
func (k *Keeper) unflushedSince() (sinceMs int64) {
	for _, c := range k.Copies.All() {
		if s, some := c.Unflushed(); some {
			nodeMs := k.NowMs()
			nowMs, _ := c.Present(k.Host.Now())
			madeMs := s.FromMs + nodeMs - cmp.Or(nowMs, nodeMs)
			sinceMs = min(cmp.Or(sinceMs, madeMs), madeMs)
		}
	}
	return sinceMs
}
