package topics

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"example.com/baton/internal/format"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/gateway/base"
	"example.com/baton/internal/front/gateway/errtext"
	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

const (
	// maxNames keeps one command from holding up a worker for most of a timeout.
	maxNames = 200_000
	errNames = "ERR one command subscribes to at most 200,000 names"
	// So many topics, or bytes of their names, are dropped in one turn of the loop. Each name is copied to several links.
	turnTopics, turnBytes = 4096, 1 << 20
	// drainPause is how often a listener looks whether its links have room for more of that.
	drainPause = 2 * time.Millisecond
	// startTime is how soon after its first subscription a connection may still be renewing those of a lost one.
	startTime = time.Second
)

// Subscriber is one connection's subscriptions. The connection takes from the Mailbox, and the rest is the account's thread's.
type Subscriber struct {
	Mailbox *pubsub.Mailbox

	Nodes  *link.Nodes
	Topics map[pubsub.Topic]*member
	counts [len(pubsub.Kinds)]int // of the confirmed
	Limits *auth.Limits
	Proto  int
	closed bool
	// early has the messages of topics that are joining. They and all that follow them wait for the answer to its change.
	early []*pubsub.Push
	// since is when it last went from no subscriptions to some.
	since host.Instant
	// departure has its move, once it has gone to a successor.
	departure []subscriberMove
}

// subscription is a subscriber's place in the index. A member's count is 1 if the nodes are to count it.
type subscription struct {
	*Subscriber
	stage stage
	watch *Watch // in place of those, or nil
}

type member = pubsub.Member[subscription]

// stage is how far a subscription is. It is counted only while it hears, so whoever PUBLISH counts gets the message.
type stage uint8

const (
	arriving  stage = iota // neither: its feeds may still bring messages that were acknowledged before it began
	joining                // both, but its messages wait for the answer to its SUBSCRIBE
	confirmed              // both
	leaving                // it only hears
	dropped                // it has ended, and is about to leave the index
)

func (s stage) hears() bool { return s != arriving && s != dropped }

// enter takes a subscription to a stage at which it hears, and tells the nodes its topic's count.
func (l *listener) enter(m *member, next stage, moves ...subscriberMove) {
	m.Holder.stage = next
	if next == leaving {
		m.SetCount(0)
	} else {
		m.SetCount(1)
	}
	l.recount(m.Topic, moves...)
}

// Change is a SUBSCRIBE, an UNSUBSCRIBE or one of their kin.
type Change struct {
	name   string
	kind   pubsub.Kind
	Ends   bool
	topics []pubsub.Topic
	User   string
	limits *auth.Limits
	proto  int
}

// ChangeOf reads such a command, and tells the audit log if it is bound to be refused.
func ChangeOf(spec *command.Spec, args [][]byte, call *command.Call) Change {
	cl := call.Client
	c := Change{name: spec.Name, Ends: strings.HasSuffix(spec.Name, "unsubscribe"), User: cl.Labels().User, limits: cl.Limits, proto: cl.Labels().Proto}
	switch spec.Name {
	case "psubscribe", "punsubscribe":
		c.kind = pubsub.Pattern
	case "ssubscribe", "sunsubscribe":
		c.kind = pubsub.Shard
	}
	for _, name := range args[1:] {
		c.topics = append(c.topics, pubsub.Topic{Kind: c.kind, Name: string(name)})
	}
	if cl.Limits != nil && !c.Ends {
		if at := slices.IndexFunc(c.topics, func(t pubsub.Topic) bool { return t.Refusal(cl.Limits) == command.ErrTextNoChannel }); at >= 0 {
			call.NoteRefusal(spec, args[at:], command.ErrTextNoChannel, command.AtTop)
		}
	}
	return c
}

// Subscribes reports whether a command is a SUBSCRIBE or one of its kin.
func Subscribes(spec *command.Spec) bool {
	return pubsub.ChangesSubscriptions(spec) && !strings.HasSuffix(spec.Name, "unsubscribe")
}

// change is one that is waiting for its topics' sources to push all that they have saved.
//
// A SUBSCRIBE waits for that twice. After the first time nothing that was acknowledged before it can come, so it begins
// to hear and the nodes are told to count it. After the second they do, and it is answered. An UNSUBSCRIBE waits once,
// after it has told them to stop counting.
type change struct {
	Change
	subscriber *Subscriber
	serial     uint64
	left       int // feeds
	due        host.Instant
	joins      bool // a SUBSCRIBE is in its second wait
	ended      bool
	// mayRenew says that it may be a library's renewal of a lost connection's subscriptions. go-redis and ioredis never repeat
	// one that gets an error, and would be deaf for good. So if its time runs out, its connection is closed instead.
	mayRenew bool
}

