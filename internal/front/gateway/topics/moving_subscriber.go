package topics

import (
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/storage/record"
)

// A subscriber moves when it has been sent all that its feeds have heard, so their places are its own. The successor's
// feeds are shared, and may be anywhere. Each goes back to the newcomer's place if that is earlier, and every
// subscriber passes over what it has had.
//
// Going back takes a new tag, and so gives up the answer that the feed awaits. A crowd arrives faster than a node answers.
// So newcomers wait for that answer, and the feed then goes back once for all of them. Meanwhile they hear nothing, and it
// sends no other ask, whose answer might confirm a change of theirs ahead of the messages that they are owed.

// rewinding is what lets a feed go back.
type rewinding struct {
	newcomers  map[*Subscriber]pubsub.Place      // where the next message of each may be
	reached    pubsub.Place                      // and that of any other subscriber
	arrived    map[*Subscriber]moving.MovedPlace // those for which it has yet to go back
	earliest   moving.MovedPlace                 // of those
	rewound    bool                              // it has gone back, and has yet to ask
	unanswered uint64                            // the last ask under its tag, or 0 once that is answered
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
		f := &l.feeds[p]
		if moved, waits := f.arrived[s]; waits {
			places = append(places, moved)
		} else if sources[f] {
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

func placeOf(m moving.MovedPlace) pubsub.Place {
	return pubsub.Place{Record: record.Index(m.Record), Event: m.Event}
}

// wants reports whether a message at some place of a feed is for the subscriber to hear now.
func (s *Subscriber) wants(f *feed, at pubsub.Place) bool {
	_, waits := f.arrived[s]
	return !waits && !at.Before(s.nextPlace(f))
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
		f := &l.feeds[moved.Partition]
		if f.arrived == nil {
			f.arrived, f.earliest = map[*Subscriber]moving.MovedPlace{}, moved
		}
		if f.arrived[s] = moved; placeOf(moved).Before(placeOf(f.earliest)) {
			f.earliest = moved
		}
	}
	return true
}

// rewind goes back for those that have arrived, unless an answer is awaited. A refresh, which shows that a link is alive, does not wait.
func (f *feed) rewind(refresh bool) {
	if f.arrived == nil || f.tag != 0 && f.unanswered != 0 && !refresh {
		return
	}
	if f.newcomers == nil {
		f.newcomers = map[*Subscriber]pubsub.Place{}
	}
	for s, moved := range f.arrived {
		f.newcomers[s] = placeOf(moved)
	}
	f.arrived, f.reached, f.rewound = nil, later(f.reached, f.place), true
	if place := placeOf(f.earliest); f.place.Record == 0 || place.Before(f.place) {
		f.branch, f.place, f.pass = f.earliest.Branch, place, f.earliest.Pass
	}
	f.tag, f.open = 0, false // its node may be past that place, and did not know of the new topics then
}
