package handover

import "sync"

// heldSeats keeps newcomers out of the room that a gateway needs for connections which are yet to come to it.
type heldSeats struct {
	family *Family

	mu    sync.Mutex
	count int
}

func (h *heldSeats) set(count int) { h.change(func(int) int { return count }) }

func (h *heldSeats) takeOne() { h.change(func(count int) int { return max(count-1, 0) }) }

func (h *heldSeats) change(to func(int) int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	next := to(h.count)
	h.family.Gateway.HoldSeats(next - h.count)
	h.count = next
}
