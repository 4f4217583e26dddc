package hub

import (
	"maps"
	"slices"

	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/storage/record"
)

// Interest is what LISTEN.TO says of a topic.
type Interest struct {
	Subscribers int
	Kept        bool // it is still to be pushed, even if it has none
	Moves       []Move
	Within      []Share // all of its subscribers, or nil if they have only the listener's limits
}

// Share is those of a topic's subscribers that have the same limits.
type Share struct {
	Limits      *auth.Limits
	Subscribers int
}

// SetTopic is for the listener's session, or for the hub once that has gone. It reports false if the listener has too many.
func (h *Hub) SetTopic(l *Listener, t pubsub.Topic, in Interest) bool {
	h.mu.Lock()
	before, firstMove := l.quota.Bytes(), false
	for _, m := range in.Moves {
		firstMove = h.noteMove(l, t, m) || firstMove
	}
	delete(l.within, l.topics[t])
	fits := h.changeTopic(l, t, in.Subscribers, in.Kept)
	if m := l.topics[t]; m != nil && in.Within != nil {
		l.within[m] = in.Within
	}
	evicted, relieve := h.recount(l, before)
	if h.mu.Unlock(); evicted != nil {
		evicted.Mailbox.Break()
	}
	if relieve {
		h.host.Go(h.relieve)
	}
	if firstMove {
		h.host.Go(h.forgetMoves)
	}
	return fits
}

func (h *Hub) changeTopic(l *Listener, t pubsub.Topic, subscribers int, kept bool) (fits bool) {
	switch m := l.topics[t]; {
	case m != nil && (subscribers > 0 || kept):
		if subscribers < m.Count() {
			l.departures.Add(1)
		}
		m.SetCount(subscribers)
	case m != nil:
		h.index.Remove(m)
		delete(l.topics, t)
		l.quota.Charge(t, -1)
		l.countSource(t, -1)
	case subscribers == 0 && !kept || l.evicted:
	case !l.quota.Charge(t, 1):
		return false
	default:
		l.topics[t] = h.index.Add(t, l)
		l.topics[t].SetCount(subscribers)
		l.countSource(t, 1)
	}
	return true
}

// candidates returns the topics that a message may be for. They are matched without the lock, which the workers need.
// A limited user's patterns must neither slow the messages of others nor get them refused.
func (h *Hub) candidates(m *record.Message) pubsub.Candidates[*Listener] {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.index.Candidates(m).Narrow(m, func(member *pubsub.Member[*Listener]) bool { return mayHear(member, m) })
}

// mayHear goes by limits alone, since a subscriber that is leaving still hears, but is not counted.
func mayHear(member *pubsub.Member[*Listener], m *record.Message) bool {
	shares, allows := member.Holder.within[member], func(s Share) bool { return command.AllowsMessage(s.Limits, m) }
	return command.AllowsMessage(member.Holder.scope, m) && (shares == nil || slices.ContainsFunc(shares, allows))
}

// hearers counts those of a member's subscribers whose limits allow a message.
func hearers(member *pubsub.Member[*Listener], m *record.Message) (n int) {
	if !command.AllowsMessage(member.Holder.scope, m) {
		return 0
	}
	shares := member.Holder.within[member]
	if shares == nil {
		return member.Count()
	}
	for _, s := range shares {
		if command.AllowsMessage(s.Limits, m) {
			n += s.Subscribers
		}
	}
	return n
}

// missedNothing reports whether an ear's log certainly has no message on its listener's topics, from a record on.
func (h *Hub) missedNothing(e *ear, from record.Index) bool {
	h.mu.Lock()
	topics := slices.Collect(maps.Keys(e.listener.topics))
	h.mu.Unlock()
	var channels []string
	for _, t := range topics {
		slot, _ := t.Source()
		if slot == pubsub.Everywhere {
			return false
		}
		if h.keeper().Env.Settings.PartitionOf(slot) == e.tap.Partition() {
			channels = append(channels, t.Name)
		}
	}
	return e.tap.copy.SilentFrom(from, channels)
}

// Refusal returns the error for a message that may not be published, or "".
func (h *Hub) Refusal(m *record.Message) string {
	return h.candidates(m).Refusal(m)
}

// AudienceOf counts the subscribers of a message's channel and of the patterns that match it, who may hear it.
func (h *Hub) AudienceOf(m *record.Message) (subscribers int) {
	var room [4]*pubsub.Entry[*Listener]
	entries := h.candidates(m).Match(room[:0], m)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range entries {
		if !e.MayPassLimits() {
			subscribers += e.Subscribers
			continue
		}
		for _, member := range e.Members {
			subscribers += hearers(member, m)
		}
	}
	return subscribers
}

// Subscribers is as in command.Channels.
func (h *Hub) Subscribers(cl *command.Client, sharded bool, channel []byte) int {
	t := pubsub.Topic{Kind: pubsub.KindOf(sharded), Name: string(channel)}
	h.mu.Lock()
	defer h.mu.Unlock()
	if e := h.index.Find(t); e != nil && t.Refusal(cl.Limits) == "" {
		return e.Subscribers
	}
	return 0
}

// Subscribed is as in command.Channels.
func (h *Hub) Subscribed(cl *command.Client, sharded bool) []string {
	kind := pubsub.KindOf(sharded)
	h.mu.Lock()
	names := slices.DeleteFunc(h.index.Names(kind), func(name string) bool { return h.index.Find(pubsub.Topic{Kind: kind, Name: name}).Subscribers == 0 })
	h.mu.Unlock()
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return pubsub.Topic{Kind: kind, Name: name}.Refusal(cl.Limits) != "" })
}

// Patterns is as in command.Channels.
func (h *Hub) Patterns() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.index.SubscribedPatterns()
}

// Topics is as in command.Channels.
func (h *Hub) Topics() (channels, patterns int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.index.Len(pubsub.Channel) + h.index.Len(pubsub.Shard), h.index.Len(pubsub.Pattern)
}