// Start begins a change, which fails at a time. There must be a map, and no other change of this subscriber's.
func (s *Subscriber) Start(what Change, due host.Instant) {
	l := listening(s.Nodes)
	l.serial++
	c := &change{Change: what, subscriber: s, serial: l.serial, due: due}
	c.mayRenew = !c.Ends && (len(s.Topics) == 0 || s.Nodes.Now < s.since.Add(startTime))
	switch s.Limits, s.Proto = c.limits, c.proto; {
	case !c.Ends && len(c.topics) > maxNames:
		c.topics = nil
		c.end(errNames)
		return
	case len(c.topics) == 0:
		c.topics = slices.DeleteFunc(inOrder(s.Topics), func(t pubsub.Topic) bool { return t.Kind != c.kind })
	}
	for _, t := range c.topics {
		if why := cmp.Or(t.Refusal(c.limits), l.withheld(t)); why != "" && !c.Ends {
			c.end(why)
			return
		}
	}
	few := fitOneTurn(c.topics)
	for _, t := range c.topics {
		if !c.Ends && !s.add(t) {
			c.end(pubsub.ErrTextQuota)
			return
		}
		m := s.Topics[t]
		if m == nil || !c.Ends && m.Holder.stage != arriving {
			continue
		}
		if c.Ends && few && s.Nodes.Level >= format.Level5 {
			l.enter(m, leaving)
		}
		c.await(l.sources(t))
	}
	if c.left == 0 {
		c.end("")
		return
	}
	if c.mayRenew && s.Nodes.InNode { // whose timeout is longer than a gateway's
		c.due, l.renewals = s.Nodes.Now.Add(base.DefaultTimeout), append(l.renewals, c)
	} else {
		after := sort.Search(len(l.changes), func(i int) bool { return l.changes[i].due > due })
		l.changes = slices.Insert(l.changes, after, c)
	}
	l.task.Post()
}

// endOverdue fails the changes whose time has run out, which come first, and returns the others.
func (l *listener) endOverdue(changes []*change) []*change {
	for len(changes) > 0 && (changes[0].ended || changes[0].due <= l.nodes.Now) {
		changes[0].end(errtext.Unavailable)
		changes[0], changes = nil, changes[1:]
	}
	if len(changes) > 0 {
		l.task.RunBy(changes[0].due)
	}
	return changes
}

func (c *change) await(feeds []feed) {
	for i := range feeds {
		f := &feeds[i]
		if f.answer(0); len(f.waiting) == 0 || f.waiting[len(f.waiting)-1] != c {
			f.waiting, f.owed, c.left = append(f.waiting, c), true, c.left+1
		}
	}
}

// proceed is called when the last of its feeds has answered.
func (c *change) proceed() {
	s, l := c.subscriber, listening(c.subscriber.Nodes)
	if c.Ends || c.joins || c.ended || s.closed {
		c.end("")
		return
	}
	l.serial++
	c.serial, c.joins = l.serial, true
	for _, t := range c.topics {
		if m := s.Topics[t]; m.Holder.stage == arriving {
			l.enter(m, joining)
			c.await(l.sources(t))
		}
	}
}

// add makes a subscription that is arriving, unless there is one.
func (s *Subscriber) add(t pubsub.Topic) (fits bool) {
	l := listening(s.Nodes)
	if s.Topics[t] != nil {
		return true
	}
	if !l.quota.ChargeMember(1) {
		return false
	}
	if l.index.Find(t) == nil && !l.quota.Charge(t, 1) {
		l.quota.ChargeMember(-1)
		return false
	}
	if s.Topics == nil {
		s.Topics = map[pubsub.Topic]*member{}
	}
	m := l.index.Add(t, subscription{Subscriber: s, stage: arriving})
	s.Topics[m.Topic] = m // under the index's copy of the name, so that there is only one
	l.list(m.Topic)
	return true
}

func fitOneTurn(topics []pubsub.Topic) bool {
	bytes := 0
	for _, t := range topics {
		bytes += len(t.Name)
	}
	return len(topics) <= turnTopics && bytes <= turnBytes
}

