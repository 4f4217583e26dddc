// Package pubsub holds what nodes and gateways share of publish and subscribe.
//
// Each channel has a home: the partition of its name's slot. A message is a record in that partition's log, which gives
// a channel's messages one order, and makes them as safe as any write. Key events are not logged at all, but read off
// the records of the changes. So to subscribe is to read logs from a place, and a failover is crossed by reading on
// from the same place at the new active.
//
//	publisher ─► post ─► home's log ─► hub ─► listener ─► mailbox ─► subscriber
//	          (gateway)           (node)     (gateway)
//
// A post (gateway/queue/post.go) sends messages home as numbered writes, so each is logged once. Those of a transaction or
// script are first logged in its own record, and its partition's node posts them (partition/mail.go). A node's hub (package hub) reads each
// log once for all who listen. A listener (gateway/topics/listener.go) asks the hubs for its subscribers' topics, and keeps its
// place in each log. A node serves its own clients with a gateway inside it that has no port (gateway/forwarder/courier.go).
package pubsub

import (
	"cmp"
	"strconv"
	"strings"
	"sync/atomic"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/auth"
	"example.com/baton/internal/front/command"
	"example.com/baton/internal/front/resp"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Kind says how a topic's name is read.
type Kind uint8

// The kinds. Shard channels are a set of names apart, which no pattern matches.
const (
	Channel Kind = iota
	Pattern
	Shard
)

// Kinds names them, as LISTEN.TO does.
var Kinds = [...]string{Channel: "channel", Pattern: "pattern", Shard: "shard"}

// Prefix is the letter that starts the names of the kind's commands and pushes.
func (k Kind) Prefix() string { return [...]string{Pattern: "p", Shard: "s"}[k] }

// KindOf returns the kind of a channel.
func KindOf(sharded bool) Kind {
	if sharded {
		return Shard
	}
	return Channel
}

// Topic is what can be subscribed to.
type Topic struct {
	Kind Kind
	Name string
}

// Compare orders topics.
func (t Topic) Compare(u Topic) int {
	return cmp.Or(cmp.Compare(t.Kind, u.Kind), cmp.Compare(t.Name, u.Name))
}

// keyPrefix starts the channels of all key events.
const keyPrefix = "__key"

// Home returns the slot whose partition logs a channel's messages. That of a key's channel is the key's own.
func Home(sharded bool, channel []byte) (slot int) {
	if k, ok := command.ParseKeyChannel(channel); ok && k.OfKey && !sharded {
		return partmap.FirstSlot(k.Database) + resp.Slot(k.Rest)
	}
	return resp.Slot(channel)
}

// Everywhere is the source of a topic whose messages may come from any partition.
const Everywhere = -1

// Source returns the slot that a topic's messages come from, and whether they include key events.
//
// A pattern hears those only if it starts as their channels do. Otherwise PSUBSCRIBE * would be sent every write.
func (t Topic) Source() (slot int, keys bool) {
	if t.Kind == Pattern {
		return Everywhere, strings.HasPrefix(t.Name, keyPrefix)
	}
	k, keys := command.ParseKeyChannel([]byte(t.Name))
	if keys = keys && t.Kind == Channel; keys && !k.OfKey {
		return Everywhere, true
	}
	return Home(t.Kind == Shard, []byte(t.Name)), keys
}

const maxChannelBytes = store.MaxKeyBytes + len(command.Keyspace+"15__:")

// NameRefusal returns the error for a channel whose name has so many bytes, or "".
func NameRefusal(bytes int) string {
	if bytes > maxChannelBytes {
		return "ERR a channel's name is at most 64 KiB"
	}
	return ""
}

// Refusal returns the error for a topic that a user may not subscribe to, or "". One that may have messages of many
// channels or keys is never refused for the user's limits, since each message is checked.
func (t Topic) Refusal(l *auth.Limits) string {
	switch slot, _ := t.Source(); {
	case t.Kind == Pattern && len(t.Name) > command.MaxPatternBytes:
		return "ERR pattern is longer than " + strconv.Itoa(command.MaxPatternBytes) + " bytes"
	case slot != Everywhere && !command.AllowsMessage(l, &record.Message{Channel: []byte(t.Name)}):
		return command.ErrTextNoChannel
	}
	return NameRefusal(len(t.Name))
}

// MaxTopicBytes is the most memory for the topics of one listener, and for those of all a node's listeners.
const MaxTopicBytes = 256 << 20

// weight is how many patterns a pattern counts as. A long one's matcher takes that much more memory and time.
func (t Topic) weight() int { return 1 + len(t.Name)/64 }

// searchWeight is the weight of a pattern that may read the whole of a name, and otherwise 0.
func (t Topic) searchWeight() int {
	if t.Kind != Pattern || !command.Searches(t.Name) {
		return 0
	}
	return t.weight()
}

// Budget is the memory for the topics of all a gateway's listeners. It is safe for concurrent use.
type Budget struct {
	Limit int64
	used  atomic.Int64
}

// Quota counts the topics of one listener.
type Quota struct {
	Shared          *Budget // or nil
	patterns, bytes int
}

// ErrTextQuota is the error for topics that do not fit.
const ErrTextQuota = "ERR too many topics: a user's subscriptions on one worker have at most 256 MiB and 4,096 patterns, counting one more for each 64 bytes of a pattern, " +
	"and all of a gateway's at most as much as its buffer-limit"

// Charge counts a topic in or out, by 1 or -1. It reports false, and counts nothing, if that does not fit.
func (q *Quota) Charge(t Topic, by int) bool {
	const entryBytes = 256
	patterns := 0
	if t.Kind == Pattern {
		patterns = t.weight()
	}
	return q.charge(by*patterns, by*(entryBytes+len(t.Name)))
}

// ChargeMember is Charge for one subscriber's part in a topic.
func (q *Quota) ChargeMember(by int) bool {
	const memberBytes = 128
	return q.charge(0, by*memberBytes)
}

func (q *Quota) charge(patterns, bytes int) bool {
	const maxPatterns = 4096
	next := Quota{q.Shared, q.patterns + patterns, q.bytes + bytes}
	if next.patterns > maxPatterns || next.bytes > MaxTopicBytes {
		return false
	}
	if b, more := q.Shared, int64(next.Bytes()-q.Bytes()); b != nil && b.used.Add(more) > b.Limit && more > 0 {
		b.used.Add(-more)
		return false
	}
	*q = next
	return true
}

// Bytes is about the memory that the topics take.
func (q *Quota) Bytes() int {
	const matcherBytes = 4 << 10
	return q.bytes + q.patterns*matcherBytes
}

// MayPassLimits reports whether a user may have the topic and yet not hear all of its messages.
func (t Topic) MayPassLimits() bool {
	return t.Kind == Pattern || strings.HasPrefix(t.Name, "__keyevent@")
}
