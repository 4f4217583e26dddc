// Package log holds one copy's records, in memory and as pieces of segments, and keeps track of who reads its snapshots.
//
// It knows nothing of roles, epochs or keys. It has no lock either: package partition calls it under the copy's.
package log

import (
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Log is a copy's records: the older ones as pieces on disk, the newer ones as chunks in
// memory. The two meet or overlap, and everything unsaved is in memory.
//
//	floor          base      flushed       saved   synced   last
//	  |--- pieces ---------------|
//	                 |--- chunks -----------------------------|
type Log struct {
	chunks []chunk
	Base   record.Point // just before the first chunk
	Last   record.Point
	Branch record.Branch // the last of branches, kept here to spare each write a cache miss
	TimeMs int64         // the highest of any record
	Saved  record.Index
	// AddedBytes counts from the last reset, which no stream outlives.
	AddedBytes int
	syncing

	// A write seldom needs the rest.
	Pieces     []history.Piece
	Branches   record.FailoverLog
	baseTimeMs int64
	Flushed    record.Index
	Cuts       uint32 // tells a checkpoint that its records may be gone

	ChunkBytes   int
	evictedBytes int // by the last checkpoint, and so about what will come before the next
	LargeBytes   int // the part of chunkBytes that is large records
	Memory       *Tails
}

// Tails is a node's total of chunkBytes, and of the parts that are large and huge records.
type Tails struct {
	atomic.Int64
	Large, Huge atomic.Int64
}

// Reset empties the log, which then starts after a snapshot.
func (l *Log) Reset(b *history.Base) {
	for i := range l.chunks {
		l.chargeChunk(&l.chunks[i], -1)
	}
	*l = Log{
		Branches: slices.Clone(b.Branches), Base: b.Point, Last: b.Point, baseTimeMs: b.TimeMs, TimeMs: b.TimeMs,
		Flushed: b.Index, Saved: b.Index, syncing: syncing{Synced: b.Index}, Cuts: l.Cuts + 1, Memory: l.Memory,
	}
	l.setBranches(l.Branches)
}

func (l *Log) setBranches(branches record.FailoverLog) {
	if l.Branches, l.Branch = branches, (record.Branch{}); len(branches) > 0 {
		l.Branch = branches[len(branches)-1]
	}
}

// BranchAt returns the branch that holds record i.
func (l *Log) BranchAt(i record.Index) record.BranchID {
	if i >= l.Branch.Index {
		return l.Branch.ID
	}
	return l.Branches.At(i)
}

// SkewAt is how far the time of record i is ahead of the time of day.
func (l *Log) SkewAt(i record.Index) int64 {
	if i >= l.Branch.Index {
		return l.Branch.SkewMs
	}
	return l.Branches.SkewAt(i)
}

// BranchEnd returns the last record of the branch that holds record i.
func (l *Log) BranchEnd(i record.Index) record.Index {
	if k := l.Branches.Find(i) + 1; k < len(l.Branches) {
		return l.Branches[k].Index - 1
	}
	return l.Last.Index
}

func (l *Log) charge(bytes int) {
	l.ChunkBytes += bytes
	l.Memory.Add(int64(bytes))
}

// chargeChunk counts a chunk in or out, by 1 or -1.
func (l *Log) chargeChunk(k *chunk, sign int) {
	bytes := sign * cap(k.data)
	if l.charge(bytes); Large(k.data) {
		l.LargeBytes += bytes
		l.Memory.Large.Add(int64(bytes))
	}
	if len(k.data) > HugeBytes {
		l.Memory.Huge.Add(int64(bytes))
	}
}

// Large reports whether a record is too long to copy under the lock, which heartbeats also need.
// Copying 20 MB into fresh pages can use up much of the failure timeout.
func Large(r record.Record) bool { return len(r) > MaxChunkBytes }

// Keepable returns a run that may be given to the log. The log keeps a large record's own bytes, so a run that has one
// is copied first, outside the lock.
func Keepable(run record.Run) record.Run {
	if len(run) > MaxChunkBytes {
		for r := range run.All() {
			if Large(r) {
				return host.AppendLong(nil, run)
			}
		}
	}
	return run
}

// Append copies a record, unless it is large: the log then keeps those very bytes.
func (l *Log) Append(r record.Record) {
	l.AddedBytes += len(r)
	n, branch := len(l.chunks), r.Kind() == record.KindBranch
	switch {
	case Large(r):
		l.chunks = append(l.chunks, chunk{first: l.Last.Index + 1, seq: l.Last.Seq, data: slices.Clip(r)})
		l.chargeChunk(&l.chunks[n], 1)
	case n == 0 || l.chunks[n-1].ended && !branch || len(r) > cap(l.chunks[n-1].data)-len(l.chunks[n-1].data):
		size := max(len(r), min(max(l.ChunkBytes/2, l.evictedBytes/4, minChunkBytes), MaxChunkBytes))
		if n > 0 && l.chunks[n-1].ended { // or a write in each epoch would make the chunks grow and stay empty
			size = max(len(r), min(size, 2*len(l.chunks[n-1].data)))
		}
		k := newChunk(size, len(r))
		k.first, k.seq = l.Last.Index+1, l.Last.Seq
		l.chunks = append(l.chunks, k)
		l.charge(cap(k.data))
	}
	k := &l.chunks[len(l.chunks)-1]
	switch end := len(k.data); {
	case Large(r):
	case &k.data[:end+1][end] == &r[0]: // see Spare
		k.data = k.data[:end+len(r)]
	default:
		k.data = append(k.data, r...)
	}
	k.ended = branch && len(k.ends) > 0
	k.ends = append(k.ends, uint32(len(k.data)))
	l.Last, l.TimeMs = record.Point{Index: l.Last.Index + 1, Seq: r.Seq()}, max(l.TimeMs, r.TimeMs())
	if branch {
		l.setBranches(append(l.Branches, r.Branch(l.Last.Index)))
	}
}

// Spare returns an empty slice with up to so much of the memory that the next records will take. Those that are put there
// beforehand are not copied again by Append. Any other change to the log takes it back.
func (l *Log) Spare(bytes int) []byte {
	if len(l.chunks) == 0 || l.chunks[len(l.chunks)-1].ended {
		return nil
	}
	data := l.chunks[len(l.chunks)-1].data
	return data[len(data):len(data):min(cap(data), len(data)+bytes)]
}

// Cut drops the records after keep, which must all be unsaved.
func (l *Log) Cut(keep record.Index) {
	if keep < l.Saved {
		panic(fmt.Sprintf("cut to record %d, below the saved point %d", keep, l.Saved))
	}
	l.Last, _ = l.At(keep)
	for n := len(l.chunks) - 1; n >= 0 && l.chunks[n].last() > keep; n-- {
		k := &l.chunks[n]
		l.chargeChunk(k, -1)
		if k.first > keep {
			l.chunks = slices.Delete(l.chunks, n, n+1)
			continue
		}
		end := k.offset(keep + 1)
		k.data, k.ends = k.data[:end:end], k.ends[:keep+1-k.first] // capped, since a reader may hold the rest
		l.chargeChunk(k, 1)
	}
	l.Pieces = cutPieces(l.Pieces, keep)
	l.setBranches(l.Branches[:l.Branches.Find(keep)+1])
	l.Flushed, l.Cuts = min(l.Flushed, keep), l.Cuts+1
	l.cutMarks(keep)
}

// Attach makes a piece the last on disk, as far as the log agrees with it, if that takes the flushed point further.
func (l *Log) Attach(p history.Piece) {
	p.Last = l.Agreeing(&p)
	if p.Last > l.Flushed && p.First <= l.Flushed+1 {
		l.Pieces, l.Flushed = append(cutPieces(l.Pieces, p.First-1), p), p.Last
	}
}

func cutPieces(pieces []history.Piece, keep record.Index) []history.Piece {
	for n := len(pieces) - 1; n >= 0 && pieces[n].Last > keep; n-- {
		if pieces[n].Last = keep; pieces[n].First > keep {
			pieces = pieces[:n]
		}
	}
	return pieces
}

// Evict frees the chunks that are on disk and end at or before through.
func (l *Log) Evict(through record.Index) {
	n := 0
	for l.evictedBytes = 0; n < len(l.chunks) && l.chunks[n].last() <= min(through, l.Flushed, l.Saved); n++ {
		l.evictedBytes += len(l.chunks[n].data)
		l.chargeChunk(&l.chunks[n], -1)
	}
	if n > 0 {
		l.Base, l.baseTimeMs = l.At(l.chunks[n-1].last())
		for i := range n {
			l.chunks[i].free()
		}
		l.chunks = slices.Delete(l.chunks, 0, n)
	}
}

func (l *Log) chunkOf(i record.Index) *chunk {
	n := len(l.chunks) - 1
	if l.chunks[n].first > i {
		n = sort.Search(n, func(k int) bool { return l.chunks[k].first > i }) - 1
	}
	return &l.chunks[n]
}

// At returns the point and time after record i, which is no older than base.
func (l *Log) At(i record.Index) (record.Point, int64) {
	if i == l.Base.Index {
		return l.Base, l.baseTimeMs
	}
	k := l.chunkOf(i)
	r := record.Record(k.data[k.offset(i):])
	return record.Point{Index: i, Seq: r.Seq()}, r.TimeMs()
}

// SavedPoint is the point after the last saved record.
func (l *Log) SavedPoint() record.Point {
	p, _ := l.At(l.Saved)
	return p
}

// Floor is the trim point: the log holds every record after it.
func (l *Log) Floor() record.Point {
	if len(l.Pieces) > 0 && l.Pieces[0].First <= l.Base.Index {
		return record.Point{Index: l.Pieces[0].First - 1, Seq: l.Pieces[0].Seq}
	}
	return l.Base
}

// Seek returns a record at or shortly before the one that holds the change after seq, and
// its time. The sequence must lie between the floor and the saved point.
func (l *Log) Seek(seq record.Seq) (record.Index, int64) {
	if seq < l.Base.Seq {
		p := &l.Pieces[sort.Search(len(l.Pieces), func(k int) bool { return l.Pieces[k].Seq > seq })-1]
		return p.First, p.TimeMs
	}
	i := l.Base.Index + 1 + record.Index(sort.Search(int(l.Saved-l.Base.Index), func(k int) bool {
		p, _ := l.At(l.Base.Index + 1 + record.Index(k))
		return p.Seq > seq
	}))
	_, timeMs := l.At(min(i, l.Saved))
	return i, timeMs
}

// Extent is consecutive records, in memory or still on disk. Any that are not of its Branch are branch records.
type Extent struct {
	First, Last record.Index
	Branch      record.BranchID
	Run         record.Run // nil until Load, if they are on disk
	Piece       *history.Piece
}

// Empty reports whether the extent holds no record.
func (e *Extent) Empty() bool { return e.First == 0 }

// LastBranch returns the branch of a loaded extent's last record.
func (e *Extent) LastBranch() record.BranchID {
	branch := e.Branch
	for r := range e.Run.All() {
		if r.Kind() == record.KindBranch {
			branch = r.Branch(0).ID
		}
	}
	return branch
}

// OnDisk reports whether the extent needs Load.
func (e *Extent) OnDisk() bool { return e.Run == nil && e.Piece != nil }

// Load reads the records if they are on disk, into buf if they fit.
func (e *Extent) Load(disk host.Disk, buf []byte) (err error) {
	if e.OnDisk() {
		e.Run, err = e.Piece.Read(disk, e.First, buf)
	}
	return err
}

// Read returns records from from, which is above the floor, to at most through: about
// maxBytes of them, but at least one, or the rest of a piece.
func (l *Log) Read(from, through record.Index, maxBytes int) Extent {
	if l.Base.Index < from && from <= through {
		l.Keep(from)
	}
	return l.Peek(from, through, maxBytes)
}

// Keep stops the memory of record i's chunk from ever being reused.
func (l *Log) Keep(i record.Index) { l.chunkOf(i).spare = nil }

// Peek is read for a caller that is done with the records before they can be evicted.
func (l *Log) Peek(from, through record.Index, maxBytes int) Extent {
	if from > through {
		return Extent{}
	}
	branch := l.BranchAt(from)
	if from <= l.Base.Index {
		p := *l.PieceOf(from)
		if p.First > from {
			panic(fmt.Sprintf("the history lacks records %d to %d", from, p.First-1))
		}
		p.Last = min(p.Last, through)
		return Extent{First: from, Last: p.Last, Branch: branch, Piece: &p}
	}
	run, last := l.PeekMemory(from, through, maxBytes)
	return Extent{First: from, Last: last, Branch: branch, Run: run}
}

// PeekMemory is Peek for at least one record after Base.
func (l *Log) PeekMemory(from, through record.Index, maxBytes int) (_ record.Run, last record.Index) {
	k := l.chunkOf(from)
	start, ends := k.offset(from), k.ends[from-k.first:min(through, k.last())-k.first+1]
	if int(ends[len(ends)-1]-start) > maxBytes {
		ends = ends[:max(1, sort.Search(len(ends), func(n int) bool { return int(ends[n]-start) > maxBytes }))]
	}
	end := ends[len(ends)-1]
	return k.data[start:end:end], from + record.Index(len(ends)) - 1
}

// PieceOf returns the first piece that ends at or after record i.
func (l *Log) PieceOf(i record.Index) *history.Piece {
	return &l.Pieces[sort.Search(len(l.Pieces), func(k int) bool { return l.Pieces[k].Last >= i })]
}

// LoadBytes is how much Load would read.
func (e *Extent) LoadBytes() int {
	if !e.OnDisk() {
		return 0
	}
	return int(e.Piece.Bytes)
}
