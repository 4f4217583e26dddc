package gateway

import (
	"slices"

	"example.com/baton/internal/cluster/partmap"
)

// A crossing waits for other partitions, so it must not stand in its home's queue, where others would wait with it. It
// takes a lane instead: a queue of the same partition with an id of its own, and one request at a time. So a lane
// numbers, resends and withdraws as any queue does.

const (
	// maxLanes is how many crossings a worker has at once for one home and one login.
	maxLanes = 512
	// A lane's serial numbers start with a 1 and its index, so its tags show whose they are.
	laneSerialBits  = 38
	firstLaneSerial = maxLanes << laneSerialBits
)

func (q *queue) isLane() bool { return q.serial >= firstLaneSerial }

// owner returns the queue that has used a tag of q's partition, or nil.
func (q *queue) owner(tag uint64) *queue {
	serial := tag >> partitionBits
	if serial < firstLaneSerial {
		return q
	}
	if i := (serial - firstLaneSerial) >> laneSerialBits; i < uint64(len(q.lanes)) {
		return q.lanes[i]
	}
	return nil
}

// freeLane returns nil if all are taken. It prefers the first, so that few ids are needed.
func (q *queue) freeLane() *queue {
	i := slices.IndexFunc(q.lanes, func(lane *queue) bool { return lane.head == nil })
	if i < 0 && len(q.lanes) == maxLanes {
		return nil
	}
	if i < 0 {
		i, q.lanes = len(q.lanes), append(q.lanes, &queue{account: q.account, partition: q.partition, link: q.link})
	}
	lane, first := q.lanes[i], firstLaneSerial+uint64(i)<<laneSerialBits
	if lane.serial == 0 || lane.serial-first >= 1<<(laneSerialBits-1) {
		lane.serial = first
	}
	return lane
}

// withLanes yields a partition's queue, and then its lanes.
func (q *queue) withLanes(yield func(*queue) bool) {
	for more, i := yield(q), 0; more && i < len(q.lanes); i++ {
		more = yield(q.lanes[i])
	}
}

// heat tells which slots a worker's crossings have lately named most. The hottest of a crossing's is its home, since a
// home locks none of its own keys.
type heat struct {
	bySlot [partmap.Slots]uint16
	named  int // since they last cooled
}

const (
	// coolAfter is how many namings halve the heat of all slots.
	coolAfter = 4096
	// claimedHeat is added to that of a slot which has asked to be the home.
	claimedHeat = coolAfter
)

func (h *heat) add(slot, amount int) {
	h.bySlot[slot] = uint16(min(int(h.bySlot[slot])+amount, 1<<16-1))
	if h.named++; h.named == coolAfter {
		for i := range h.bySlot {
			h.bySlot[i] /= 2
		}
		h.named = 0
	}
}

// hottest prefers the first of equals.
func (h *heat) hottest(slots []int) int {
	return slices.MaxFunc(slots, func(a, b int) int { return int(h.bySlot[a]) - int(h.bySlot[b]) })
}
