package hub

import (
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/front/pubsub"
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// patience is how long a new copy waits for a listener, which needs about five round trips.
const patience = 2 * time.Second

// TellCopies names the nodes that a map gives a copy of a partition. It accepts a nil map.
func (h *Hub) TellCopies(l *Listener, m *partmap.Map, p record.PartitionID) {
	if m == nil || int(p) >= len(m.Entries) {
		return
	}
	n, told := pubsub.Notice{Word: pubsub.Copies, Partition: int(p)}, map[string]bool{}
	h.mu.Lock()
	for _, node := range m.Nodes {
		if m.Entries[p].Holds(node.ID) { // the listener takes its topics back from the others
			n.Nodes, told[node.Addr] = append(n.Nodes, node.Addr), l.told[p][node.Addr]
		}
	}
	l.told[p] = told
	h.mu.Unlock()
	l.Mailbox.Put(n.Push())
}

// SetTold takes a LISTEN.TOLD: the nodes at these addresses know the listener's topics in a partition.
func (h *Hub) SetTold(l *Listener, p record.PartitionID, addrs [][]byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for holder := range l.told[p] {
		l.told[p][holder] = slices.ContainsFunc(addrs, func(addr []byte) bool { return string(addr) == holder })
	}
	l.awaitedSince = host.Never
}

// Untold reports whether to wait for a listener to tell a node its topics in a partition, whose epoch began at that time.
// One that is frozen is waited for once, and not for each partition.
func (h *Hub) Untold(m *partmap.Map, p record.PartitionID, addr string, began host.Instant) (waits bool) {
	now := h.host.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.holders {
		if now < min(began, l.awaitedSince).Add(patience) && !l.told[p][addr] && l.hasTopicsIn(m, p) {
			waits, l.awaitedSince = true, min(l.awaitedSince, now)
		}
	}
	return waits
}

func (l *Listener) hasTopicsIn(m *partmap.Map, p record.PartitionID) bool {
	for slot := range l.sources {
		if slot == pubsub.Everywhere && m.DatabaseOf(p) == 0 || slot != pubsub.Everywhere && m.PartitionOf(slot) == p {
			return true
		}
	}
	return false
}

// countSource counts a topic in or out, by 1 or -1.
func (l *Listener) countSource(t pubsub.Topic, by int) {
	slot, _ := t.Source()
	if l.sources[slot] += by; l.sources[slot] == 0 {
		delete(l.sources, slot)
	}
}
