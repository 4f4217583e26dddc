// Package frame gathers writes, so that they are journalled, sent and acknowledged many at a time.
//
// With a thousand partitions, a batch of five hundred writes meets four hundred copies. Any step that
// visits each of them again, to send a record or to count an acknowledgement, costs a cache miss and a
// lock for every write. So a write visits its copy once, and the rest is done for whole frames:
//
//  1. Under its partition's lock, a write appends an entry to a frame in its worker's Lane. All the
//     entries of a frame have one Route: the journal, and the links to the same replicas.
//  2. When the worker's round ends, the lane publishes its frames to the Queue of each destination.
//     So frames grow with the load, and a lone write waits for no timer.
//  3. Each destination settles its Delivery of the frame: it is on that disk, or it never will be.
//  4. Once all have, the lane wakes those who await the frame.
//
// A frame knows nothing of roles or epochs. It says which disks hold it, and package partition decides
// what that means, when the copy is next used.
//
// Reads are gathered in the same way. Their frame, a call, has no entries, and only asks its destinations to answer.
//
// A partition's entries must reach each queue in order, whichever workers wrote them. So an entry joins
// the lane of the partition's last entry for as long as that is unpublished.
package frame

import (
	"slices"
	"sync/atomic"

	"example.com/baton/internal/platform/loop"
)

// Route lists a frame's destinations, with the journal first unless it is a call. It is never changed.
type Route []*Queue

// MaxRoute bounds the length of a route.
const MaxRoute = 15

// A frame's state has two bits for each destination, and one for itself.
const (
	settledShift = MaxRoute
	published    = 1 << 31
)

// Frame is safe for concurrent use.
type Frame struct {
	state atomic.Uint32
	all   uint32 // one bit for each destination
	lane  *Lane
	route Route
	// earlierCall is the lane's call before this one, if both are of the same round.
	earlierCall *Frame

	// The lane's lock guards the rest. The entries do not change between publication and the last settlement.
	*contents        // nil in a call
	tail      []byte // the records of a large entry, which are not copied
	waiters   []loop.Waker
}

// Owner is something that is told exactly once, when a frame is settled. See Remind.
type Owner interface {
	// Post is called on the lane's thread, with no lock held.
	Post()
	// Prefetch says that Post is about to be called. It is called twice, so that it can follow what it first asked for.
	Prefetch(again bool)
}

// Progress is how far a frame had come at one moment.
type Progress struct {
	frame *Frame
	state uint32
}

// Progress returns how far the frame has come.
func (f *Frame) Progress() Progress { return Progress{f, f.state.Load()} }

// Journalled reports that the frame is on this node's disk.
func (p Progress) Journalled() bool { return p.state&1 != 0 }

// Reached reports that the frame is on the disk behind a queue.
func (p Progress) Reached(q *Queue) bool {
	i := slices.Index(p.frame.route, q)
	return i >= 0 && p.state&(1<<i) != 0
}

// Complete reports that the frame is on every disk of its route.
func (p Progress) Complete() bool { return p.state&p.frame.all == p.frame.all }

// Settled reports that no more will happen to the frame.
func (p Progress) Settled() bool { return p.state>>settledShift&p.frame.all == p.frame.all }

// Await has w posted when the frame is settled, and reports false if it is already.
func (f *Frame) Await(w loop.Waker) bool {
	f.lane.mu.Lock()
	defer f.lane.mu.Unlock()
	if f.Progress().Settled() {
		return false
	}
	if n := len(f.waiters); n == 0 || f.waiters[n-1] != w {
		f.waiters = append(f.waiters, w)
	}
	return true
}

// Remind has o told when the frame is settled, and reports false if it is already. The frame must be no call.
func (f *Frame) Remind(o Owner) bool {
	f.lane.mu.Lock()
	defer f.lane.mu.Unlock()
	if f.Progress().Settled() {
		return false
	}
	f.owners = append(f.owners, o)
	return true
}

// Post wakes those who await the frame, even if it is not settled.
func (f *Frame) Post() {
	f.lane.mu.Lock()
	waiters := f.waiters
	f.waiters = nil
	f.lane.mu.Unlock()
	for _, w := range waiters {
		w.Post()
	}
}

// Delivery is one frame on its way to one destination. That must settle it exactly once, by Synced or Drop, with no
// lock held.
type Delivery struct {
	frame *Frame
	bit   uint32
}

// Bytes returns the frame's entries. If there is a tail, the head is the header of the only entry.
// They may be used until the delivery is settled.
func (d Delivery) Bytes() (head, tail []byte) { return d.frame.entries, d.frame.tail }

// Size is the length of Bytes.
func (d Delivery) Size() int { return d.frame.size() }

func (f *Frame) size() int {
	if f.contents == nil {
		return 0
	}
	return len(f.entries) + len(f.tail)
}

// IsCall reports that the frame is from Lane.Call. It has nothing to sync, so it is Synced once the destination answers.
func (d Delivery) IsCall() bool { return d.frame.contents == nil }

// Synced says that the frame is on the destination's disk.
func (d Delivery) Synced() { d.settle(d.bit | d.bit<<settledShift) }

// Drop says that the destination will not tell whether it has the frame.
func (d Delivery) Drop() { d.settle(d.bit << settledShift) }

func (d Delivery) settle(bits uint32) {
	f := d.frame
	if (Progress{f, f.state.Add(bits)}).Settled() {
		f.lane.takeBack(f)
	}
}
