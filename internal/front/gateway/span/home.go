package span

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
)

// A home locks none of its own keys, so a crossing's hottest slot is its home. If it has several hot slots, the others are
// lent, and only one home's transactions can share those loans. So all gateways must choose alike, though their counts
// differ: of the slots that are about as hot as the hottest, they take the first that the command names. A bare
// write's keys often come in no fixed order, so for that they take the lowest.

const (
	// coolAfter is how many namings halve the heat of all slots.
	coolAfter = 4096
	// ClaimedHeat is added to that of a slot which has asked to be the home.
	ClaimedHeat = coolAfter
	// leastHot is the heat below which no slot is contended. The lowest of those would only crowd the first partitions.
	// A burst changes its home when it gets this hot, and the two homes are rivals. So that must come before many have begun.
	leastHot = 8
)

// Heat tells which slots a worker's crossings have lately named most.
type Heat struct {
	bySlot [partmap.Slots]uint16
	named  int // since they last cooled
}

// Name counts a crossing's slots.
func (h *Heat) Name(slots []int) {
	for _, slot := range slots {
		h.Add(slot, 1)
	}
}

// Add makes a slot hotter.
func (h *Heat) Add(slot, amount int) {
	h.bySlot[slot] = uint16(min(int(h.bySlot[slot])+amount, 1<<16-1))
	if h.named++; h.named == coolAfter {
		for i := range h.bySlot {
			h.bySlot[i] /= 2
		}
		h.named = 0
	}
}

// Choose returns the home among some slots.
func (h *Heat) Choose(slots []int, bareWrite bool) int {
	var most uint16
	for _, slot := range slots {
		most = max(most, h.bySlot[slot])
	}
	isHot := func(slot int) bool { return h.bySlot[slot] >= most-most/4 }
	home := slots[slices.IndexFunc(slots, isHot)]
	if !bareWrite || most < leastHot {
		return home
	}
	for _, slot := range slots {
		if isHot(slot) {
			home = min(home, slot)
		}
	}
	return home
}
