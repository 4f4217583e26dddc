package check

import (
	"maps"
	"slices"
	"time"
)

// A sweep is not one moment, but it sees each key at some moment of its own. So it is placed among the versions of
// every key that it covers, as a read is (serial.go). It must then see all of a crossing that was seen before it began.

// census is a finished SCAN or KEYS, or a flush.
type census struct {
	first, last *call
	pattern     string
	keys        map[string]bool
}

// tally is an answered DBSIZE, and how many keys there were surely and perhaps.
type tally struct {
	*call
	least, most int64
}

// checkSwept is given a key's versions, and a time before which it did not exist.
func (k *checker) checkSwept(p *partition, key string, versions []version, born int64) {
	g := &k.crossings.order
	dueFrom := k.dateDeadlines(versions)
	for i, v := range versions { // a sweep sees nothing before it is logged
		versions[i].from = max(v.from, v.unlogged)
	}
	for _, s := range k.sweeps.censuses {
		if s.last.got < born || !matches(s.pattern, key) {
			continue
		}
		found, mayBeDue := s.keys[key], func(deadline int64) bool { return dueFrom[deadline] <= s.last.got }
		if sweeps(s.last) && len(k.sweeps.releases) > 0 && g.mayHavePassedLoan(s, found, versions) && k.oldNodeMayHaveSwept(p, s) {
			continue
		}
		first, last := g.fitting(versions, s.first.sent, s.last.got, func(i int) bool {
			return versions[i].unknown || versions[i].exists() == found || !found && mayBeHidden(versions[i:], mayBeDue)
		})
		switch {
		case first < 0 && found:
			k.violate(RuleScan, "a sweep found %q, which did not exist meanwhile", key).by(s.first, s.last)
		case first < 0:
			k.violate(RuleScan, "a sweep missed %q, which existed all the time", key).by(s.first, s.last)
		case !g.boundByTime(versions, first, last, s):
			g.between(g.add(vertex{kind: ofCall, number: int64(s.last.Serial), from: s.first.sent, by: s.last.got}), versions, first, last)
		}
	}
	for _, t := range k.sweeps.tallies {
		if t.got < born || DatabaseOf(Tag(key)) != 0 {
			continue
		}
		may := func(exist bool) bool {
			first, _ := g.fitting(versions, t.sent, t.got, func(i int) bool { return versions[i].unknown || versions[i].exists() == exist })
			return first >= 0
		}
		t.least, t.most = t.least+count(!may(false)), t.most+count(may(true))
	}
}

// boundByTime reports that the clock alone puts a sweep among those versions, as it does for most keys. It then needs no vertex.
func (g *precedence) boundByTime(versions []version, first, last int, s *census) bool {
	return (first == 0 || g.at(versions[first].writer).by < s.first.sent) &&
		(last+1 == len(versions) || g.at(versions[last+1].writer).from > s.last.got)
}

// dateDeadlines returns the earliest time of the record at which each of a key's deadlines can have come.
func (k *checker) dateDeadlines(versions []version) map[int64]int64 {
	dueFrom, from := map[int64]int64{}, int64(0)
	for _, v := range versions {
		from = max(from, v.from)
		for _, deadline := range slices.AppendSeq([]int64{v.deadline}, maps.Values(v.fields)) {
			if _, dated := dueFrom[deadline]; dated {
				continue
			}
			if dueFrom[deadline] = 0; !v.unknown {
				life := float64(deadline-v.timeMs) * float64(time.Millisecond)
				dueFrom[deadline] = from + int64(life*(1-k.Shortening)) - int64(k.ExpirySlack)
			}
		}
	}
	return dueFrom
}

// mayBeHidden reports whether a sweep may have taken the first of these versions as due. It logs no expiry, but nothing
// may then keep the key alive.
func mayBeHidden(versions []version, mayBeDue func(deadline int64) bool) bool {
	v, later := versions[0], versions[1:] // the last is a gap
	next := later[slices.IndexFunc(later, func(v version) bool { return !v.byExpiry || !v.exists() })]
	if v.deadline != 0 && mayBeDue(v.deadline) && (next.unknown || !next.exists()) {
		return true
	}
	for field, deadline := range v.fields {
		if !mayBeDue(deadline) || renews(later, v.entry, field) {
			return false
		}
	}
	return 2*len(v.fields) == len(v.items)
}

// renews reports whether the next change to a hash's field is only to its deadline. Writes to other fields say nothing,
// since they leave a due one for a later record.
func renews(later []version, e entry, field string) bool {
	at, _ := e.member(field)
	for _, v := range later {
		if i, has := v.member(field); v.unknown || !has || v.items[i+1] != e.items[at+1] {
			break
		}
		if v.fields[field] != e.fields[field] {
			return true
		}
	}
	return false
}

// countUnjudged is given the keys of a group that a loss may have changed, and when each was first named.
func (k *checker) countUnjudged(named map[string]int64) {
	for key, born := range named {
		for _, t := range k.sweeps.tallies {
			t.most += count(born <= t.got && DatabaseOf(Tag(key)) == 0)
		}
	}
}

// checkTallies needs every key of database 0 to be in a group.
func (k *checker) checkTallies() {
	for _, t := range k.sweeps.tallies {
		if n, ok := t.Reply.(int64); !ok || n < t.least || n > t.most {
			k.violate(RuleScan, "a count should be from %d to %d", t.least, t.most).by(t.call)
		}
	}
}
