package check

import (
	"slices"
	"strings"
	"time"
)

// Each message's payload is the mark of the call that published it. A call that is a transaction also adds the mark
// to a set of receipts, and makes a key that soon expires, whose name ends with the mark. So the receipts say which
// transactions were saved, and with that which messages may be heard and which expiries must be.

// ExpiryChannel is where those keys' expiries are heard.
const ExpiryChannel = "__keyevent@0__:expired"

// nodePatience is how long a node waits for a partition, as a gateway does for its timeout.
const nodePatience = int64(4 * time.Second)

// messages is what the record says of publish and subscribe.
type messages struct {
	published     []*publication
	byMark        map[string]*publication
	subscriptions []*call
	receipts      map[string]bool // nil unless they were read
	receiptsAt    int64
}

type publication struct {
	*call
	channel string
	serial  int  // in the record, and so on its connection
	writes  bool // it has a receipt if it is saved
}

// precedes reports whether p was certainly published before q, if at all.
func (p *publication) precedes(q *publication) bool {
	return p.channel == q.channel && (p.Fate == answered && p.got < q.sent || p.conn == q.conn && p.serial < q.serial)
}

// publishedBy returns a time by which p was certainly published, if there is one.
func (m *messages) publishedBy(p *publication) (by int64, certain bool) {
	if p.Fate == answered {
		return p.got, true
	}
	return m.receiptsAt, m.receipts[p.Mark]
}

func (k *checker) loadMessages(c *call) {
	m := &k.messages
	switch c.Kind {
	case KindSubscription:
		m.subscriptions = append(m.subscriptions, c)
	case KindReceipts:
		m.receipts, m.receiptsAt = map[string]bool{}, c.got
		for _, mark := range as[[]any](new(parser), c.Reply) {
			m.receipts[as[string](new(parser), mark)] = true
		}
	default:
		switch code := Code(c.Reply); {
		case c.Answered():
		case c.Broken == "" && (slices.Contains(refusals, code) || slices.Contains(gatewayRefusals, code)):
			c.Fate = refused
		case c.Broken == "" && code != "UNKNOWN":
			k.violate(RuleReply, "a message got an error that is neither a refusal nor UNKNOWN").by(c)
			fallthrough
		default:
			c.Fate = doubtful
		}
		if m.byMark == nil {
			m.byMark = map[string]*publication{}
		}
		p := &publication{call: c, channel: c.Note, serial: len(m.published), writes: len(c.Commands) > 1 || c.args()[0] == "EVAL"}
		m.published, m.byMark[c.Mark] = append(m.published, p), p
	}
}

func (k *checker) checkMessages() {
	for c := range k.shelves.all(shelf{topic: ofMessages}) {
		k.loadMessages(c)
	}
	defer func() { k.messages = messages{} }()
	// before has the pairs of messages that some subscriber heard one straight after the other.
	before := map[[2]*publication]*call{}
	for _, s := range k.messages.subscriptions {
		heard, places := k.heardBy(s)
		k.report.Subscriptions++
		k.report.Heard += len(heard)
		k.checkDropped(s)
		if s.args()[1] == ExpiryChannel {
			k.checkExpiries(s, places)
			continue
		}
		last := map[string]*publication{}
		for _, q := range heard {
			if p := last[q.channel]; p != nil {
				before[[2]*publication{p, q}] = s
			}
			last[q.channel] = q
		}
		k.checkHeard(s, heard, places)
	}
	for _, s := range k.messages.subscriptions {
		if s.args()[1] != ExpiryChannel {
			k.checkAgreement(s, before)
		}
	}
}

// heardBy returns a subscription's messages in order, and the place of each.
func (k *checker) heardBy(s *call) (heard []*publication, places map[*publication]int) {
	m, ofExpiries := &k.messages, s.args()[1] == ExpiryChannel
	places = map[*publication]int{}
	for _, item := range as[[]any](new(parser), s.Reply) {
		var parse parser
		pair := parse.tuple(item, 2)
		channel, payload := as[string](&parse, pair[0]), as[string](&parse, pair[1])
		p := m.byMark[payload[max(0, strings.LastIndex(payload, "<")):]]
		_, again := places[p]
		switch {
		case p == nil || !ofExpiries && (channel != p.channel || !covers(s, channel)):
			k.violate(RuleMessageSaved, "%q was heard on %q, where nobody published it", payload, channel).by(s)
		case again && (!ofExpiries || !k.metLoss(span{s.sent, s.Ended})):
			k.violate(RuleMessageOnce, "%s was heard twice", p.Mark).by(p.call, s)
		case p.Fate == refused || p.writes && m.receipts != nil && !m.receipts[p.Mark] && k.afterLoss(p.call):
			k.violate(RuleMessageSaved, "%s was heard, though its command was refused or undone", p.Mark).by(p.call, s)
		default:
			heard, places[p] = append(heard, p), len(heard)
		}
	}
	return heard, places
}

