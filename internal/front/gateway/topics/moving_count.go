package topics

import (
	"slices"
	"strconv"
	"time"

	"example.com/baton/internal/front/gateway/link"
	"example.com/baton/internal/front/gateway/moving"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
)

// A subscriber that moves has a ticket, which both gateways show when they tell a node their new counts. So PUBLISH
// counts it once throughout (hub/moves.go).

// departureTime is how long a gateway that has handed over stays for a node that does not answer.
const departureTime = 500 * time.Millisecond

// subscriberMove is either end of one.
type subscriberMove struct {
	moving.Ticket
	word string // LEFT or CAME
	at   host.Instant
}

// moves is a listener's part in that.
type moves struct {
	// arrivals are kept for the nodes that have yet to be briefed.
	arrivals  map[pubsub.Topic][]subscriberMove
	arrivedAt host.Instant // the last

	departing  bool // some node may not have heard of the last departure
	asked      bool // the nodes have been asked whether they have
	departedAt host.Instant
}

// Depart comes just before the subscriber is closed.
func (s *Subscriber) Depart() *moving.Ticket {
	l := listening(s.Nodes)
	if !l.departing {
		l.nodes.Departing.Add(1)
	}
	l.serial++
	l.departing, l.asked, l.departedAt = true, false, l.nodes.Now
	ticket := moving.Ticket{Listener: l.name, Serial: l.serial}
	s.departure = []subscriberMove{{ticket, "LEFT", l.departedAt}}
	return &ticket
}

// mindDepartures keeps the gateway from ending, since a node may drop what it has not read from a link that is reset.
func (l *listener) mindDepartures() {
	if !l.departing || len(l.dropped) > 0 {
		return
	}
	a, unanswered := l.nodes, false
	for _, to := range a.Links {
		if to.ToldName && !l.asked {
			to.EndBrief()
		}
		unanswered = unanswered || to.ToldName && to.Briefed != to.Briefs
	}
	l.asked = true
	if until := l.departedAt.Add(departureTime); unanswered && a.Now < until {
		l.task.RunBy(until)
		return
	}
	l.departing = false
	a.Departing.Add(-1)
}

// arrive returns the move of one subscription, or nothing for a nil ticket.
func (l *listener) arrive(t pubsub.Topic, ticket *moving.Ticket) []subscriberMove {
	if ticket == nil {
		return nil
	}
	if l.arrivals == nil {
		l.arrivals = map[pubsub.Topic][]subscriberMove{}
	}
	m := subscriberMove{*ticket, "CAME", l.nodes.Now}
	l.arrivals[t], l.arrivedAt = append(l.arrivals[t], m), m.at
	return []subscriberMove{m}
}

func (l *listener) recentArrivals(t pubsub.Topic) []subscriberMove {
	old := func(m subscriberMove) bool { return l.nodes.Now.Sub(m.at) >= pubsub.ArrivalTime }
	return slices.DeleteFunc(slices.Clone(l.arrivals[t]), old)
}

func (l *listener) forgetArrivals() {
	if l.nodes.Now.Sub(l.arrivedAt) >= pubsub.ArrivalTime {
		l.arrivals = nil
	}
}

// withMoves adds to the words of a LISTEN.TO.
func withMoves(to *link.Link, words []string, moves []subscriberMove) []string {
	for _, m := range moves {
		words = append(words, m.word, nameOn(to, m.Listener), strconv.FormatUint(m.Serial, 10))
	}
	return words
}
