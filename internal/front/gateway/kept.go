package gateway

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/platform/host"
)

// How a shard subscription passes from one connection to another.
//
// Some clients subscribe only at a channel's active, and again wherever it moves (session/shards.go). The old node's
// courier stops such a subscription at its place in the log, and keeps it. A feed gives the subscriptions that it keeps
// to its partition's active, whose courier winds its own feed back to their places and collects their messages. When
// the client subscribes there, it is given what was collected.
//
// Nothing but its address, user and names shows that the new connection is the same client's.

// keepTime is how long a subscription waits for its client.
const keepTime = 10 * time.Second

// Kept is a shard subscription that has no connection.
type Kept struct {
	ID      uint64
	Owner   uint64 // see Change
	Channel string
	Proto   int
	Left    time.Duration // of its keepTime
	// From is the place of the first message that its client has not had, on Branch.
	From   pubsub.Place
	Branch uint64
}

func (k *Kept) topic() pubsub.Topic { return pubsub.Topic{Kind: pubsub.Shard, Name: k.Channel} }

// keeping is a Kept at a courier. Its holder collects the messages.
type keeping struct {
	Kept
	holder Subscriber
	until  host.Instant
}

// Post implements loop.Waker, for a mailbox that nobody reads yet.
func (*keeping) Post() {}

// Keep takes a subscription that another node has ended. It comes before any change that is asked for later.
func (c *Courier) Keep(k Kept) {
	c.do(func(a *account) {
		if a != nil {
			a.listening().keep(k)
		}
	})
}

func (l *listener) keep(what Kept) {
	if l.keptIDs[what.ID] != nil { // its sender did not learn that it had arrived
		return
	}
	a, t := l.account, what.topic()
	k := &keeping{Kept: what, until: a.now.Add(what.Left)}
	k.holder = Subscriber{Mailbox: a.office.NewMailbox(k), account: a, proto: k.Proto, keeps: k, from: map[pubsub.Topic]pubsub.Place{t: k.From}}
	if !k.holder.add(t) {
		return
	}
	k.holder.topics[t].SetCount(1)
	f := &l.sources(t)[0]
	l.kept, l.keptIDs[k.ID], f.kept = append(l.kept, k), k, append(f.kept, k)
	if f.passed.Before(f.place) {
		f.passed = f.place
	}
	if f.place.Record == 0 {
		f.place, f.branch = k.From, k.Branch
	} else if k.From.Before(f.place) {
		f.place = k.From
	}
	f.tag, f.open = 0, false // the node may have passed over this topic's messages already
}

// release ends the collecting.
func (k *keeping) release() {
	k.holder.close()
	k.holder.Mailbox.Close()
}

func (k *keeping) released() bool { return k.holder.closed }

// expireKept drops the subscriptions whose clients have not come.
func (l *listener) expireKept() {
	for ; len(l.kept) > 0 && l.kept[0].until <= l.account.now; l.kept[0], l.kept = nil, l.kept[1:] {
		k := l.kept[0]
		if k.release(); l.keptIDs[k.ID] == k {
			delete(l.keptIDs, k.ID)
		}
		for f := &l.sources(k.topic())[0]; len(f.kept) > 0 && f.kept[0].released(); {
			f.kept[0], f.kept = nil, f.kept[1:]
		}
	}
	if len(l.kept) > 0 {
		l.task.RunBy(l.kept[0].until)
	}
}

// isOtherNode reports whether a courier's link leads to another node than its own. It accepts nil.
func (a *account) isOtherNode(l *link) bool { return l != nil && l.addr != a.cfg.Nodes[0] }

