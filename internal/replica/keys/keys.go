// Package keys keeps one copy's keys in step with its log.
//
// The keys equal the log up to one record, and have one owner. There is no lock: package partition calls this under the
// copy's, and does long Work on another thread.
package keys

import (
	"fmt"
	"log/slog"

	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Keys is one copy's.
type Keys struct {
	Store *store.Store // nil while the copy is empty. Only its owner may use it.
	// applied is the last record whose changes are in the store. Only on an active, or a former one, is it beyond the saved
	// point. The store can then undo the changes in between. Only setApplied moves it.
	applied    record.Index
	lastChange record.Index // the log changes no key after it
	largeWrite record.Index // a record whose undo will take long to release, or 0
	misfit     record.Index // the record after the last run that could not all be applied, or 0 (unfit.go)
	unapplied  int          // bytes logged since Apply last ran
	undoBytes  int          // about how much was cut
	owner      Owner
	undo       bool // the log has been cut, and the store has yet to undo its changes after applied
	unreleased bool // the store holds undo for records that are saved
	setup      *Setup
}

// Setup is what Keys need of their node.
type Setup struct {
	Partition record.PartitionID
	NewStore  func() *store.Store
	Log       *slog.Logger
}

// New returns the keys of an empty log.
func New(s Setup) Keys { return Keys{setup: &s} }

func (k *Keys) broken(format string, args ...any) string {
	return fmt.Sprintf("partition %d: ", k.setup.Partition) + fmt.Sprintf(format, args...)
}

// Made returns the store, which it makes if there is none.
func (k *Keys) Made() *store.Store {
	if k.Store == nil {
		k.Store = k.setup.NewStore()
	}
	return k.Store
}

// Applied is the last record whose changes are in the store.
func (k *Keys) Applied() record.Index { return k.applied }

// LargeWrite is a record whose undo will take long to release, or 0.
func (k *Keys) LargeWrite() record.Index { return k.largeWrite }

// OwesUndo reports that the store still has changes that have been cut from the log.
func (k *Keys) OwesUndo() bool { return k.undo }

// Current reports whether the store holds every change in the log, and no other.
func (k *Keys) Current() bool { return !k.undo && k.applied >= k.lastChange }

// RequireCurrent panics unless it does.
func (k *Keys) RequireCurrent() {
	if !k.Current() {
		panic(k.broken("a command ran on keys at record %d, but the log has changes up to %d", k.applied, k.lastChange))
	}
}

// WillLog comes just before a record is appended to the log.
func (k *Keys) WillLog(l *log.Log, r record.Record) {
	if r.Seq() != l.Last.Seq {
		k.lastChange = l.Last.Index + 1
	}
	k.unapplied += len(r)
}

// Wrote says that the log's last record is of a command that has made its changes already. Long says that releasing their
// undo will be long work.
func (k *Keys) Wrote(l *log.Log, long bool) {
	k.setApplied(l, l.Last.Index, l.Last.Index)
	if long {
		k.largeWrite = k.applied
	}
}

// Release frees the undo that Saved has left for the next write.
func (k *Keys) Release(saved record.Index) {
	if k.unreleased {
		k.unreleased = false
		k.Store.Release(saved)
	}
}

// Cut says that about so many bytes have been cut off the log. Follow it by Apply.
func (k *Keys) Cut(l *log.Log, bytes int) {
	keep := l.Last.Index
	k.lastChange = min(k.lastChange, keep)
	if k.applied > keep {
		k.setApplied(l, keep+1, keep)
		k.undo, k.undoBytes = true, k.undoBytes+bytes
	}
}

// Replace takes the store of a snapshot, to which the log has just been reset.
func (k *Keys) Replace(l *log.Log, s *store.Store) {
	if k.Store != nil {
		k.Store.Close()
	}
	k.setApplied(l, l.Last.Index+1, l.Last.Index)
	k.Store, k.lastChange = s, l.Last.Index
	k.undo, k.undoBytes = false, 0
	k.largeWrite, k.misfit = 0, 0
}

// Adopt takes the contents of keys that have been loaded aside, whose log this copy has just taken.
func (k *Keys) Adopt(l *log.Log, loaded *Keys) {
	k.Store, k.lastChange, k.misfit = loaded.Store, loaded.lastChange, loaded.misfit
	k.setApplied(l, 1, loaded.applied)
}

// setApplied says that the keys now stand at record last, having taken the records from first on. With first beyond
// last they have taken none: they were cut back or replaced.
//
// Keys that skipped a change, or went back behind one that stays in the log, would go on to log changes that fit no
// other copy. So every build checks for both.
func (k *Keys) setApplied(l *log.Log, first, last record.Index) {
	skips := first <= last && first > k.applied+1 && k.lastChange > k.applied && k.lastChange < first
	goesBack := last < k.applied && last != l.Last.Index
	if skips || goesBack || last > l.Last.Index {
		panic(k.broken("keys at record %d cannot take records %d to %d of a log that ends at %d", k.applied, first, last, l.Last.Index))
	}
	k.applied = last
}

// HasGarbage reports whether the store is at hand, and has anything to reclaim.
func (k *Keys) HasGarbage() bool { return k.Store != nil && !k.Lent() && k.Store.HasGarbage() }
