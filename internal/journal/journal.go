// Package journal is a node's one write-ahead log, shared by all its partitions.
//
// Workers append entries to a buffer under their partition's lock, so a partition's
// entries are in log order. One thread takes the whole buffer, writes it as a
// batch, syncs it and tells each entry's owner. Whatever arrives meanwhile is the
// next batch. Nothing is visible to anybody because it is in the journal: that
// is decided by the partition, once every member has synced.
//
// The file is a ring of fixed size, because overwriting costs half as much as
// growing and cannot fail for lack of space. Checkpoints copy records to the history
// files and Release their room. When the ring is full the thread waits, Backlog
// grows, and workers stop taking writes.
package journal

import (
	"fmt"
	"sync/atomic"
	"time"

	"example.com/baton/internal/host"
	"example.com/baton/internal/rank"
	"example.com/baton/internal/record"
)

const (
	batchLimitBytes   = 4 << 20 // a batch passes this by at most one entry
	backlogLimitBytes = 16 << 20
)

// Owner hears when its records are on disk.
type Owner interface {
	// Synced is called on the journal's thread, with the values given to Append.
	Synced(last record.Index, tag uint32)
}

type receipt struct {
	owner Owner
	last  record.Index
	tag   uint32
}

type batch struct {
	data     []byte
	receipts []receipt
}

// Journal is safe for concurrent use.
type Journal struct {
	host   host.Host
	file   host.File
	anchor anchor // its start is not kept current
	wake   host.Signal

	mu      rank.Mutex[rank.Journal]
	waiting []*batch // the last is still open
	spare   *batch
	posted  bool // somebody has been told to Post for what is waiting
	closed  bool

	wanted    atomic.Bool  // a Post awaits the end of a round
	gathering atomic.Int32 // workers in a round

	start, end atomic.Int64 // the ring's live part
	backlog    atomic.Int64 // bytes appended and not yet synced
	appended   atomic.Int64 // bytes since the process started
	syncSince  atomic.Int64 // when the running sync began, or 0
	syncTook   atomic.Int64 // a moving average
	nextSlot   int          // the anchor that Release writes
}

func newJournal(h host.Host, file host.File, a anchor) *Journal {
	j := &Journal{host: h, file: file, anchor: a, wake: h.NewSignal()}
	j.start.Store(int64(a.start))
	return j
}

// Append buffers an entry whose last record is last. If it returns true, call Post
// once no lock is held.
func (j *Journal) Append(e *Entry, owner Owner, last record.Index, tag uint32) (post bool) {
	size := entryHeaderBytes + len(e.Run)
	j.backlog.Add(int64(size))
	j.mu.Lock()
	b := j.open()
	if len(b.data)+size > cap(b.data) {
		b.data = append(host.AlignedBuffer(2*len(b.data)+size), b.data...)
	}
	b.data = e.append(b.data)
	b.receipts = append(b.receipts, receipt{owner, last, tag})
	post, j.posted = !j.posted, true
	j.mu.Unlock()
	return post
}

func (j *Journal) open() *batch {
	if n := len(j.waiting); n > 0 && int64(len(j.waiting[n-1].data)) < min(batchLimitBytes, j.anchor.ringBytes/8) {
		return j.waiting[n-1]
	}
	b := j.spare
	if j.spare = nil; b == nil {
		b = &batch{data: host.AlignedBuffer(batchHeaderBytes)}
	}
	b.data, b.receipts = b.data[:batchHeaderBytes], b.receipts[:0]
	j.waiting = append(j.waiting, b)
	return b
}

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
	j.mu.Lock()
	j.open()
	j.mu.Unlock()
	j.Post()
}

// Run writes batches until Close, or until a write or sync fails. After that nothing
// can be known about the file, so the node must stop. It reports each batch to observe.
func (j *Journal) Run(observe func(took time.Duration)) error {
	defer j.file.Close()
	var done *batch
	for more := false; ; {
		if !more {
			j.wake.Wait(host.Forever)
		}
		var b *batch
		var closed bool
		b, more, closed = j.take(done)
		if done = b; closed {
			return nil
		} else if b == nil {
			continue
		}
		took, err := j.write(b.data)
		if err != nil {
			return fmt.Errorf("write %s: %w", fileName, err)
		}
		size := int64(len(b.data) - batchHeaderBytes)
		j.backlog.Add(-size)
		j.appended.Add(size)
		for _, r := range b.receipts {
			r.owner.Synced(r.last, r.tag)
		}
		observe(took)
	}
}

// take returns the oldest batch if the ring has room for it, and recycles the one that is done.
func (j *Journal) take(done *batch) (b *batch, more, closed bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if done != nil && cap(done.data) <= 2*batchLimitBytes {
		j.spare = done
	}
	if len(j.waiting) == 0 || j.Used()+int64(host.RoundUp(len(j.waiting[0].data))) > j.anchor.ringBytes {
		return nil, false, j.closed
	}
	b = j.waiting[0]
	j.waiting = append(j.waiting[:0], j.waiting[1:]...)
	j.posted = false
	return b, len(j.waiting) > 0, j.closed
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
	j.mu.Lock()
	j.closed = true
	j.mu.Unlock()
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

// Backlog is the size of the entries that are not yet synced.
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
