package feed

import (
	"encoding/binary"
	"fmt"

	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
	"example.com/baton/internal/storage/timeline"
)

// A timeline's changes go only to a consumer that names the type with ACCEPT. No change of the first five types could
// stand in for one, and a sink that silently lacked some keys would be wrong. So any other consumer's stream ends
// before it, and while the key is there the next OPEN gets an error, since that is what stops a consumer.

func (b *batch) steps(c *record.Change) {
	at, n := b.startArray(), 0
	for step := range timeline.Steps(c, b.skewMs) {
		n++
		b.out.Array(len(step))
		for _, word := range step {
			b.out.Bulk(word)
		}
	}
	b.endArray(at, n)
}

func (b *batch) appendPackedSteps(value []byte, c *record.Change) []byte {
	for step := range timeline.Steps(c, b.skewMs) {
		value = binary.AppendUvarint(value, uint64(len(step)))
		for _, word := range step {
			value = record.AppendElement(value, word)
		}
	}
	return value
}

// foreignKey returns that of the first change in a run which the feed wants, and cannot be given for its type.
func (f *feed) foreignKey(changes []byte) (key string, found bool) {
	var c record.Change
	for len(changes) > 0 && !f.accepts.HasTimelines() {
		if changes, _ = c.Cut(changes); c.Type == record.Timeline && f.needsRecall(&c) {
			return string(c.Key), true
		}
	}
	return "", false
}

// stopsAtForeignKey ends a feed if a run of changes has such a key.
func (r *reader) stopsAtForeignKey(f *feed, changes []byte) bool {
	key, found := f.foreignKey(changes)
	if found {
		f.ended, r.impasses[f.partition] = partition.Unsupported, impasse{foreignKey: []byte(key)}
	}
	return found
}

// passForeignKey deals with a stream that has just ended at a foreign key, and would again. If the key is gone, it has
// the stream start with a snapshot that lacks it. Otherwise it returns the error.
func (r *reader) passForeignKey(c *partition.Copy, q *partition.StreamRequest, f *feed, request *partition.Request) (refusal string) {
	put := record.Change{Op: record.Put, Type: record.Timeline, Key: r.impasses[c.ID()].foreignKey}
	if put.Key == nil {
		return ""
	}
	if delete(r.impasses, c.ID()); q.Origin == partition.FromNow || !f.needsRecall(&put) {
		return ""
	}
	present := false
	if !c.Inspect(func(keys *store.Store) { present = keys.Look(put.Key).Type() == record.Timeline }) {
		return "" // it ends there again, and the next OPEN looks again
	}
	if present {
		return fmt.Sprintf(`UNSUPPORTED the key %.200q is a Redis stream: accept the type "stream", or follow only other prefixes`, put.Key)
	}
	now, _, _ := c.Describe(request)
	q.Past = now.Saved
	return ""
}
