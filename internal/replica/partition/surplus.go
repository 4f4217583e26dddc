package partition

import (
	"cmp"
	"slices"

	"example.com/baton/internal/storage/record"
)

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
func (rs *requests) count(q *requester, sign int) {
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

func (rs *requests) setExpired(q *requester, i record.Index) {
	rs.count(q, -1)
	q.expired = i
	rs.count(q, 1)
}

// surplus returns the user's idlest id, if the user has as many as are allowed.
func (rs *requests) surplus(user string, most int) *requester {
	t := rs.tenants[user]
	if t.live < most {
		return nil
	}
	for {
		if len(t.idlest) == 0 {
			t.idlest = rs.byIdleness(user)
		}
		q := t.idlest[0]
		if t.idlest = t.idlest[1:]; q.expired == 0 && q.usedMs == q.sinceMs && rs.byID[q.id] == q.requester {
			rs.tenants[user] = t
			return q.requester
		}
	}
}

func (rs *requests) byIdleness(user string) (ids []idleID) {
	for _, q := range rs.byID {
		if q.user == user && q.expired == 0 {
			ids = append(ids, idleID{q, q.usedMs})
		}
	}
	slices.SortFunc(ids, func(a, b idleID) int { return cmp.Or(cmp.Compare(a.sinceMs, b.sinceMs), cmp.Compare(a.id, b.id)) })
	return ids
}
