package gateway

import (
	"container/list"
	"maps"
	"slices"

	"example.com/baton/internal/platform/rank"
)

// roster lists the connections of all workers. When it is full, the oldest that has never logged in
// makes way for a new one, so that strangers who hold connections open cannot keep users out.
type roster struct {
	limit int

	mu        rank.Mutex[rank.Connections]
	clients   map[uint64]*client
	strangers list.List // of *client, oldest first
}

// seat lists a client if there is room. The caller must close the stranger that made way, if one did.
func (r *roster) seat(c *client) (room bool, ousted *client) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.clients) >= r.limit {
		if r.strangers.Len() == 0 {
			return false, nil
		}
		ousted = r.strangers.Remove(r.strangers.Front()).(*client)
		delete(r.clients, ousted.state.ID)
	}
	if r.clients == nil {
		r.clients = map[uint64]*client{}
	}
	if r.clients[c.state.ID] = c; c.state.Rights == 0 {
		c.stranger = r.strangers.PushBack(c)
	}
	return true, ousted
}

// recognize notes that a client is no stranger any more.
func (r *roster) recognize(c *client) {
	if c.stranger != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.strangers.Remove(c.stranger)
		c.stranger = nil
	}
}

func (r *roster) remove(c *client) {
	r.recognize(c)
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.clients, c.state.ID)
}

func (r *roster) find(id uint64) *client {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.clients[id]
}

func (r *roster) count() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.clients)
}

// all returns the clients, oldest first.
func (r *roster) all() (all []*client) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(r.clients)) {
		all = append(all, r.clients[id])
	}
	return all
}
