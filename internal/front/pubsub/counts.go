package pubsub

import (
	"math"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// Only a channel's home knows all its subscribers, and a transaction may run anywhere. Its reply waits until the homes
// have its messages, so their counts then take the place of its own.

// Counts are the homes' replies to some mail. They have the form of mail, with each count in digits for a payload.
type Counts []byte

// With returns the counts with a home's reply to one more message, if that is a count.
func (counts Counts) With(m record.Message, reply []byte) Counts {
	e, _, _ := resp.CutElement(reply)
	if e.Kind != ':' {
		return counts
	}
	m.Payload = e.Text
	return Counts(Mail(counts).With(&m))
}

// Publications are the channels of a transaction's PUBLISH and SPUBLISH commands, by their places among its commands.
type Publications map[int]Topic

// Note is given each command of a transaction.
func (p *Publications) Note(place int, spec *command.Spec, args [][]byte) {
	if !spec.Publishes() {
		return
	}
	if *p == nil {
		*p = Publications{}
	}
	(*p)[place] = TopicOf(command.MessageOf(args))
}

// FirstHome returns the slot of the first one's home, if there is any.
func (p Publications) FirstHome() (slot int, ok bool) {
	if len(p) == 0 {
		return 0, false
	}
	first := math.MaxInt
	for place := range p {
		first = min(first, place)
	}
	return Home(p[first].Kind == Shard, []byte(p[first].Name)), true
}

// TopicOf returns a message's channel.
func TopicOf(m record.Message) Topic { return Topic{KindOf(m.Sharded), string(m.Channel)} }

// Recount returns the reply of EXEC with the homes' counts. A command that has none keeps its own.
func (p Publications) Recount(reply []byte, counts Counts) []byte {
	list, rest, _ := resp.CutElement(reply)
	if len(p) == 0 || list.Kind != '*' || list.Len <= 0 {
		return reply
	}
	byTopic := map[Topic][]int64{} // since the transaction's scripts may have messages in between
	for m := range Mail(counts).All() {
		n, _ := resp.ParseInt(m.Payload)
		t := TopicOf(m)
		byTopic[t] = append(byTopic[t], n)
	}
	w := resp.Writer{Buf: make([]byte, 0, len(reply))}
	w.Array(list.Len)
	for place := range list.Len {
		var element []byte
		element, rest, _ = resp.CutReply(rest)
		if t, publishes := p[place]; publishes && element[0] == ':' && len(byTopic[t]) > 0 {
			w.Int(byTopic[t][0])
			if len(byTopic[t]) > 1 { // a home that is asked again has one count for all
				byTopic[t] = byTopic[t][1:]
			}
		} else {
			w.Raw(element)
		}
	}
	return w.Buf
}
