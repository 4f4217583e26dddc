package hub

import (
	"time"

	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
)

// At a gateway's handover a subscriber leaves one listener's count and joins another's. A node hears of the two in
// either order, so in between it would count the subscriber twice or not at all. Both listeners therefore name the move,
// and the hub makes up the difference until it has heard from both.

const (
	// moveTime is how long a move is remembered. A successor has a second to take a subscriber, and then names the move
	// whenever it briefs a node.
	moveTime = time.Second + pubsub.ArrivalTime
	// maxMoveBytes bounds their memory. Further moves are not made up for.
	maxMoveBytes = pubsub.MaxTopicBytes / 4
)

// Move is a subscriber's move, as LISTEN.TO names it.
type Move struct {
	From   Name
	Serial uint64
	Came   bool // to the listener that names it, and otherwise it has left that
}

type moveKey struct {
	from   Name
	serial uint64
	topic  pubsub.Topic
}

// passage is a move of one subscription.
type passage struct {
	moveKey
	// correction counts 1 if only the departure has been told, and -1 if only the arrival. After both it is nil.
	correction *pubsub.Member[*Listener]
	until      host.Instant
}

// passages is guarded by the hub's lock.
type passages struct {
	byKey map[moveKey]*passage
	byAge []*passage
	bytes int
}

func (k moveKey) bytes() int {
	var q pubsub.Quota
	q.Charge(k.topic, 1)
	return q.Bytes() + len(k.from.Chosen)
}

// noteMove comes just before the listener's count changes, under the same lock. It reports whether to start forgetMoves.
func (h *Hub) noteMove(l *Listener, t pubsub.Topic, m Move) (first bool) {
	all, key, count := &h.passages, moveKey{m.From, m.Serial, t}, 1
	if m.Came {
		count = -1
	}
	if p := all.byKey[key]; p != nil {
		if p.correction != nil && p.correction.Count() != count {
			h.endCorrection(p)
		}
		return false
	}
	giver := h.named[m.From]
	if giver == nil || giver.topics[t] == nil || m.Came == (giver == l) || all.bytes > maxMoveBytes {
		return false
	}
	p := &passage{key, h.index.Add(t, &Listener{scope: l.scope}), h.host.Now().Add(moveTime)} // which hears nothing
	p.correction.SetCount(count)
	if first = all.byKey == nil; first {
		all.byKey = map[moveKey]*passage{}
	}
	all.byKey[key], all.byAge, all.bytes = p, append(all.byAge, p), all.bytes+key.bytes()
	return first
}

func (h *Hub) endCorrection(p *passage) {
	if p.correction != nil {
		h.index.Remove(p.correction)
		p.correction = nil
	}
}

// forgetMoves has a thread of its own, until none is left.
func (h *Hub) forgetMoves() {
	for all := &h.passages; !h.stopped.Load(); {
		h.mu.Lock()
		if len(all.byAge) == 0 {
			all.byKey, all.byAge = nil, nil
			h.mu.Unlock()
			return
		}
		p := all.byAge[0]
		left := p.until.Sub(h.host.Now())
		if left <= 0 {
			h.endCorrection(p)
			delete(all.byKey, p.moveKey)
			all.byAge[0], all.byAge, all.bytes = nil, all.byAge[1:], all.bytes-p.bytes()
		}
		if h.mu.Unlock(); left > 0 {
			h.host.Sleep(left)
		}
	}
}
