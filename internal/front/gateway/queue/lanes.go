package queue

import (
	"example.com/baton/internal/front/gateway/admit"
)

// A crossing waits for other partitions, so it must not stand in its home's queue, where others would wait with it. It
// takes a lane instead: a queue of the same partition with an id of its own, and one write in flight at a time. So a lane
// numbers, resends and withdraws as any queue does.

const (
	// maxLanes is how many crossings a worker has in flight for one home and one login.
	maxLanes = 2 * admit.MostCrossings
	// A lane's serial numbers start with a 1 and its index, so its tags show whose they are.
	laneSerialBits  = 38
	firstLaneSerial = maxLanes << laneSerialBits
)

// lanes is those of a partition's queue.
type lanes struct {
	all, idle      []*Queue
	turn           int
	routes         map[uint64]*route
	taken          int // by those
	window         admit.Window
	admit.Pressure // on that

	// These are a lane's own.
	listed bool   // it is among the idle
	route  *route // that has taken it, if any
	place  int    // in that
}

// A route is the crossings on one set of partitions, which an outage of any holds up together. So a route takes no more
// lanes than it leaves free, and its further crossings wait in those that it has.
type route struct {
	name  uint64
	lanes []*Queue
	turn  int
}

// IsLane reports that it is not its partition's main queue (lanes.go).
func (q *Queue) IsLane() bool { return q.serial >= firstLaneSerial }

// owner returns the queue that has used a tag of q's partition, or nil.
func (q *Queue) owner(tag uint64) *Queue {
	serial := tag >> partitionBits
	if serial < firstLaneSerial {
		return q
	}
	if i := (serial - firstLaneSerial) >> laneSerialBits; i < uint64(len(q.lanes.all)) {
		return q.lanes.all[i]
	}
	return nil
}

// takeLane returns the lane for a crossing of a route. If all are other routes', it returns each in turn.
func (q *Queue) takeLane(name uint64) *Queue {
	l := &q.lanes
	r := l.routes[name]
	var lane *Queue
	if r == nil || len(r.lanes) < maxLanes-l.taken {
		lane = q.freeLane()
	}
	switch {
	case lane == nil && r == nil:
		l.turn = (l.turn + 1) % maxLanes
		return l.all[l.turn]
	case lane == nil:
		r.turn = (r.turn + 1) % len(r.lanes)
		return r.lanes[r.turn]
	case r == nil:
		r = &route{name: name}
		l.routes[name] = r
	}
	lane.lanes.route, lane.lanes.place = r, len(r.lanes)
	r.lanes, l.taken = append(r.lanes, lane), l.taken+1
	return lane
}

// freeLane returns an idle lane, and the latest so that few ids are needed, or else nil.
func (q *Queue) freeLane() *Queue {
	l := &q.lanes
	for len(l.idle) > 0 {
		lane := l.idle[len(l.idle)-1]
		if l.idle, lane.lanes.listed = l.idle[:len(l.idle)-1], false; lane.Head != nil {
			continue
		}
		if lane.serial&(1<<(laneSerialBits-1)) != 0 { // so that it never runs into the next lane's
			lane.serial &^= 1<<laneSerialBits - 1
		}
		return lane
	}
	if len(l.all) == maxLanes {
		return nil
	}
	if l.routes == nil {
		l.routes = map[uint64]*route{}
	}
	lane := &Queue{Account: q.Account, Partition: q.Partition, serial: firstLaneSerial + uint64(len(l.all))<<laneSerialBits}
	lane.setLink(q.Link)
	l.all = append(l.all, lane)
	return lane
}

// noteIdle is called for a lane that has become empty.
func (q *Queue) noteIdle() {
	l, own := &q.Account.Queues[q.Partition].lanes, &q.lanes
	if !own.listed {
		l.idle, own.listed = append(l.idle, q), true
	}
	r := own.route
	if r == nil {
		return
	}
	last := r.lanes[len(r.lanes)-1]
	r.lanes[own.place], last.lanes.place = last, own.place
	r.lanes, own.route, l.taken = r.lanes[:len(r.lanes)-1], nil, l.taken-1
	if len(r.lanes) == 0 {
		delete(l.routes, r.name)
	}
}

// withLanes yields a partition's queue, and then its lanes.
func (q *Queue) withLanes(yield func(*Queue) bool) {
	for more, i := yield(q), 0; more && i < len(q.lanes.all); i++ {
		more = yield(q.lanes.all[i])
	}
}
