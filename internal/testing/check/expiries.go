package check

import (
	"cmp"
	"slices"
)

// A read logs the expiries that it shows, so the stream gives their order. But on a full disk it logs none. Reads have then
// seen keys and fields go in the order of their deadlines, and a later sweep logs them together, in an order of its own.

// mayHaveGoneUnlogged reports whether reads may have shown an expiry before it was logged.
func (k *checker) mayHaveGoneUnlogged(p *partition, expiry step) bool {
	return k.diskWasFull([]int{p.id}, expiry.quietSince, expiry.first.got)
}

// lastWritten returns a time at which the last write among a group's steps was not yet in the log.
func lastWritten(steps []step) int64 {
	for _, s := range slices.Backward(steps) {
		if s.expired == "" {
			return s.unlogged
		}
	}
	return 0
}

// mayShowUnlogged reports whether a read that fits from a sequence on may have come earlier: it may fit there by an expiry
// that it could not log. If it saw only part of a change, that change has the next sequence.
func (k *checker) mayShowUnlogged(p *partition, read *call, guide []step, seq int64) bool {
	return k.diskWasFull([]int{p.id}, read.sent, read.got) &&
		slices.ContainsFunc(guide, func(s step) bool { return s.expired != "" && (s.seq == seq || s.seq == seq+1) })
}

// fieldSteps returns the steps of one change that expires fields of a hash: one for each deadline, if reads can have come
// between those.
func (k *checker) fieldSteps(p *partition, whole step, hash entry) (steps []step) {
	if !k.mayHaveGoneUnlogged(p, whole) {
		return []step{whole}
	}
	for _, field := range whole.fields {
		if len(steps) == 0 || steps[len(steps)-1].dueMs != hash.fields[field] {
			next := whole
			next.fields, next.dueMs = nil, hash.fields[field]
			steps = append(steps, next)
		}
		last := &steps[len(steps)-1]
		last.fields = append(last.fields, field)
	}
	return steps
}

// byDeadlines returns a guide in which each run of such expiries is sorted, or nil if they all are.
func (k *checker) byDeadlines(p *partition, guide []step) []step {
	earlier := func(a, b step) int { return cmp.Compare(a.dueMs, b.dueMs) }
	sorted, moved := slices.Clone(guide), false
	for rest := sorted; len(rest) > 0; {
		n := slices.IndexFunc(rest, func(s step) bool { return s.expired == "" || !k.mayHaveGoneUnlogged(p, s) }) // the last is a gap
		run := rest[:n]
		rest = rest[n+1:]
		if slices.IsSortedFunc(run, earlier) {
			continue
		}
		moved = true
		slices.SortStableFunc(run, earlier)
		// Once a consumer has an expiry, no call may see that key, or one that was due before it.
		for i := n - 2; i >= 0; i-- {
			if run[i+1].first.got < run[i].first.got {
				run[i].first = run[i+1].first
			}
		}
	}
	if !moved {
		return nil
	}
	return sorted
}
