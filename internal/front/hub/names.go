package hub

// A connection can end with no word to the node, as when a firewall forgets it. Its listener then dials another, and
// its subscribers would be counted on both. So it gives each the same name, and the later one ends the earlier.

// Name is what a listener calls itself, among those of its user.
type Name struct{ User, Chosen string }

// SetName takes a LISTEN.AS. It reports false until the name's last holder has no topics, and is then to be called again.
func (h *Hub) SetName(l *Listener, name Name) (taken bool) {
	h.mu.Lock()
	last := h.named[name]
	if taken = last == nil || last == l; taken && !l.replaced {
		h.dropName(l)
		l.name, h.named[name] = name, l
	}
	ends := !taken && !last.replaced && !l.replaced
	if ends {
		last.replaced = true
		h.evict(last)
	}
	h.mu.Unlock()
	if ends {
		last.Mailbox.Break()
		h.host.Go(func() { h.dropTopics(last) }) // its session may be busy, and the hub's thread may wait for the disk
	}
	return taken
}

func (h *Hub) dropName(l *Listener) {
	if h.named[l.name] == l {
		delete(h.named, l.name)
	}
}
