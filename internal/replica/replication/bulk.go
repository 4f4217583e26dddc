package replication

// A copy that is far behind is filled over a bulk connection, apart from the replication links. The filler, on the
// copy's node, sends a request. The supplier answers with as many frames as it takes, so that neither waits for round
// trips, and TCP slows the quicker one down. Both ends run each step through the scheduler, in the class that the
// supplier advises.

import (
	"fmt"
	"slices"
	"time"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/cluster/peer"
	"example.com/baton/internal/platform/scheduler"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/replica/partition"
	"example.com/baton/internal/storage/record"
)

const (
	fillerTimeout = 5 * time.Second
	// supplierTimeout is longer, since a filler that the scheduler has slowed right down takes a while to read what its
	// socket holds.
	supplierTimeout = time.Minute
	// olderBytes is how much older history goes into one answer, and so into one segment.
	olderBytes = 16 << 20
)

type want uint8

const (
	wantSnapshot want = iota // the snapshot's Base, then each block with an advice in front, then an empty frame
	wantRecords              // stretches from Index on, until the link can take over
	wantOlder                // stretches back from record Index of Branch, from a copy in any role
	wantHolder               // only whether a copy in any role has those, back to the change After; from level 5 on
	endOfWants
)

// bulkRequest is answered as its Want says. If it cannot be, the connection is closed.
type bulkRequest struct {
	Want      want
	Partition record.PartitionID
	Epoch     record.Epoch
	Index     record.Index
	Branch    record.BranchID
	// Until is, for wantOlder, the newest record that is not wanted. For wantRecords it is where the log stood when
	// the fill began, or 0 if it begins now. What follows that is urgent, or the fill might never catch up.
	Until record.Index
	// Awaited says that consumers may be waiting for the older history.
	Awaited bool
	After   record.Seq `cbor:",omitempty"`
}

// stretch describes the records in the next frame. If First is 0 there is no such frame, and the answer has ended.
type stretch struct {
	First, Last, Saved record.Index
	Branch, Previous   record.BranchID
	Seq                record.Seq
	Supply             files.Supply // why an answer to wantOlder has ended
	Advice             advice
}

// advice comes with each step of a fill. It holds the step's scheduler class, and the supplier's scheduler.Strain in
// 32nds.
type advice [2]byte

// heed passes the supplier's strain to this node's scheduler, and returns the class.
func (a advice) heed(s *scheduler.Scheduler) scheduler.Class {
	s.Heed(scheduler.Strain(a[1]) / 32)
	if class := scheduler.Class(a[0]); class == scheduler.Urgent || class == scheduler.Heal {
		return class
	}
	return scheduler.Move
}

// classOf says how urgent it is to fill a member's copy of a partition.
func classOf(m *partmap.Map, p record.PartitionID, to partmap.Member) scheduler.Class {
	set, live := m.Entries[p].Set, 0
	for _, member := range set {
		if m.Live(member) {
			live++
		}
	}
	switch {
	case live < m.MinCopies || slices.Contains(set, to): // no write can be saved meanwhile
		return scheduler.Urgent
	case live < m.Copies:
		return scheduler.Heal
	}
	return scheduler.Move
}

// receiveStretch returns the next of an answer. Its Run is valid until the connection is next used.
func receiveStretch(c *peer.Conn) (s files.Stretch, h stretch, err error) {
	if err := c.ReceiveValue(&h); err != nil || h.First == 0 {
		return s, h, err
	}
	s = files.Stretch{Extent: partition.Extent{First: h.First, Last: h.Last, Branch: h.Branch}, Saved: h.Saved, Previous: h.Previous, Seq: h.Seq}
	if s.Run, err = c.Receive(); err != nil {
		return s, h, err
	}
	if count, err := s.Run.Check(); err != nil || record.Index(count) != h.Last+1-h.First {
		return s, h, fmt.Errorf("records %d to %d: %w", h.First, h.Last, record.ErrMalformed)
	}
	return s, h, s.Run.CheckChanges()
}
