package tables

import (
	"cmp"
	"slices"
	"time"
	"unique"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

const (
	// idleIDTime is how long an id lasts unused. Clients give theirs up after half of it.
	idleIDTime = 10 * time.Minute
	// owingIDTime is how long it lasts if its client may still be owed a popped element, unless room is short.
	owingIDTime = 24 * time.Hour
)

// Sweep reports whether it is time to look for Idle ids. If so it forgets those whose expiry is saved.
func (rs *IDs) Sweep(now host.Instant, saved record.Index) (due bool) {
	if now < rs.sweepAt || rs.byID.count == 0 {
		return false
	}
	rs.sweepAt = now.Add(idleIDTime / 10)
	for _, q := range rs.sorted() {
		if q.expired != 0 && q.expired <= saved {
			rs.remove(q)
		}
	}
	return true
}

// Idle returns the ids that have gone unused for too long.
func (rs *IDs) Idle(timeMs int64, hasRoom bool) (ids []record.RequestID) {
	for _, q := range rs.sorted() {
		lifetime := idleIDTime
		if hasRoom && slices.ContainsFunc(q.replies, func(r Reply) bool { return record.MayHoldElement(r.Text) }) {
			lifetime = owingIDTime
		}
		if q.expired == 0 && timeMs-q.usedMs > lifetime.Milliseconds() {
			ids = append(ids, q.id)
		}
	}
	return ids
}

// UnusedSince returns the ids whose last record is from before a time.
func (rs *IDs) UnusedSince(timeMs int64) (ids []record.RequestID) {
	for _, q := range rs.sorted() {
		if q.expired == 0 && q.usedMs < timeMs {
			ids = append(ids, q.id)
		}
	}
	return ids
}

// tenant is what a table knows of one user's ids, so that opening one need not search them all.
type tenant struct {
	live   int
	idlest []idleID // as of the last search, idlest first
}

type idleID struct {
	*requester
	sinceMs int64
}

// count adds an id to its user's live ones, or with -1 takes it away. One that has expired does not count.
func (rs *IDs) count(q *requester, sign int) {
	if q.expired != 0 {
		return
	}
	t := rs.tenants[q.user]
	if t.live += sign; t.live == 0 {
		delete(rs.tenants, q.user)
	} else {
		rs.tenants[q.user] = t
	}
}

func (rs *IDs) setExpired(q *requester, i record.Index) {
	rs.count(q, -1)
	q.expired = i
	rs.count(q, 1)
}

// Surplus returns the user's idlest id, if the user has as many as are allowed, and else 0.
func (rs *IDs) Surplus(name string, most int) record.RequestID {
	user := unique.Make(name)
	t := rs.tenants[user]
	if t.live < most {
		return 0
	}
	for {
		if len(t.idlest) == 0 {
			t.idlest = rs.byIdleness(user)
		}
		q := t.idlest[0]
		if t.idlest = t.idlest[1:]; q.expired == 0 && q.usedMs == q.sinceMs && rs.byID.find(q.id) == q.requester {
			rs.tenants[user] = t
			return q.id
		}
	}
}

func (rs *IDs) byIdleness(user userName) (ids []idleID) {
	for q := range rs.byID.all() {
		if q.user == user && q.expired == 0 {
			ids = append(ids, idleID{q, q.usedMs})
		}
	}
	slices.SortFunc(ids, func(a, b idleID) int { return cmp.Or(cmp.Compare(a.sinceMs, b.sinceMs), cmp.Compare(a.id, b.id)) })
	return ids
}
