package tagged

import (
	"cmp"
	"slices"

	"example.com/baton/internal/front/once"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/partition"
)

// A sheaf is some answers of one turn, encoded and ready to send, behind one gate (partition.SharedGate). Nearly every
// answer goes into one. It then costs nothing more until the whole sheaf is given.
//
// Sharing a gate must not make an answer wait much longer than it would alone. So each route has a line of its own, and
// a slow replica holds up only the partitions that need it. And a turn has a sheaf for each of three levels of waiting.
//
// A track's answers stay in order because
//
//   - its levels never fall within a turn, and it uses the lowest only once its sheaves of the others have been given;
//   - a line gives no sheaf before those of earlier turns and lower levels, except that the lowest passes the others;
//   - answers with gates of their own (answers.go) wait for the track's last sheaf, and keep later ones out of sheaves.
//
// If a gate breaks, all the link's sheaves dissolve into such answers.

type level uint8

const (
	awaitsCall    level = iota // reads of what is saved
	awaitsOldSync              // reads of an earlier turn's writes, or behind them
	awaitsNewSync              // this turn's writes, and what follows them
	levels
)

const (
	// maxSheavedReply is the longest reply that is copied into a sheaf.
	maxSheavedReply = resp.LongBytes
	// maxSheavedBytes is what a link's sheaves hold. Later answers count against their tracks, which stops a flood.
	maxSheavedBytes = 4 << 20
)

type sheaf struct {
	buf    []byte
	notes  []note // one for each answer
	gate   partition.SharedGate
	writes int
	since  host.Instant // when its first request ran
	// place orders the sheaves of a line, by turn and then by level. It is 0 once the sheaf has been given.
	place   uint64
	waiting []*track // whose own answers are behind it
}

type note struct {
	partition.Stub
	track *track
}

func (s *sheaf) level() level { return level(s.place % uint64(levels)) }

// line has the sheaves of one route.
type line struct {
	route        partition.RouteID
	open         [levels]*sheaf
	calls, syncs []*sheaf // the closed ones of the lowest level and of the others, by place
	busy         bool     // it has any
	dropped      bool     // its link no longer finds it, so tracks must look for another
}

// sheaves is a link's part in that.
type sheaves struct {
	calm      *partition.CalmWatch
	lines     map[partition.RouteID]*line
	busyLines []*line
	anyOpen   bool
	openTurn  uint64 // that of the open sheaves
	sheaved   int    // bytes in all of them
	spares    *Spares
}

// lastSheaf is a track's part.
type lastSheaf struct {
	line  *line
	sheaf *sheaf
	place uint64 // as that was then. If it has changed, the answer has been given.
}

func (l *lastSheaf) inSheaf() bool { return l.sheaf != nil && l.sheaf.place == l.place }

// mindCalm must come before the commands whose answers are to go into sheaves, or else before MayShare.
func (ln *Link) mindCalm() {
	if len(ln.busyLines) == 0 {
		ln.calm.Renew()
	}
}

// sheafFor returns the sheaf for the track's next answer, or nil if that needs a gate of its own.
func (tr *track) sheafFor(a *partition.Awaited, wrote bool) *sheaf {
	ln, at := tr.link, awaitsCall
	if wrote {
		at = awaitsNewSync
	} else if a.NeedsSync() {
		at = awaitsOldSync
	}
	follows := tr.inSheaf()
	if follows && tr.sheaf.level() != awaitsCall {
		at = max(at, awaitsOldSync)
		if tr.sheaf == tr.line.open[awaitsNewSync] {
			at = awaitsNewSync
		}
	}
	if tr.line == nil || tr.line.route != a.Route || tr.line.dropped {
		if follows {
			return nil
		}
		tr.line = ln.lineOf(a.Route)
	}
	if ln.sheaved >= maxSheavedBytes {
		return nil
	}
	if s := tr.line.open[at]; s != nil {
		return s
	}
	return ln.openSheaf(tr.line, at)
}

func (ln *Link) lineOf(route partition.RouteID) *line {
	const most = 1 << 10 // more are sure to be of connections that have gone
	if ln.lines[route] == nil {
		if len(ln.lines) == most {
			ln.dropLines()
		}
		ln.lines[route] = &line{route: route}
	}
	return ln.lines[route]
}

func (ln *Link) dropLines() {
	for _, l := range ln.lines {
		l.dropped, l.route = true, nil
	}
	clear(ln.lines)
}

func (ln *Link) openSheaf(l *line, at level) *sheaf {
	if !ln.anyOpen {
		ln.spares.turns++
		ln.openTurn = ln.spares.turns
	}
	s := ln.spares.take(at)
	s.place, s.since = ln.openTurn*uint64(levels)+uint64(at), host.Never
	l.open[at], ln.anyOpen = s, true
	if !l.busy {
		l.busy, ln.busyLines = true, append(ln.busyLines, l)
	}
	return s
}