// covers reports whether a subscription is to a channel. Shard channels' names differ from the others'.
func covers(s *call, channel string) bool {
	prefix, isPattern := strings.CutSuffix(s.args()[1], "*")
	return channel == prefix || isPattern && strings.HasPrefix(channel, prefix)
}

// flushed reports whether a subscription was given all that was published by a time, since its end was answered in time.
func (k *checker) flushed(s *call, by int64) bool {
	patience, relayed := k.gateways.timeouts[s.Node]
	if !relayed {
		patience = nodePatience
	}
	slack := s.Sent - s.sent
	return s.Broken == "" && by < s.Left-slack && s.Ended-s.Left < patience*9/10
}

// checkHeard requires the order of each channel's messages, and that none is missing.
func (k *checker) checkHeard(s *call, heard []*publication, places map[*publication]int) {
	// latest has, for each channel, the message that was sent last of those heard so far, and that of each connection.
	type source struct {
		channel string
		conn    connID
	}
	latest := map[source]*publication{}
	overtaker := func(p *publication) *publication {
		for _, q := range []*publication{latest[source{channel: p.channel}], latest[source{p.channel, p.conn}]} {
			if q != nil && p.precedes(q) {
				return q
			}
		}
		return nil
	}
	for _, p := range heard {
		if q := overtaker(p); q != nil {
			k.violate(RuleMessageOrder, "%s was heard before %s", q.Mark, p.Mark).by(p.call, q.call, s)
		}
		if q := latest[source{channel: p.channel}]; q == nil || q.sent < p.sent {
			latest[source{channel: p.channel}] = p
		}
		if q := latest[source{p.channel, p.conn}]; q == nil || q.serial < p.serial {
			latest[source{p.channel, p.conn}] = p
		}
	}
	for _, p := range k.messages.published {
		by, certain := k.messages.publishedBy(p)
		if _, ok := places[p]; ok || !certain || p.sent <= s.got || !covers(s, p.channel) {
			continue
		}
		if q := overtaker(p); q != nil {
			k.violate(RuleMessageHeard, "%s was missed, and the later %s was heard", p.Mark, q.Mark).by(p.call, q.call, s)
		} else if k.flushed(s, by) && k.afterLoss(p.call) {
			k.violate(RuleMessageHeard, "%s was missed", p.Mark).by(p.call, s)
		}
	}
}

func (k *checker) checkAgreement(s *call, before map[[2]*publication]*call) {
	last := map[string]*publication{}
	for _, item := range as[[]any](new(parser), s.Reply) {
		q := k.messages.byMark[as[string](new(parser), new(parser).tuple(item, 2)[1])]
		if q == nil {
			continue
		}
		if other := before[[2]*publication{q, last[q.channel]}]; other != nil {
			k.violate(RuleMessageOrder, "two subscribers disagree on the order of %s and %s", last[q.channel].Mark, q.Mark).by(s, other)
		}
		last[q.channel] = q
	}
}

// checkExpiries judges a subscription that lasted until all the keys had expired.
func (k *checker) checkExpiries(s *call, places map[*publication]int) {
	m := &k.messages
	if m.receipts == nil || !k.flushed(s, m.receiptsAt) {
		return
	}
	for _, p := range m.published {
		if _, heard := places[p]; !heard && m.receipts[p.Mark] && p.sent > s.got && k.afterLoss(p.call) {
			k.violate(RuleMessageHeard, "the expiry of %s was missed", p.Mark).by(p.call, s)
		}
	}
}

// checkDropped allows a gateway to close a subscriber only if the gateway had a fault, or history was given up.
func (k *checker) checkDropped(s *call) {
	if s.Broken == "" {
		return
	}
	k.report.Dropped++
	_, relayed := k.gateways.timeouts[s.Node]
	topic := s.args()[1]
	trimmed := !k.trimsKnown || slices.ContainsFunc(k.trims, func(t *call) bool {
		source := topic == ExpiryChannel || strings.HasSuffix(topic, "*") || t.Trim.Partition == PartitionOf(topic, k.count)
		return source && t.Trim.Cause != CauseEarlier && s.sent <= t.got && t.sent <= s.Ended
	})
	if relayed && k.report.Timed && !k.metLoss(span{s.sent, s.Ended}) && !trimmed && !k.faults.touched(s.Node, s.sent-noticeTime, s.Ended+noticeTime) {
		k.violate(RuleMessageHeard, "a gateway that had no fault dropped a subscriber").by(s)
	}
}
