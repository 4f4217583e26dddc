package pubsub

import (
	"strconv"

	"example.com/baton/internal/front/command"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/timeline"
)

// Place is a point in a partition's log: before one of a record's events. A message's record has one event, and each
// change has two. So places are the same on every copy, whoever is subscribed.
type Place struct {
	Record record.Index
	Event  uint64
}

// Before reports whether p is earlier than q.
func (p Place) Before(q Place) bool {
	return p.Record < q.Record || p.Record == q.Record && p.Event < q.Event
}

// After returns the place that follows p's event.
func (p Place) After() Place { return Place{p.Record, p.Event + 1} }

// Events turns records into messages. The zero value is ready for use.
type Events struct {
	message        record.Message
	channel, event []byte
}

// Each calls hear for each event of a record in a database. It leaves key events out unless keys is set.
// The message is good only during the call. It is nil for a flush.
func (e *Events) Each(r record.Record, database int, keys bool, hear func(event uint64, m *record.Message)) {
	if r.Kind() == record.KindMessage {
		e.message = r.Message()
		hear(0, &e.message)
		return
	}
	if !keys || r.Kind() != record.KindChanges {
		return
	}
	var c record.Change
	for body, n := r.Body(), uint64(0); len(body) > 0; n += 2 {
		body, _ = c.Cut(body)
		if c.Op == record.Clear {
			hear(n, nil)
		} else if e.event = append(e.event[:0], eventName(&c)...); len(e.event) > 0 {
			hear(n, e.keyEvent(command.Keyspace, database, c.Key, e.event))
			hear(n+1, e.keyEvent(command.Keyevent, database, e.event, c.Key))
		}
	}
}

func (e *Events) keyEvent(prefix string, database int, name, payload []byte) *record.Message {
	e.channel = append(append(strconv.AppendInt(append(e.channel[:0], prefix...), int64(database), 10), "__:"...), name...)
	e.message = record.Message{Channel: e.channel, Payload: payload}
	return &e.message
}

// eventName names a change after the plainest command that has its effect, if it has an event. docs/pubsub.md has the table.
func eventName(c *record.Change) string {
	switch {
	case c.Op == record.Delete:
		return "del"
	case c.Op == record.Evict:
		return "evicted"
	case c.Op == record.Expire:
		return "expired"
	case c.Op == record.Touch && c.Deadline == 0:
		return "persist"
	case c.Op == record.Touch:
		return "expire"
	case c.Op == record.TouchFields && onlyRemoves(c.Value):
		return "hpersist"
	case c.Op == record.TouchFields:
		return "hexpire"
	case c.Op == record.ExpireFields:
		return "hexpired"
	case c.Op == record.Overwrite:
		return "setrange"
	case c.Type == record.String:
		return "set"
	case c.Op == record.Rename:
		return [...]string{record.Hash: "hset", record.Set: "sadd", record.SortedSet: "zadd", record.List: "rpush", record.Timeline: "xadd"}[c.Type]
	case c.Type == record.Timeline:
		return timeline.EventName(c)
	case c.Type == record.List:
		return listEventName(c)
	case c.Op == record.Cut || c.Op == record.Patch && onlyRemoves(c.Value):
		return [...]string{record.Hash: "hdel", record.Set: "srem", record.SortedSet: "zrem"}[c.Type]
	}
	return [...]string{record.Hash: "hset", record.Set: "sadd", record.SortedSet: "zadd"}[c.Type]
}

func onlyRemoves(members []byte) bool {
	for m := range record.Members(members) {
		if !m.Removed {
			return false
		}
	}
	return true
}

func listEventName(c *record.Change) string {
	if c.Op == record.Put {
		return "rpush"
	}
	switch start, removed, inserted, _ := record.CutSplice(c.Value); {
	case removed > 0 && len(inserted) > 0:
		return "lset"
	case removed > 0 && start == 0:
		return "lpop"
	case removed > 0:
		return "rpop"
	case start == 0:
		return "lpush"
	}
	return "rpush"
}
