package partition

// A copy's snapshot file can be followed by as much log as there is data. A new copy would fetch both, journal each
// record in the way of its node's writes, apply it, and write it again at a checkpoint. So a refill gets a fresh snapshot,
// straight from the active's memory, and fetches those records afterwards as older history, if anything.
//
// The keys allow one snapshot at a time, and keep the old values of those that change meanwhile. A slow filler must cost
// the source nothing, so a fresh snapshot is revoked as soon as another is needed or memory is short. The next refill
// then reads the file.

import (
	"io"

	"example.com/baton/internal/replica/admit"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// freshBlocks is the most that a fresh snapshot takes in one turn on the keys, which it must not keep while it sends.
const freshBlocks = 16

// Fresh is a snapshot for one filler, which no file holds.
type Fresh struct {
	*Snapshotting
	blocks      [freshBlocks][]byte
	next, taken int
	done        bool
}

// outgrewSnapshot reports that a refill is quicker from memory than from the file and the log. If nothing has been
// saved since the file, memory has no more to give, however long the tail is.
func (c *Copy) outgrewSnapshot() bool {
	return c.log.Saved > c.files.Base.Index && c.files.ReplayBytes > int64(c.backlogBytes())
}

// refillsNewCopies reports that an empty copy starts from a snapshot, and so must fetch the history before that.
func (c *Copy) refillsNewCopies() bool { return c.files.Base.Index > 0 || c.outgrewSnapshot() }

// hasSnapshotToSend reports that a refill would not leave an empty copy empty, and so due for another.
func (c *Copy) hasSnapshotToSend() bool {
	return c.files.Base.Index > 0 || c.outgrewSnapshot() && c.mayStartFresh(c.seal)
}

// StartFresh returns a snapshot of an epoch's active that holds only saved records, or nil if the file should be read
// instead. It blocks. End it with Close.
func (c *Copy) StartFresh(epoch record.Epoch) *Fresh {
	c.lock()
	// A cache's file may hold far more than the plan has found room for, however little its evictions have logged.
	mayHaveShrunk := c.evicts && c.files.Base.Index > 0 && c.log.Saved > c.files.Base.Index
	worthwhile := (c.outgrewSnapshot() || mayHaveShrunk) && !c.care.revoked
	c.care.revoked = false
	c.unlock()
	if !worthwhile {
		return nil
	}
	ticket := &Ticket{copy: c}
	if !ticket.lockWhen(func() bool { c.apply(); return true }) {
		return nil
	}
	if !c.mayStartFresh(epoch) {
		ticket.unlock(false)
		return nil
	}
	f := &Fresh{Snapshotting: c.startSnapshotAt(ticket, c.log.Saved)}
	f.revocable = true
	ticket.unlock(false)
	return f
}

func (c *Copy) mayStartFresh(epoch record.Epoch) bool {
	l := c.leads(epoch)
	return l != nil && !c.unfit() && l.full == admit.None && c.care.snapshotting == nil
}

// Next returns some changes, valid until the next call, or io.EOF.
func (f *Fresh) Next() ([]byte, error) {
	for f.next == f.taken {
		if f.done {
			return nil, io.EOF
		}
		if err := f.takeTurn(); err != nil {
			return nil, err
		}
	}
	f.next++
	return f.blocks[f.next-1], nil
}

func (f *Fresh) takeTurn() error {
	f.ticket.lock()
	f.next, f.taken = 0, 0
	for !f.spoiled {
		block := f.blocks[f.taken]
		if cap(block) > 2*history.SnapshotBlockBytes { // a large value's
			block = nil
		}
		if block, f.done = f.keys.Next(block[:0], history.SnapshotBlockBytes); len(block) > 0 {
			f.blocks[f.taken] = block
			f.taken++
		}
		keep := !f.done && f.taken < freshBlocks && len(block) < 2*history.SnapshotBlockBytes && f.ticket.mayKeep()
		if f.ticket.unlock(keep); !keep {
			return nil
		}
		f.ticket.lock()
	}
	f.ticket.unlock(false)
	return ErrSpoiled
}

// NextBytes guesses how much Next will return, from what it last did.
func (f *Fresh) NextBytes() int { return len(f.blocks[max(f.next-1, 0)]) }

// Close ends the snapshot.
func (f *Fresh) Close() { f.Snapshotting.Close(false) }

// maySnapshot reports that no snapshot is being taken, unless it is one that gives way.
func (c *Copy) maySnapshot() bool {
	return c.care.snapshotting == nil || c.care.snapshotting.revocable
}

// revokeFresh ends a fresh snapshot, if there is one and the keys are not lent.
func (c *Copy) revokeFresh() {
	f := &c.care
	if s := f.snapshotting; s != nil && s.revocable && !c.keys.Lent() {
		s.keys.Close()
		s.spoiled, f.snapshotting, f.revoked = true, nil, true
		c.wakeWaiters()
	}
}
