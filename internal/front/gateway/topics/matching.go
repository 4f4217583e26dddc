package topics

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

// Matching a message can take a second: a key event cannot be refused, its channel may have 64 KiB, and thousands of
// patterns may each read all of that. The worker has other clients, so it matches only so much in a turn. The rest of
// that message waits for the next turn, and so do the notices behind it.

const (
	// turnMatchBytes is how much patterns may read in one turn, which takes about a millisecond.
	turnMatchBytes = 256 << 10
	// maxBacklogBytes bounds the notices that wait. Past it they are dropped, and read from the logs again later.
	maxBacklogBytes = 32 << 20
)

// backlog is the part of a listener that spreads matching over turns.
type backlog struct {
	matcher *loop.Task
	turnAt  host.Instant
	spent   int // of that turn's turnMatchBytes

	// entries are those that the present message has matched. If it is half matched, untried has the rest.
	entries     []*pubsub.Entry[subscription]
	untried     pubsub.Candidates[subscription]
	halfMatched bool

	postponed      []postponed
	postponedBytes int // since there were none

	namesLimits bool // withLimits has added some
}

type postponed struct {
	from *link.Link
	push []byte
}

// match goes on with a message, and reports whether entries now has all its topics.
func (l *listener) match(m *record.Message) (matched bool) {
	if l.turnAt != l.nodes.Now {
		l.turnAt, l.spent = l.nodes.Now, 0
	}
	if !l.halfMatched {
		l.entries, l.untried = l.entries[:0], l.index.Candidates(m)
	}
	part, rest, cost := l.untried.Cut(m, turnMatchBytes-l.spent)
	l.entries = part.Match(l.entries, m)
	l.untried, l.halfMatched, l.spent = rest, !rest.Empty(), l.spent+cost
	return !l.halfMatched
}

func (l *listener) postpone(from *link.Link, push []byte) {
	if l.postponedBytes <= maxBacklogBytes {
		l.postponed = append(l.postponed, postponed{from, bytes.Clone(push)})
		l.postponedBytes += len(push)
	}
	l.matcher.Post()
}

// catchUp does one turn's share of the postponed notices.
func (l *listener) catchUp() {
	const turnNotices = 1024
	l.spent = 0
	for i := 0; len(l.postponed) > 0; i++ {
		var n pubsub.Notice
		n.Parse(l.postponed[0].push)
		done := i < turnNotices && l.actOn(l.postponed[0].from, &n)
		if !done {
			l.matcher.Post()
			return
		}
		l.postponed[0], l.postponed, l.halfMatched = postponed{}, l.postponed[1:], false
	}
	if l.postponedBytes > maxBacklogBytes { // so any feed may have a gap, and must ask again from its place
		for p := range l.feeds {
			l.feeds[p].tag, l.feeds[p].open = 0, false
		}
		l.task.Post()
	}
	l.postponed, l.postponedBytes = nil, 0
}

// withLimits adds to the words of a courier's LISTEN.TO. Its links have every right, so a node could not otherwise tell
// which messages a pattern need not search, or who would hear one. It accepts a nil entry.
func (l *listener) withLimits(words []string, e *pubsub.Entry[subscription]) []string {
	limited := func(m *member) bool { return m.Holder.Limits != nil }
	if !l.nodes.InNode || e == nil || !e.MayPassLimits() || !slices.ContainsFunc(e.Members, limited) {
		return words
	}
	var all []*auth.Limits
	counts := map[*auth.Limits]int{}
	for _, m := range e.Members {
		limits := m.Holder.Limits
		if _, listed := counts[limits]; !listed {
			all = append(all, limits)
		}
		counts[limits] += m.Count()
	}
	for _, limits := range all {
		words = append(words, "WITHIN", strings.Join(auth.Grant{Limits: limits}.Words()[1:], " "), strconv.Itoa(counts[limits]))
	}
	l.namesLimits = true
	return words
}

// Relimit gives a courier's subscriber new limits, and tells the nodes.
func (s *Subscriber) Relimit(limits *auth.Limits) {
	if s.Limits == limits {
		return
	}
	s.Limits = limits
	for _, t := range inOrder(s.Topics) {
		if t.MayPassLimits() {
			listening(s.Nodes).recount(t)
		}
	}
}
