package check

import (
	"cmp"
	"slices"
)

type span struct{ from, to int64 }

func (s span) meets(other span) bool { return s.from <= other.to && other.from <= s.to }

func (c *call) span() span { return span{c.sent, c.got} }

// spans are in order, and apart.
type spans []span

func union(all []span) (merged spans) {
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for _, s := range all {
		if n := len(merged); n > 0 && s.from <= merged[n-1].to {
			merged[n-1].to = max(merged[n-1].to, s.to)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

func (all spans) within(s span) (parts spans) {
	for _, o := range all {
		if o.meets(s) {
			parts = append(parts, span{max(o.from, s.from), min(o.to, s.to)})
		}
	}
	return parts
}

func (all spans) without(holes spans) (rest spans) {
	for _, s := range all {
		for _, hole := range holes.within(s) {
			if s.from < hole.from {
				rest = append(rest, span{s.from, hole.from})
			}
			s.from = hole.to
		}
		if s.from < s.to {
			rest = append(rest, s)
		}
	}
	return rest
}

// cover returns how much of a span they do.
func (all spans) cover(s span) (total int64) {
	for _, part := range all.within(s) {
		total += part.to - part.from
	}
	return total
}
