package hub

import (
	"slices"
	"time"

	"example.com/baton/internal/front/pubsub"
)

// When a node's listeners have too many topics together, those that have the most must give some up. To refuse the one
// that asks would cut off a gateway for another's greed. They are asked first: a gateway's link carries other clients'
// commands too, and if it were closed it would only come back with the same topics.

const (
	// A listener is closed if it has ignored maxWarnings, which come every warningTime,
	maxWarnings, warningTime = 8, 250 * time.Millisecond
	// or at once if all together have mostTopicBytes.
	mostTopicBytes = pubsub.MaxTopicBytes * 5 / 4
)

// recount follows a change of a listener's topics, under the hub's lock. It returns a listener to close, if any,
// and whether to start relieve.
func (h *Hub) recount(l *Listener, before int) (evicted *Listener, relieve bool) {
	now := l.quota.Bytes()
	switch {
	case l.evicted || now == before:
		return nil, false
	case before == 0:
		h.holders = append(h.holders, l)
	case now == 0:
		h.dropHolder(l)
	}
	if now < before {
		l.warnings = 0
	}
	if h.topicBytes += now - before; h.topicBytes > mostTopicBytes && len(h.holders) > 1 {
		evicted = slices.MinFunc(h.holders, greediestFirst)
		h.evict(evicted)
	}
	if relieve = h.crowded() && !h.relieving; relieve {
		h.relieving = true
	}
	return evicted, relieve
}

func greediestFirst(a, b *Listener) int { return b.quota.Bytes() - a.quota.Bytes() }

func (h *Hub) crowded() bool { return h.topicBytes > pubsub.MaxTopicBytes && len(h.holders) > 1 }

func (h *Hub) evict(l *Listener) {
	if l.evicted {
		return
	}
	l.evicted, h.topicBytes = true, h.topicBytes-l.quota.Bytes()
	h.dropHolder(l)
}

func (h *Hub) dropHolder(l *Listener) {
	h.holders = slices.DeleteFunc(h.holders, func(other *Listener) bool { return other == l })
}

// relieve warns the greediest listeners until the node is crowded no more. It has a thread of its own.
func (h *Hub) relieve() {
	for ; !h.stopped.Load(); h.host.Sleep(warningTime) {
		var tell []func()
		h.mu.Lock()
		if h.relieving = h.crowded(); !h.relieving {
			h.mu.Unlock()
			return
		}
		excess := h.topicBytes - pubsub.MaxTopicBytes
		for _, l := range slices.SortedStableFunc(slices.Values(h.holders), greediestFirst) {
			if l.warnings++; l.warnings > maxWarnings {
				h.evict(l)
				tell = append(tell, l.Mailbox.Break)
			} else {
				n := &pubsub.Notice{Word: pubsub.Crowded, Tag: uint64(excess)}
				tell = append(tell, func() { l.Mailbox.Put(n.Push()) })
			}
			if excess -= l.quota.Bytes(); excess <= 0 {
				break
			}
		}
		h.mu.Unlock()
		for _, f := range tell {
			f()
		}
	}
}
