package keys

import (
	"cmp"

	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Nobody reads a replica's keys, so it lets saved records gather before it applies them. Their
// cache misses then overlap. Whatever needs the keys to be current calls Apply first.
const (
	ApplyRecords = 32
	applyBytes   = 32 << 10
)

// Behind is the number of saved records that have yet to be applied.
func (k *Keys) Behind(l *log.Log) record.Index { return l.Saved - min(l.Saved, k.applied) }

// HasMuchToApply reports that the next move of the saved point should not wait for more records.
func (k *Keys) HasMuchToApply() bool { return k.unapplied >= applyBytes }

// Saved follows a move of the saved point, and reports whether to Apply now. An active has applied its records already,
// and only has their undo to free. That is left to its next write or tick, which have the keys in their cache anyway.
func (k *Keys) Saved(l *log.Log, leads, follows bool) (apply bool) {
	behind := k.Behind(l)
	if k.HasMuchToApply() {
		return true
	}
	if leads && behind == 0 && !k.undo && k.largeWrite == 0 {
		k.unreleased = true
		return false
	}
	return !follows || behind >= ApplyRecords
}

// Unreleased reports that undo has been left so.
func (k *Keys) Unreleased() bool { return k.unreleased }

// Work is a step that is too long to take under the lock. Changing a million members would hold that for longer than a
// failover takes, and heartbeats need it. Lend the keys to the Background, Run the work, and Finish it under the lock.
type Work struct {
	Bytes int // of the records that it applies, if any
	run   func() error
	last  record.Index
	err   error
}

// Run does the work.
func (w *Work) Run() { w.err = w.run() }

// Finish takes its result.
func (k *Keys) Finish(l *log.Log, w *Work) {
	if w.Bytes > 0 {
		k.finish(l, w.last, w.err)
	}
}

// Apply brings the store in line with the saved records, or returns the first step that has more than longBytes of them.
// The keys must not be lent.
func (k *Keys) Apply(l *log.Log, longBytes int) *Work {
	s, saved := k.Made(), l.Saved
	k.unapplied, k.unreleased = 0, false
	if k.undo {
		to, long := k.applied, k.undoBytes > longBytes
		k.undo, k.undoBytes = false, 0
		if long {
			return &Work{run: func() error { s.Undo(to); return nil }}
		}
		s.Undo(to)
	}
	if k.largeWrite != 0 && saved >= k.largeWrite {
		k.largeWrite = 0
		return &Work{run: func() error { s.Release(saved); return nil }}
	}
	s.Release(saved)
	for k.applied < saved {
		e := l.Peek(k.applied+1, min(saved, l.BranchEnd(k.applied+1)), log.MaxChunkBytes)
		run := e.Run
		if len(run) > longBytes {
			return &Work{Bytes: len(run), last: e.Last, run: func() error { return s.ApplyRun(run) }}
		}
		k.finish(l, e.Last, s.ApplyRun(run))
	}
	return nil
}

// ApplyTail follows Apply on a new active. It brings the store up to the end of the log, with undo, as if those commands
// had run here. It reports whether it could, which it cannot if they have more than longBytes.
func (k *Keys) ApplyTail(l *log.Log, longBytes int) bool {
	for bytes := 0; k.applied < l.Last.Index; {
		e := l.Peek(k.applied+1, l.Last.Index, log.MaxChunkBytes)
		bytes += len(e.Run)
		if bytes > longBytes {
			return false
		}
		for r := range e.Run.All() {
			k.finish(l, k.applied+1, redo(k.Store, r, k.applied+1))
		}
	}
	return true
}

func redo(s *store.Store, r record.Record, i record.Index) error {
	if r.Kind() != record.KindChanges {
		return nil
	}
	return s.Redo(r.Body(), i)
}

func (k *Keys) finish(l *log.Log, last record.Index, err error) {
	if err != nil {
		k.noteMisfit(l, last, err)
	}
	k.setApplied(l, k.applied+1, last)
}

// Rewind shows the store as of an earlier record. It undoes the later changes and makes them again within one turn on the
// keys, so nothing else ever sees them go back, and Applied does not move.
type Rewind struct {
	Bytes    int // of those changes
	store    *store.Store
	at, last record.Index
	tail     []record.Run
	err      error
}

// StartRewind plans one to a record at or after the saved point. End it with FinishRewind.
func (k *Keys) StartRewind(l *log.Log, at record.Index) *Rewind {
	w := &Rewind{store: k.Made(), at: at, last: k.applied}
	for next := at + 1; next <= w.last; {
		e := l.Read(next, w.last, log.MaxChunkBytes)
		w.tail, w.Bytes, next = append(w.tail, e.Run), w.Bytes+len(e.Run), e.Last+1
	}
	return w
}

// Show does the work. It needs the keys, but not the lock.
func (w *Rewind) Show(look func(*store.Store)) {
	w.store.Undo(w.at)
	look(w.store)
	i := w.at
	for _, run := range w.tail {
		for r := range run.All() {
			i++
			w.err = cmp.Or(w.err, redo(w.store, r, i))
		}
	}
}

// FinishRewind takes its result.
func (k *Keys) FinishRewind(l *log.Log, w *Rewind) {
	if w.err != nil {
		k.noteMisfit(l, w.last, w.err)
	}
}
