package node

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"strconv"
	"time"

	"example.com/baton/internal/cluster/admin"
	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/format"
	"example.com/baton/internal/storage/record"
)

// standBy makes a new cluster's first map a standby's, which is loading.
func standBy(m *partmap.Map, q *admin.Init) error {
	history, badHistory := strconv.ParseUint(q.History, 16, 64)
	pair, badPair := strconv.ParseUint(q.Standby.Pair, 16, 64)
	if badHistory != nil || badPair != nil || q.Epoch != 0 || m.Level() < format.Level5 {
		return errors.New("a standby needs the primary's history and pair, and format level 5")
	}
	m.History, m.Seed, m.SkewMs = partmap.ID(history), q.Standby.Seed, q.SkewMs
	m.Reign = &partmap.Reign{Pair: partmap.ID(pair), Number: q.Standby.Number, Mode: admin.Loading, Term: m.Index}
	return nil
}

// answerUsers answers admin.OpUsers.
func (n *Node) answerUsers(q *admin.Pairing) (map[string]string, error) {
	if q == nil {
		return nil, errors.New("users needs a pairing")
	}
	if q.Users != nil {
		n.primarysUsers.Store(q)
	}
	return n.userDigests(q.Pair), nil
}

func (n *Node) userDigests(pair string) map[string]string {
	digests := map[string]string{}
	if n.cfg.Users != nil {
		users := n.cfg.Users()
		for name := range users {
			grant, passwords := users.Tags(name, pair)
			digests[name] = grant + passwords
		}
	}
	return digests
}

// noteArrival compares the clocks for admin.OpMark. The time that the request took is no difference between them.
func (m *member) noteArrival(q *admin.Pairing) {
	if q.ArrivedMs = m.ClockMs(m.host.Now()); q.SentByMs > 0 {
		q.ArrivedMs = min(q.ArrivedMs, q.SentByMs)
	}
}

// forkOf answers admin.OpFork.
func forkOf(m *partmap.Map) []record.Index {
	fork := make([]record.Index, len(m.Entries))
	for p := range fork {
		fork[p] = m.OwedMark(record.PartitionID(p))
	}
	return fork
}

// describeReign returns nil for a cluster that has never been anything but a primary.
func (m *member) describeReign(r *partmap.Reign) *admin.Reign {
	if r == nil {
		return nil
	}
	is := &admin.Reign{Pair: r.Pair.String(), Number: r.Number, Mode: r.Mode, Term: r.Term, Recovery: r.Recovery, Promoted: uint32(r.Since)}
	if r.Mark != nil {
		is.Mark = time.UnixMilli(r.MarkMs - r.MarkSkewMs).UTC()
	}
	if !r.Mirrors() {
		return is
	}
	if is.ClockMs = m.ClockMs(m.host.Now()); r.Mark != nil {
		is.MarkAgeSeconds = float64(max(is.ClockMs-r.AheadMs-r.MarkMs, 0)) / 1000
	}
	if told := m.primarysUsers.Load(); told != nil {
		is.OtherUsers = !maps.Equal(told.Users, m.userDigests(told.Pair))
	}
	return is
}

// addReign leaves a cluster healthy only if it is a primary, or could be made one.
func (m *member) addReign(s *admin.Status, view *partmap.Map) {
	const clocksApartMs = 1000
	r := view.Reign
	switch s.Reign = m.describeReign(r); {
	case r.Serves():
	case r.Mode == admin.Fenced:
		s.Healthy, s.Problems = false, append(s.Problems, "it is fenced, since its standby has been promoted: baton lost lists the writes that only it has")
	case r.Mark == nil:
		s.Healthy, s.Problems = false, append(s.Problems, "it is a standby that is still loading, and cannot be promoted yet")
	case max(r.AheadMs, -r.AheadMs) > clocksApartMs:
		s.Warnings = append(s.Warnings, fmt.Sprintf("its clock is up to %+.1f s from the primary's, so keys would expire that late after a promotion", float64(r.AheadMs)/1000))
	case max(r.MarkSkewMs-view.SkewMs, view.SkewMs-r.MarkSkewMs) > clocksApartMs:
		s.Warnings = append(s.Warnings, fmt.Sprintf("its machines' time of day is %+.1f s from the primary's, so dates would move by that in a promotion", float64(r.MarkSkewMs-view.SkewMs)/1000))
	}
	if s.Reign != nil && s.Reign.OtherUsers {
		s.Warnings = append(s.Warnings, admin.OtherUsers)
	}
}

func (m *member) collectReign(e emitter, view *partmap.Map) {
	if !view.Reign.Mirrors() {
		return
	}
	r := m.describeReign(view.Reign)
	if r.Mark.IsZero() {
		r.MarkAgeSeconds = math.Inf(1)
	}
	gauge(e, "standby_mark_age_seconds", "How much of the primary's time a promotion would lose. It is infinite while the standby loads.", r.MarkAgeSeconds)
}
