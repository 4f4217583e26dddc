// Package journal is a node's one write-ahead log, shared by all its partitions.
//
// Each worker appends entries to a lane of its own, under their partition's lock, and gets a
// ticket. One thread sweeps all the lanes, merges their entries so that each partition's are in
// log order, writes and syncs them, and publishes the ticket. Whatever arrives meanwhile is the next
// sweep. That thread touches no partition: a copy compares tickets when it next needs to know, and
// one that is waiting asks its lane for a reminder, which comes on the lane's worker. With one buffer
// and a receipt for every entry, each write crossed between cores several times more.
//
// Nothing is visible to anybody because it is in the journal: that is decided by the partition,
// once every member has synced.
//
// The file is a ring of fixed size, because overwriting costs half as much as
// growing and cannot fail for lack of space. Checkpoints copy records to the history
// files and Release their room. When the ring is full the thread waits, Backlog
// grows, and workers stop taking writes.
package journal

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/platform/prefetch"
)

const (
	batchLimitBytes   = 4 << 20 // a batch passes this by at most one entry
	backlogLimitBytes = 16 << 20
)

var errClosed = errors.New("the journal is closed")

// Journal is safe for concurrent use.
type Journal struct {
	host   host.Host
	file   host.File
	anchor anchor // its start is not kept current
	wake   host.Signal
	lanes  []*Lane // the first is its own

	// Every write reads these, so they have a cache line that seldom changes.
	_            [64]byte
	open, synced atomic.Uint64 // tickets
	backlog      atomic.Int64  // bytes appended and not yet synced
	_            [64]byte

	wanted         atomic.Bool  // a Post awaits the end of a round
	gathering      atomic.Int32 // workers in a round
	probed, closed atomic.Bool

	start, end atomic.Int64 // the ring's live part
	appended   atomic.Int64 // bytes since the process started
	syncSince  atomic.Int64 // when the running sync began, or 0
	syncTook   atomic.Int64 // a moving average
	nextSlot   int          // the anchor that Release writes

	// These are Run's.
	taken, unmerged [][]stamped // by lane
	batch           []byte
}

func newJournal(h host.Host, file host.File, a anchor) *Journal {
	j := &Journal{host: h, file: file, anchor: a, wake: h.NewSignal()}
	j.lanes = []*Lane{{journal: j, waker: loop.Signal{Signal: j.wake}}}
	j.start.Store(int64(a.start))
	j.open.Store(1)
	return j
}

// Synced is the last ticket whose entries are all on disk.
func (j *Journal) Synced() Ticket { return Ticket(j.synced.Load()) }

// Post has what is buffered written, at once or when a worker ends its round.
func (j *Journal) Post() {
	if j.wanted.Store(true); j.gathering.Load() == 0 {
		j.kick()
	}
}

// StartRound and EndRound bracket a worker's round. What it appends in between goes in one
// batch, so batches grow with the load, and a lone write waits for no timer.
func (j *Journal) StartRound() { j.gathering.Add(1) }

// EndRound ends what StartRound began.
func (j *Journal) EndRound() {
	j.gathering.Add(-1)
	j.kick()
}

func (j *Journal) kick() {
	if j.wanted.Load() && j.wanted.Swap(false) {
		j.wake.Notify()
	}
}

// Probe makes an idle journal sync, so that SyncDelay shows when a slow disk has recovered.
func (j *Journal) Probe() {
	j.probed.Store(true)
	j.Post()
}

// Run writes batches until Close, or until a write or sync fails. After that nothing
// can be known about the file, so the node must stop. It reports each batch to observe.
func (j *Journal) Run(observe func(took time.Duration)) error {
	defer j.file.Close()
	j.taken = make([][]stamped, len(j.lanes))
	for j.wake.Wait(host.Forever); !j.closed.Load(); j.wake.Wait(host.Forever) {
		t := Ticket(j.open.Add(1) - 1)
		if err := j.sweep(t, observe); errors.Is(err, errClosed) {
			break
		} else if err != nil {
			return fmt.Errorf("write %s: %w", fileName, err)
		}
		j.synced.Store(uint64(t))
		for _, l := range j.lanes[1:] {
			if first := Ticket(l.awaited.Load()); first != 0 && first <= t {
				l.waker.Post()
			}
		}
		j.lanes[0].remind()
	}
	return nil
}