// offerKept sends a feed's subscriptions to its node, unless that is this one. Call it before a LISTEN.FROM with a new tag.
func (l *listener) offerKept(f *feed) {
	if len(f.kept) == 0 || !l.account.isOtherNode(f.link) {
		return
	}
	f.kept = slices.DeleteFunc(f.kept, (*keeping).released)
	for _, k := range f.kept {
		words, left := []string{"LISTEN.KEEP", k.Channel}, max(k.until.Sub(l.account.now), 0)
		for _, n := range [...]uint64{k.Owner, k.ID, uint64(k.Proto), uint64(left.Milliseconds()), k.Branch, uint64(k.From.Record), k.From.Event} {
			words = append(words, strconv.FormatUint(n, 10))
		}
		f.link.command(words...)
	}
}

// dropOffered is for a feed whose node has answered under its tag, and so has all that was offered.
func (l *listener) dropOffered(f *feed) {
	if !l.account.isOtherNode(f.link) {
		return
	}
	for _, k := range f.kept {
		if !k.released() {
			k.release()
			delete(l.keptIDs, k.ID) // it may come back with its partition
		}
	}
	f.kept = nil
}

// giveUpRewind is for a feed that cannot be read from its place. It reports whether only resumed subscriptions needed that.
func (l *listener) giveUpRewind(f *feed) bool {
	if !f.place.Before(f.passed) {
		return false
	}
	f.place = f.passed
	for _, t := range inOrder(f.topics) {
		for _, m := range l.index.Find(t).Members {
			if from, resumed := m.Holder.from[t]; resumed && from.Before(f.passed) {
				m.Holder.Mailbox.Break()
			}
		}
	}
	return true
}

// owes reports whether a subscriber has yet to hear the message at a place, which it must then be given.
func (s *Subscriber) owes(t pubsub.Topic, place pubsub.Place, f *feed) bool {
	from, resumed := s.from[t]
	if !resumed {
		return !place.Before(f.passed)
	}
	if place.Before(from) {
		return false
	}
	s.from[t] = place.After()
	return true
}

// suspend stops a subscription's messages, and has it kept from there.
func (s *Subscriber) suspend(t pubsub.Topic, owner uint64) {
	l := s.account.listener
	f := &l.sources(t)[0]
	from, resumed := s.from[t]
	if !resumed {
		from = f.passed
	}
	if from.Before(f.place) {
		from = f.place
	}
	s.topics[t].SetCount(0)
	s.counts[t.Kind]--
	delete(s.from, t)
	if s.suspended == nil {
		s.suspended = map[pubsub.Topic]bool{}
	}
	if s.suspended[t] = true; from.Record != 0 { // or else it is lost, and the subscriber is being closed
		// A number in a request has 63 bits.
		l.keep(Kept{ID: s.account.host.Random() >> 1, Owner: owner, Channel: t.Name, Proto: s.proto, Left: keepTime, From: from, Branch: f.branch})
	}
}

// redirect returns MOVED if a home has left while the change waited, since what was kept for its owner has gone with it.
func (c *change) redirect() (failure string) {
	s := c.subscriber
	for _, t := range c.topics {
		if to := s.account.listener.sources(t)[0].link; s.topics[t].Count() == 0 && s.account.isOtherNode(to) {
			return fmt.Sprintf("MOVED %d %s", resp.Slot([]byte(t.Name)), command.Endpoint(to.addr))
		}
	}
	return ""
}

// resume gives a subscription that has just been confirmed the messages of one that was kept for its owner, if there is any.
func (s *Subscriber) resume(t pubsub.Topic, owner uint64) {
	l := s.account.listener
	if len(l.sources(t)[0].kept) == 0 {
		return
	}
	var k *keeping // the latest, since an earlier one's client may have gone
	for _, m := range l.index.Find(t).Members {
		if next := m.Holder.keeps; next != nil && next.Owner == owner && next.Proto == s.proto && s.account.now < next.until {
			if k == nil || k.From.Before(next.From) {
				k = next
			}
		}
	}
	if k == nil {
		return
	}
	if s.from == nil {
		s.from = map[pubsub.Topic]pubsub.Place{}
	}
	maps.Copy(s.from, k.holder.from)
	k.holder.Mailbox.Forward(s.Mailbox)
	k.release()
}
