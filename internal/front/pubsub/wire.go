package pubsub

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
)

// Mail is messages on their way home. Each is three strings in RESP: its command, channel and payload.
type Mail []byte

var commands = [...]string{Channel: "publish", Shard: "spublish"}

// With returns the mail with one more message.
func (mail Mail) With(m *record.Message) Mail {
	w := resp.Writer{Buf: mail}
	w.BulkString(commands[KindOf(m.Sharded)])
	w.Bulk(m.Channel)
	w.Bulk(m.Payload)
	return w.Buf
}

// All yields the messages, each with its own part of the mail.
func (mail Mail) All() iter.Seq2[record.Message, Mail] {
	return func(yield func(record.Message, Mail) bool) {
		for len(mail) > 0 {
			name, rest, _ := resp.CutElement(mail)
			channel, rest, _ := resp.CutElement(rest)
			payload, rest, whole := resp.CutElement(rest)
			m := record.Message{Sharded: string(name.Text) == commands[Shard], Channel: channel.Text, Payload: payload.Text}
			if !whole || !yield(m, mail[:len(mail)-len(rest)]) {
				return
			}
			mail = rest
		}
	}
}

// The reply of a transaction or script that has published starts with its mail, as an attribute in RESP3.
// So the mail is saved, repeated and undone together with the reply.
const mailStart = "|1\r\n+mail\r\n"

// Attach puts the mail before the reply that starts at a place in b.
func (mail Mail) Attach(b []byte, at int) []byte {
	w := resp.Writer{Buf: []byte(mailStart)}
	w.Bulk(mail)
	return slices.Insert(b, at, w.Buf...)
}

// HasMail reports whether a reply starts with some.
func HasMail(reply []byte) bool { return len(reply) > 0 && reply[0] == mailStart[0] }

// Detach undoes Attach.
func Detach(b []byte) (_ Mail, reply []byte) {
	mail, reply, _ := resp.CutElement(bytes.TrimPrefix(b, []byte(mailStart)))
	return mail.Text, reply
}

// ArrivalTime is for how long a listener goes on saying that a subscriber CAME from another.
const ArrivalTime = 2 * time.Second

// MaxAsks is how many one LISTEN.AGAIN may have.
const MaxAsks = 512

// Word says what a Notice is.
type Word string

// The words.
const (
	Heard Word = "heard" // the event at the Place is the Message
	At    Word = "at"    // all before the Place has been pushed, which covers all that was saved when the Ask came
	Retry Word = "retry" // nothing follows under this Tag: ask again from the last place
	Lost  Word = "lost"  // nothing follows, and what came after the last place cannot be had
	// Flushed is an At just after the partition was emptied. Only a listener that TRACKS gets it.
	Flushed Word = "flushed"
	// Crowded is of no partition. The node's listeners have too many topics, so drop as many bytes of them as the Tag says.
	Crowded Word = "crowded"
	// Copies has no place or tag. It names the Nodes that have a copy of the partition, or are being given one.
	Copies Word = "copies"
	// Unused has no tag. The partition's database has never been used, so its Signature is for the start of the log.
	Unused Word = "unused"
)

// Pass is the cluster's word that a user was listening to a partition by the time of a record. So the user may go back that far.
type Pass struct {
	From      record.Index
	Signature uint64 // or 0 for no pass
}

// Writer names the numbered write that has made a change. It is zero if none has.
type Writer struct{ ID, Number uint64 }

// Notice is a hub's push to a listener. Those that are Heard have no Tag, Ask or Branch, so that all listeners can share
// their bytes. They belong to the tag of the last notice that was At.
type Notice struct {
	Word
	Partition        int
	Tag, Ask, Branch uint64
	Place
	Signature uint64 // of a Pass from the Place, if the listener has asked for one
	Writer    Writer // of a key event, if the listener TRACKS
	record.Message
	Nodes []string // their addresses
}

// Push encodes the notice.
func (n *Notice) Push() *Push {
	return &Push{Bytes: n.Append(make([]byte, 0, 128+len(n.Channel)+len(n.Payload)))}
}

// Append is Push onto the bytes of others.
func (n *Notice) Append(b []byte) []byte {
	w := resp.Writer{Buf: b, Proto: 3}
	if n.Word == Copies {
		w.Push(3)
		w.Simple(string(n.Word))
		w.Int(int64(n.Partition))
		w.Strings(n.Nodes...)
		return w.Buf
	}
	switch {
	case n.Writer.Number != 0:
		w.Push(9)
	case n.Signature != 0:
		w.Push(8)
	default:
		w.Push(7)
	}
	w.Simple(string(n.Word))
	for _, number := range [...]uint64{uint64(n.Partition), uint64(n.Record), n.Event} {
		w.Int(int64(number))
	}
	if n.Writer.Number != 0 {
		w.Int(int64(n.Writer.ID))
		w.Int(int64(n.Writer.Number))
	}
	if n.Word == Heard {
		return Mail(w.Buf).With(&n.Message)
	}
	for _, number := range [...]uint64{n.Tag, n.Ask, n.Branch} {
		w.Int(int64(number))
	}
	if n.Signature != 0 {
		w.Int(int64(n.Signature))
	}
	return w.Buf
}

// Pass returns the one that the notice brings.
func (n *Notice) Pass() Pass { return Pass{n.Record, n.Signature} }

// Parse reads a whole push, whose memory the message shares. It reports false if that is no notice.
func (n *Notice) Parse(push []byte) bool {
	head, rest, _ := resp.CutElement(push)
	word, rest, _ := resp.CutElement(rest)
	words := [...]Word{Heard, At, Retry, Lost, Crowded, Copies, Unused, Flushed}
	i := slices.IndexFunc(words[:], func(w Word) bool { return string(w) == string(word.Text) })
	if i < 0 || (head.Len < 7 || head.Len > 9) && words[i] != Copies {
		return false
	}
	number := func() uint64 {
		var e resp.Element
		e, rest, _ = resp.CutElement(rest)
		value, _ := resp.ParseInt(e.Text)
		return uint64(value)
	}
	*n = Notice{Word: words[i], Partition: int(number())}
	if n.Word == Copies {
		list, rest, _ := resp.CutElement(rest)
		for range list.Len {
			var addr resp.Element
			addr, rest, _ = resp.CutElement(rest)
			n.Nodes = append(n.Nodes, string(addr.Text))
		}
		return n.Partition >= 0
	}
	n.Place = Place{record.Index(number()), number()}
	if n.Word != Heard {
		n.Tag, n.Ask, n.Branch = number(), number(), number()
	}
	if head.Len == 8 {
		n.Signature = number()
	}
	if head.Len == 9 {
		n.Writer = Writer{number(), number()}
	}
	for m := range Mail(rest).All() {
		n.Message = m
	}
	return n.Partition >= 0
}