// sweep writes and syncs the entries of a ticket that has closed: in one batch, unless they are many.
func (j *Journal) sweep(t Ticket, observe func(time.Duration)) error {
	for i, l := range j.lanes {
		if j.taken[i] = l.take(t, j.taken[i][:0]); len(j.taken[i]) > 0 {
			j.unmerged = append(j.unmerged, j.taken[i])
		}
	}
	for probed := j.probed.Swap(false); probed || len(j.unmerged) > 0; probed = false {
		j.merge()
		if err := j.awaitRoom(); err != nil {
			return err
		}
		took, err := j.write(j.batch)
		if err != nil {
			return err
		}
		size := int64(len(j.batch) - batchHeaderBytes)
		j.backlog.Add(-size)
		j.appended.Add(size)
		observe(took)
	}
	return nil
}

// merge moves entries into a new batch, lowest stamp first, until it is full or none is left.
func (j *Journal) merge() {
	const ahead, aheadBytes = 8, 512
	if j.batch == nil || cap(j.batch) > 3*batchLimitBytes {
		j.batch = host.AlignedBuffer(batchHeaderBytes)
	}
	b := j.batch[:batchHeaderBytes]
	for limit := batchHeaderBytes + int(min(batchLimitBytes, j.anchor.ringBytes/8)); len(b) < limit && len(j.unmerged) > 0; {
		first := 0
		for i, entries := range j.unmerged {
			if entries[0].stamp < j.unmerged[first][0].stamp {
				first = i
			}
		}
		entries := j.unmerged[first]
		if len(entries) > ahead {
			run := entries[ahead].Run
			prefetch.Read(&run[0], min(len(run), aheadBytes))
		}
		if size := entries[0].size(); len(b)+size > cap(b) {
			b = append(host.AlignedBuffer(2*len(b)+size), b...)
		}
		b, entries[0].Run = entries[0].append(b), nil
		if j.unmerged[first] = entries[1:]; len(entries) == 1 {
			j.unmerged = append(j.unmerged[:first], j.unmerged[first+1:]...)
		}
	}
	j.batch = b
}

// awaitRoom returns once the ring has room for the batch.
func (j *Journal) awaitRoom() error {
	for waited := false; !j.closed.Load(); waited = true {
		if j.Used()+int64(host.RoundUp(len(j.batch))) <= j.anchor.ringBytes {
			if waited {
				j.wake.Notify() // one of those that it took may have been for the next sweep
			}
			return nil
		}
		j.wake.Wait(host.Forever)
		j.lanes[0].remind()
	}
	return errClosed
}

func (j *Journal) write(data []byte) (took time.Duration, err error) {
	began := j.host.Now()
	j.syncSince.Store(int64(began))
	data = j.anchor.seal(data, j.End())
	if err := j.anchor.transfer(j.file.WriteAt, data, j.End()); err != nil {
		return 0, err
	}
	if err := j.file.Sync(); err != nil {
		return 0, err
	}
	j.end.Add(int64(len(data)))
	took = j.host.Now().Sub(began)
	j.syncTook.Store((j.syncTook.Load() + int64(took)) / 2)
	j.syncSince.Store(0)
	return took, nil
}

// Close makes Run return. Entries that are not yet synced are dropped, as in a crash.
func (j *Journal) Close() {
	j.closed.Store(true)
	j.wake.Notify()
}

// Start is the position of the last Release.
func (j *Journal) Start() Position { return Position(j.start.Load()) }

// End is the position after the last synced batch.
func (j *Journal) End() Position { return Position(j.end.Load()) }

// Release lets the ring overwrite all that lies before p. One thread may call it.
func (j *Journal) Release(p Position) error {
	a := j.anchor
	a.start = p
	if _, err := j.file.WriteAt(a.block(), int64(j.nextSlot)*host.BlockBytes); err != nil {
		return fmt.Errorf("write %s: %w", fileName, err)
	}
	if err := j.file.Sync(); err != nil {
		return fmt.Errorf("sync %s: %w", fileName, err)
	}
	j.nextSlot = 1 - j.nextSlot
	j.start.Store(int64(p))
	j.wake.Notify()
	return nil
}

// Size is the size of the ring.
func (j *Journal) Size() int64 { return j.anchor.ringBytes }

// Used is how much of the ring awaits Release.
func (j *Journal) Used() int64 { return j.end.Load() - j.start.Load() }

// Written is the size of all entries synced since the process started.
func (j *Journal) Written() int64 { return j.appended.Load() }

// Backlog is about the size of the entries that are not yet synced, and 0 only if there are none.
func (j *Journal) Backlog() int64 { return j.backlog.Load() }

// Congested reports that the disk is behind, so that writers should wait.
func (j *Journal) Congested() bool { return j.Backlog() > backlogLimitBytes }

// SyncDelay is how long syncs have been taking, or how long the running one has, if that is more.
func (j *Journal) SyncDelay(now host.Instant) time.Duration {
	delay := time.Duration(j.syncTook.Load())
	if since := j.syncSince.Load(); since != 0 {
		delay = max(delay, now.Sub(host.Instant(since)))
	}
	return delay
}
