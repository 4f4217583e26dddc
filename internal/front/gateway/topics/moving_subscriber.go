package topics

import (
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/storage/record"
)

// A subscriber moves when it has been sent all that its feeds have heard, so their places are its own. The successor's
// feeds are shared, and may be anywhere. Each goes back to the newcomer's place if that is earlier, and every
// subscriber passes over what it has had.

// rewinding is what lets a feed go back.
type rewinding struct {
	newcomers map[*Subscriber]pubsub.Place // where the next message of each may be
	reached   pubsub.Place                 // and that of any other subscriber
}

// Moved returns what a successor needs to go on with no gap.
func (s *Subscriber) Moved() (topics []moving.MovedTopic, places []moving.MovedPlace) {
	l, sources := listening(s.Nodes), map[*feed]bool{}
	for _, t := range inOrder(s.Topics) {
		topics = append(topics, moving.MovedTopic{Kind: uint8(t.Kind), Name: t.Name})
		feeds := l.sources(t)
		for i := range feeds {
			sources[&feeds[i]] = true
		}
	}
	for p := range l.feeds {
		if f := &l.feeds[p]; sources[f] {
			place := later(f.place, s.nextPlace(f))
			places = append(places, moving.MovedPlace{Partition: p, Branch: f.branch, Record: uint64(place.Record), Event: place.Event, Pass: f.pass})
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

// Resume takes those up, and reports false if the user may no longer have them.
func (s *Subscriber) Resume(m *moving.Moved) (allowed bool) {
	l := listening(s.Nodes)
	for _, moved := range m.Topics {
		t := pubsub.Topic{Kind: pubsub.Kind(moved.Kind), Name: moved.Name}
		if t.Refusal(s.Limits) != "" {
			return false
		}
		if fits := s.add(t); !fits {
			return false
		}
		l.enter(s.Topics[t], confirmed, l.arrive(t, m.Ticket)...)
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
