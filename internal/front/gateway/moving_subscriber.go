package gateway

import (
	"time"

	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// A subscriber moves when it has been sent all that its feeds have heard, so their places are its own. The successor's
// feeds are shared, and may be anywhere. Each goes back to the newcomer's place if that is earlier, and every
// subscriber passes over what it has had.

// MovedTopic is a subscription.
type MovedTopic struct {
	Kind uint8
	Name string
}

// MovedPlace is where in a partition's log a subscriber's next message may be.
type MovedPlace struct {
	Partition             int
	Branch, Record, Event uint64
	Pass                  pubsub.Pass `cbor:",omitzero"`
}

// rewinding is what lets a feed go back.
type rewinding struct {
	newcomers map[*Subscriber]pubsub.Place // where the next message of each may be
	reached   pubsub.Place                 // and that of any other subscriber
}

func (s *Subscriber) moved() (topics []MovedTopic, places []MovedPlace) {
	l, sources := s.account.listener, map[*feed]bool{}
	for _, t := range inOrder(s.topics) {
		topics = append(topics, MovedTopic{uint8(t.Kind), t.Name})
		feeds := l.sources(t)
		for i := range feeds {
			sources[&feeds[i]] = true
		}
	}
	for p := range l.feeds {
		if f := &l.feeds[p]; sources[f] {
			place := later(f.place, s.nextPlace(f))
			places = append(places, MovedPlace{p, f.branch, uint64(place.Record), place.Event, f.pass})
		}
	}
	return topics, places
}

func later(a, b pubsub.Place) pubsub.Place {
	if a.Before(b) {
		return b
	}
	return a
}

// nextPlace returns a place before which the subscriber wants nothing of a feed.
func (s *Subscriber) nextPlace(f *feed) pubsub.Place {
	if place, own := f.newcomers[s]; own {
		return place
	}
	return f.reached
}

// resubscribe gives a client that has moved its subscriptions again, once there is a map. It starts no command before.
func (c *client) resubscribe(m *Moved, due host.Instant) {
	const pollTime = 5 * time.Millisecond
	w := c.worker
	spec, _ := c.state.Lookup([][]byte{[]byte("subscribe"), nil})
	switch c.busy = false; {
	case c.Closing():
	case c.state.Rights&spec.Rights != spec.Rights || c.account == nil || w.now >= due:
		c.expel()
	case c.account.queues == nil:
		c.busy = true
		w.NewTask(func() { c.resubscribe(m, due) }).RunBy(w.now.Add(pollTime))
	default:
		c.subscriber = &Subscriber{Mailbox: w.office.NewMailbox(c.task), account: c.account, limits: c.state.Limits, proto: m.Client.Proto}
		c.state.SetSubscribed(true)
		if allowed := c.subscriber.resume(m); !allowed {
			c.expel()
		}
		c.task.Post()
	}
}

func (s *Subscriber) resume(m *Moved) (allowed bool) {
	l := s.account.listening()
	for _, moved := range m.Topics {
		t := pubsub.Topic{Kind: pubsub.Kind(moved.Kind), Name: moved.Name}
		if t.Refusal(s.limits) != "" {
			return false
		}
		if fits := s.add(t); !fits {
			return false
		}
		l.enter(s.topics[t], confirmed, l.arrive(t, m.Ticket)...)
		s.counts[t.Kind]++
	}
	for _, moved := range m.Places {
		f, place := &l.feeds[moved.Partition], pubsub.Place{Record: record.Index(moved.Record), Event: moved.Event}
		if f.newcomers == nil {
			f.newcomers = map[*Subscriber]pubsub.Place{}
		}
		f.newcomers[s], f.reached = place, later(f.reached, f.place)
		if f.place.Record == 0 || place.Before(f.place) {
			f.branch, f.place, f.pass = moved.Branch, place, moved.Pass
		}
		f.tag, f.open = 0, false // its node may be past that place, and did not know of the new topics then
	}
	return true
}
