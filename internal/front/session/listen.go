package session

import (
	"maps"
	"slices"
	"time"

	"example.com/baton/internal/control/partmap"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

// The LISTEN commands are how a listener talks to the hub. docs/pubsub.md has the protocol.

// listener returns the session's, or nil after writing the reply.
func (s *session) listener(w *words) *listener {
	switch {
	case w.more():
		w.fail(command.ErrTextSyntax)
	case !s.out.Resp3():
		w.fail("ERR listening needs RESP3")
	case s.pushes != nil && s.pushes.listener == nil:
		w.fail("ERR a connection that has subscribed cannot listen")
	}
	if w.why != "" {
		s.out.Error(w.why)
		return nil
	}
	if s.revoked { // a gateway would give the link up after an error
		s.out.OK()
		return nil
	}
	if s.pushes == nil {
		box := s.hub.office.NewMailbox(s.task)
		s.pushes = &pushes{box: box, listener: &listener{box: box, topics: map[pubsub.Topic]*pubsub.Member[*listener]{}, ears: map[record.PartitionID]*ear{}}}
	}
	return s.pushes.listener
}

func (w *words) partition() record.PartitionID {
	p := w.number()
	if p >= partmap.Slots+partmap.Databases {
		w.fail("ERR there is no such partition")
	}
	return record.PartitionID(p)
}

func (s *session) listenTo(args [][]byte) bool {
	w := &words{rest: args[3:]}
	kind := slices.IndexFunc(pubsub.Kinds[:], func(name string) bool { return command.Is(args[1], name) })
	t, count := pubsub.Topic{Kind: pubsub.Kind(max(kind, 0)), Name: string(args[2])}, w.number()
	if kind < 0 || count > 1<<31 {
		w.fail(command.ErrTextSyntax)
	}
	w.fail(t.Refusal(nil))
	switch l := s.listener(w); {
	case l == nil:
	case s.hub.setTopic(l, t, int(count)):
		s.out.OK()
	default:
		s.out.Error(pubsub.ErrTextQuota)
	}
	return true
}

// setTopic is for the listener's session, or for the hub once that has gone. It reports false if the listener has too many.
func (h *hub) setTopic(l *listener, t pubsub.Topic, subscribers int) bool {
	h.mu.Lock()
	before := l.quota.Bytes()
	fits := h.changeTopic(l, t, subscribers)
	evicted, relieve := h.recount(l, before)
	if h.mu.Unlock(); evicted != nil {
		evicted.box.Break()
	}
	if relieve {
		h.srv.cfg.Host.Go(h.relieve)
	}
	return fits
}

func (h *hub) changeTopic(l *listener, t pubsub.Topic, subscribers int) (fits bool) {
	switch m := l.topics[t]; {
	case m != nil && subscribers > 0:
		m.SetCount(subscribers)
	case m != nil:
		h.index.Remove(m)
		delete(l.topics, t)
		l.quota.Charge(t, -1)
	case subscribers == 0 || l.evicted:
	case !l.quota.Charge(t, 1):
		return false
	default:
		l.topics[t] = h.index.Add(t, l)
		l.topics[t].SetCount(subscribers)
	}
	return true
}

func (s *session) listenFrom(args [][]byte) bool {
	w := &words{rest: args[1:]}
	q := hearing{partition: w.partition(), tag: w.number(), ask: w.number(), keys: w.number() != 0}
	if w.more() {
		q.branch, q.place = record.BranchID(w.number()), pubsub.Place{Record: record.Index(w.number()), Event: w.number()}
	}
	l, limits := s.listener(w), s.client.Limits
	if l == nil {
		return true
	}
	if l.box.Full() { // its pushes are unread, so it must not ask for more
		s.task.RunBy(s.request.Now.Add(time.Millisecond))
		return false
	}
	s.hub.do(func() {
		l.limits = limits
		s.hub.hear(l, q)
	})
	s.out.OK()
	return true
}

func (s *session) listenOff(args [][]byte) bool {
	w := &words{rest: args[1:]}
	p := w.partition()
	if l := s.listener(w); l != nil {
		s.hub.do(func() {
			if e := l.ears[p]; e != nil {
				s.hub.remove(e)
			}
		})
		s.out.OK()
	}
	return true
}

// forget is for the session of a listener that has gone.
func (h *hub) forget(l *listener) {
	h.do(func() {
		for _, t := range slices.SortedFunc(maps.Keys(l.topics), pubsub.Topic.Compare) {
			h.setTopic(l, t, 0)
		}
		for _, p := range slices.Sorted(maps.Keys(l.ears)) {
			h.remove(l.ears[p])
		}
	})
}

// match appends the topics of a message. It tries the patterns without the lock, which the workers need.
func (h *hub) match(found []*pubsub.Entry[*listener], m *record.Message) []*pubsub.Entry[*listener] {
	h.mu.Lock()
	candidates := h.index.Candidates(m)
	h.mu.Unlock()
	return candidates.Match(found, m)
}

func (h *hub) refusal(m *record.Message) string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.index.Refusal(m)
}

// returnTime is how long the listeners of a partition are given to come to its new active.
const returnTime = 50 * time.Millisecond

// awaitsListeners holds a command that counts subscribers while they may still be on their way from the last active.
// It reports whether it does.
func (tr *track) awaitsListeners(spec *command.Spec) bool {
	if !spec.Publishes() && (spec.Scope != command.Local || spec.Group() != "pubsub") {
		return false
	}
	t, p, now := tr.tenures.Load(), tr.copy.ID(), tr.request.Now
	until := t.began[p].Add(returnTime)
	if t.Entries[p].Active != tr.Map().Entries[p].Active { // the copy takes its role a moment before the tenures are told
		until = now.Add(time.Millisecond)
	} else if t.began[p] == 0 {
		return false
	}
	return now < until && tr.park(until, partition.Deadline)
}

// audienceOf counts the subscribers of a message's channel and of the patterns that match it.
func (h *hub) audienceOf(m *record.Message) (subscribers int) {
	var room [4]*pubsub.Entry[*listener]
	entries := h.match(room[:0], m)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, e := range entries {
		subscribers += e.Subscribers
	}
	return subscribers
}

// Subscribers implements command.Channels.
func (x *executor) Subscribers(cl *command.Client, sharded bool, channel []byte) int {
	t := pubsub.Topic{Kind: pubsub.KindOf(sharded), Name: string(channel)}
	x.hub.mu.Lock()
	defer x.hub.mu.Unlock()
	if e := x.hub.index.Find(t); e != nil && t.Refusal(cl.Limits) == "" {
		return e.Subscribers
	}
	return 0
}

// Subscribed implements command.Channels.
func (x *executor) Subscribed(cl *command.Client, sharded bool) []string {
	kind := pubsub.KindOf(sharded)
	x.hub.mu.Lock()
	names := x.hub.index.Names(kind)
	x.hub.mu.Unlock()
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return pubsub.Topic{Kind: kind, Name: name}.Refusal(cl.Limits) != "" })
}

// Topics implements command.Channels.
func (x *executor) Topics() (channels, patterns int) {
	x.hub.mu.Lock()
	defer x.hub.mu.Unlock()
	return x.hub.index.Len(pubsub.Channel) + x.hub.index.Len(pubsub.Shard), x.hub.index.Len(pubsub.Pattern)
}