func linksAreOverfull(a *link.Nodes) bool { return slices.ContainsFunc(a.Links, (*link.Link).Overfull) }

// drop ends a subscription. Unless it is among few, the nodes are told in a later turn.
func (s *Subscriber) drop(t pubsub.Topic, few bool) {
	l, m := listening(s.Nodes), s.Topics[t]
	if m == nil {
		return
	}
	if m.Holder.stage >= confirmed {
		s.counts[t.Kind]--
	}
	delete(s.Topics, t)
	if few {
		l.remove(m)
		return
	}
	m.Holder.stage = dropped
	if l.dropped = append(l.dropped, m); len(l.dropped) == 1 {
		l.task.Post()
	}
}

func (l *listener) remove(m *member) {
	l.quota.ChargeMember(-1)
	if l.index.Remove(m); len(m.Members) == 0 {
		l.quota.Charge(m.Topic, -1)
	}
	l.recount(m.Topic, m.Holder.departure...)
	l.list(m.Topic)
}

// removeDropped does one turn's share. Each removal posts the task for the next.
func (l *listener) removeDropped() {
	if len(l.dropped) > 0 && linksAreOverfull(l.nodes) {
		l.task.RunBy(l.nodes.Now.Add(drainPause))
		return
	}
	n := 0
	for bytes := 0; n < min(len(l.dropped), turnTopics) && bytes < turnBytes; n++ {
		bytes += len(l.dropped[n].Name)
		l.remove(l.dropped[n])
	}
	clear(l.dropped[:n])
	if l.dropped = l.dropped[n:]; len(l.dropped) == 0 {
		l.dropped = nil
	}
}

// end answers a change, unless it has been. If it is a subscription and has failed, it is taken back.
func (c *change) end(failure string) {
	s := c.subscriber
	if c.ended = c.ended || s.closed; c.ended {
		return
	}
	c.ended = true
	w, few := resp.Writer{Proto: c.proto}, fitOneTurn(c.topics)
	for _, t := range c.topics {
		switch m := s.Topics[t]; {
		case c.Ends, failure != "" && m != nil && m.Holder.stage < confirmed:
			s.drop(t, few)
		case failure == "" && m.Holder.stage == joining:
			m.Holder.stage = confirmed
			if s.counts == [len(s.counts)]int{} {
				s.since = s.Nodes.Now
			}
			s.counts[t.Kind]++
		}
		c.confirm(&w, &t.Name)
	}
	if len(c.topics) == 0 {
		c.confirm(&w, nil)
	}
	if failure != "" {
		s.Mailbox.Unpark(s.early)
	}
	s.early = nil
	hangsUp := failure == errtext.Unavailable && c.mayRenew
	if failure != "" && !c.Ends {
		if w.Buf = nil; !hangsUp {
			w.Error(failure)
		}
	}
	s.Mailbox.Put(&pubsub.Push{Bytes: w.Buf, Answers: true, Subscribed: len(s.Topics) > 0, HangsUp: hangsUp})
}

func (c *change) confirm(w *resp.Writer, name *string) {
	w.Push(3)
	if w.BulkString(c.name); name != nil {
		w.BulkString(*name)
	} else {
		w.Null()
	}
	if counts := &c.subscriber.counts; c.kind == pubsub.Shard {
		w.Int(int64(counts[pubsub.Shard]))
	} else {
		w.Int(int64(counts[pubsub.Channel] + counts[pubsub.Pattern]))
	}
}

// Close ends all its subscriptions, with no answer.
func (s *Subscriber) Close() {
	s.closed = true
	topics := inOrder(s.Topics)
	few := len(topics) > 0 && fitOneTurn(topics) && !linksAreOverfull(s.Nodes) // as when many leave at once
	for _, t := range topics {
		s.drop(t, few)
	}
}

func messagePush(t pubsub.Topic, m *record.Message, proto int) *pubsub.Push {
	w := resp.Writer{Buf: make([]byte, 0, 64+len(t.Name)+len(m.Channel)+len(m.Payload)), Proto: proto}
	if t.Kind == pubsub.Pattern {
		w.Push(4)
		w.BulkString("pmessage")
		w.BulkString(t.Name)
	} else {
		w.Push(3)
		w.BulkString(t.Kind.Prefix() + "message")
	}
	w.Bulk(m.Channel)
	w.Bulk(m.Payload)
	return &pubsub.Push{Bytes: w.Buf}
}
