package hub

import (
	"maps"
	"slices"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

// NewListener returns a user's listener with no topics, whose mailbox posts the waker.
func (h *Hub) NewListener(user string, limits *auth.Limits, waker loop.Waker) *Listener {
	return &Listener{
		Mailbox:      h.office.NewMailbox(waker),
		account:      h.accountOf(user),
		topics:       map[pubsub.Topic]*pubsub.Member[*Listener]{},
		within:       map[*pubsub.Member[*Listener]][]Share{},
		scope:        limits,
		sources:      map[int]int{},
		told:         map[record.PartitionID]map[string]bool{},
		awaitedSince: host.Never,
		ears:         map[record.PartitionID]*ear{},
	}
}

// Listen takes a LISTEN.FROM of a user with those limits. The answer comes through the mailbox.
func (h *Hub) Listen(l *Listener, q Hearing, limits *auth.Limits) {
	h.do(func() {
		l.limits = limits
		h.hear(l, q)
	})
}

// Ask is one of those in a LISTEN.AGAIN.
type Ask struct {
	Partition   record.PartitionID
	Tag, Number uint64
}

// AskAgain takes a LISTEN.AGAIN, as Listen does a LISTEN.FROM.
func (h *Hub) AskAgain(l *Listener, asks []Ask, limits *auth.Limits) {
	h.do(func() {
		l.limits = limits
		for _, a := range asks {
			e := l.ears[a.Partition]
			if e == nil || e.tag != a.Tag {
				h.notify(l, &pubsub.Notice{Word: pubsub.Retry, Partition: int(a.Partition), Tag: a.Tag})
				continue
			}
			e.notary = nil // its listener has a pass, which a later one would not better
			h.hear(l, Hearing{Partition: a.Partition, Tag: a.Tag, Ask: a.Number, Keys: e.keys, Tracks: e.tracks})
		}
	})
}

// notify gathers a turn's notices for a listener, which may have one for each partition.
func (h *Hub) notify(l *Listener, n *pubsub.Notice) {
	const mostBytes = 16 << 10
	if len(l.notices) == 0 {
		h.notified = append(h.notified, l)
	}
	if l.notices = n.Append(l.notices); len(l.notices) >= mostBytes {
		l.sendNotices()
	}
}

// sendNotices must come before the hub's thread puts anything else in the mailbox.
func (l *Listener) sendNotices() {
	if len(l.notices) > 0 {
		l.Mailbox.Put(&pubsub.Push{Bytes: l.notices})
		l.notices = nil
	}
}

// StopListening takes a LISTEN.OFF.
func (h *Hub) StopListening(l *Listener, p record.PartitionID) {
	h.mu.Lock()
	delete(l.told, p)
	h.mu.Unlock()
	h.do(func() {
		if e := l.ears[p]; e != nil {
			h.remove(e)
		}
	})
}

// SetLimits changes what a listener's user may hear.
func (h *Hub) SetLimits(l *Listener, limits *auth.Limits) {
	h.mu.Lock()
	l.scope = limits
	h.mu.Unlock()
	h.do(func() { l.limits = limits })
}

// Forget is for the session of a listener that has gone.
func (h *Hub) Forget(l *Listener) {
	h.do(func() {
		h.dropTopics(l)
		for _, p := range slices.Sorted(maps.Keys(l.ears)) {
			h.remove(l.ears[p])
		}
	})
}

// dropTopics is for a listener that gets no more. Its name is free afterwards.
func (h *Hub) dropTopics(l *Listener) {
	h.mu.Lock()
	topics := slices.Collect(maps.Keys(l.topics))
	h.mu.Unlock()
	slices.SortFunc(topics, pubsub.Topic.Compare)
	for _, t := range topics {
		h.SetTopic(l, t, Interest{})
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.dropName(l)
}