// bind takes the answer that has just been appended to a sheaf from sheafFor, at start.
func (tr *track) bind(s *sheaf, start int, a *partition.Awaited, write bool, since host.Instant) {
	ln, size := tr.link, len(s.buf)-start
	s.gate.Add(a)
	s.notes, s.since = append(s.notes, note{a.Stub, tr}), min(s.since, since)
	tr.sheaf, tr.place = s, s.place
	ln.sheaved += size
	ln.Bytes += size
	if write {
		s.writes++
	}
}

// addToSheaf reports whether it could put an answer there, which is the first that the track has outside them.
func (tr *track) addToSheaf(a *once.Answer, g *partition.Gate, write bool, since host.Instant) bool {
	var awaited partition.Awaited
	tr.link.mindCalm()
	if tr.link.x.Env.GeneralWay || len(a.Bytes) > maxSheavedReply || !g.MayShare(since, &awaited) {
		return false
	}
	s := tr.sheafFor(&awaited, g.Wrote())
	if s == nil {
		return false
	}
	start := len(s.buf)
	s.buf = a.Append(s.buf)
	tr.bind(s, start, &awaited, write, since)
	return true
}

// releaseSheaves closes the open ones, and gives those whose gates have opened.
func (ln *Link) releaseSheaves(now host.Instant) {
	if ln.anyOpen {
		ln.anyOpen = false
		for _, l := range ln.busyLines {
			l.close(now)
		}
	}
	for _, l := range ln.busyLines {
		if !ln.giveFrom(&l.calls, nil, now) || !ln.giveFrom(&l.syncs, l.calls, now) {
			ln.dissolve(now)
			break
		}
	}
	ln.busyLines = slices.DeleteFunc(ln.busyLines, func(l *line) bool {
		l.busy = len(l.calls)+len(l.syncs) > 0
		return !l.busy
	})
}

func (l *line) close(now host.Instant) {
	for _, s := range l.open {
		switch {
		case s == nil:
			continue
		case s.level() == awaitsCall:
			l.calls = append(l.calls, s)
		default:
			l.syncs = append(l.syncs, s)
		}
		s.gate.Stamp(now)
	}
	clear(l.open[:])
}

// giveFrom gives sheaves from the front of a queue, but none that would pass one of another. It reports false if they
// must dissolve. They do so at the deadline too, since only a gate of its own can refuse an answer.
func (ln *Link) giveFrom(queue *[]*sheaf, other []*sheaf, now host.Instant) (intact bool) {
	for len(*queue) > 0 {
		s := (*queue)[0]
		if len(other) > 0 && other[0].place < s.place {
			return true
		}
		open, broken := s.gate.Poll(ln.calm)
		if !open {
			deadline := s.since.Add(partition.Deadline)
			ln.x.Task.RunBy(deadline)
			return !broken && now < deadline
		}
		*queue = slices.Delete(*queue, 0, 1)
		ln.give(s, now)
	}
	return true
}

func (ln *Link) give(s *sheaf, now host.Instant) {
	ln.conn.GiveEncoded(s.buf)
	ln.requests -= len(s.notes)
	ln.latencies.AddMany(ln.x.Worker, s.since, now, len(s.notes)-s.writes, s.writes)
	if ln.Watches() { // only a waiter asks
		for _, n := range s.notes {
			n.track.answeredAt = now
		}
	}
	ln.retire(s, now)
}

// retire is for a sheaf whose answers have gone elsewhere.
func (ln *Link) retire(s *sheaf, now host.Instant) {
	ln.sheaved -= len(s.buf)
	ln.Bytes -= len(s.buf)
	ln.due = append(ln.due, s.waiting...)
	ln.spares.put(s, now)
}

// dissolve moves the answers of all sheaves, which are closed, to the fronts of their tracks.
func (ln *Link) dissolve(now host.Instant) {
	for _, l := range ln.busyLines {
		all := slices.Concat(l.calls, l.syncs)
		l.calls, l.syncs = nil, nil
		slices.SortFunc(all, func(a, b *sheaf) int { return cmp.Compare(a.place, b.place) })
		for _, s := range slices.Backward(all) {
			for i, a := range slices.Backward(s.unbind(now)) {
				s.notes[i].track.pushFront(a)
			}
			ln.retire(s, now)
		}
	}
	ln.dropLines() // routes may have changed
}

// unbind returns the sheaf's answers, each with a gate of its own.
func (s *sheaf) unbind(now host.Instant) []*answer {
	answers, rest := make([]*answer, len(s.notes)), s.buf
	for i, n := range s.notes {
		a := &answer{since: s.since, gated: true, gate: n.Gate(n.track.copy, now)}
		size, _ := a.Cut(rest)
		answers[i], a.write, rest = a, a.gate.Wrote(), rest[size:]
		a.Bytes = slices.Clone(a.Bytes)
	}
	return answers
}
