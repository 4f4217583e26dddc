package importer

import (
	"slices"
	"sort"

	"example.com/baton/internal/cli/redisio"
)

// A staleKey is one that the stream's commands no longer keep right, so it must be copied whole from the source.
type staleKey struct {
	keyID
	since int64         // the cluster has its writes up to this offset
	copy  *redisio.Held // nil until it has been read
	sent  bool          // the copy is in the batch, so later commands may follow it
}

// staleKeys is a queue. Keys are read in its order, so both their since and their copies' offsets rise along it.
type staleKeys struct {
	byID   map[keyID]*staleKey
	queue  []*staleKey
	copies int // how many at the front have a copy
	bytes  int // in those
}

func (q *staleKeys) add(key keyID, since int64) {
	if q.byID[key] != nil {
		return
	}
	if q.byID == nil {
		q.byID = map[keyID]*staleKey{}
	}
	q.byID[key] = &staleKey{keyID: key, since: since}
	q.queue = append(q.queue, q.byID[key])
}

// blocks reports whether a key's commands must be passed over.
func (q *staleKeys) blocks(key keyID) bool { return q.byID[key] != nil && !q.byID[key].sent }

// unread returns the first keys that have no copy.
func (q *staleKeys) unread(most int) (keys []keyID) {
	for _, k := range q.queue[q.copies:min(q.copies+most, len(q.queue))] {
		keys = append(keys, k.keyID)
	}
	return keys
}

// hold gives a copy to the first key that has none.
func (q *staleKeys) hold(held redisio.Held) {
	q.queue[q.copies].copy = &held
	q.copies, q.bytes = q.copies+1, q.bytes+len(held.Payload)
}

// due returns the keys whose copies are from no later than an offset.
func (q *staleKeys) due(offset int64) []*staleKey {
	return q.queue[:sort.Search(q.copies, func(i int) bool { return q.queue[i].copy.Offset > offset })]
}

// pop removes the first n keys, whose copies have been written.
func (q *staleKeys) pop(n int) {
	for _, k := range q.queue[:n] {
		q.unlist(k)
	}
	clear(q.queue[:n])
	q.queue = q.queue[n:]
}

func (q *staleKeys) remove(goes func(keyID) bool) {
	q.queue = slices.DeleteFunc(q.queue, func(k *staleKey) bool {
		if !goes(k.keyID) {
			return false
		}
		q.unlist(k)
		return true
	})
}

func (q *staleKeys) unlist(k *staleKey) {
	delete(q.byID, k.keyID)
	if k.copy != nil {
		q.copies, q.bytes = q.copies-1, q.bytes-len(k.copy.Payload)
	}
}

// rewind is for a stream that resumes at an offset. It may lead elsewhere than before, so all copies are read again.
func (q *staleKeys) rewind(offset int64) {
	for _, k := range q.queue {
		k.since, k.copy, k.sent = min(k.since, offset), nil, false
	}
	q.copies, q.bytes = 0, 0
}

// wholeUpTo returns the offset up to which no key lacks a write, given where the stream stands.
func (q *staleKeys) wholeUpTo(offset int64) int64 {
	if len(q.queue) == 0 {
		return offset
	}
	return q.queue[0].since
}
