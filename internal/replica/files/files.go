// Package files keeps track of one copy's files: its snapshot, its parts of segments, and the older history that it lacks.
//
// It knows nothing of roles, keys or consumers, and does no I/O. Package partition calls it under the copy's lock, with the
// copy's log, and background threads read and write between those steps.
//
//	files.go                        the snapshot
//	segments.go, trim.go            how records come into segments, and leave them
//	older.go, fetch.go, supply.go   missing history
package files

import (
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Files is what a copy knows of its files.
type Files struct {
	ReplayBytes int64        // of the records after the snapshot
	Base        history.Base // of the snapshot on disk
	// SnapshotBytes is about the size of the snapshot's file.
	SnapshotBytes int64
	// watched says that the store has noted which keys have changed since that snapshot.
	watched bool
	// Damaged says that a recovery must not trust this copy. It starts as Base.Damaged, and ends when the copy is a
	// member again.
	Damaged bool
	// Rewrite asks for a new snapshot. That must cover the records up to unreadable, so that a restart has no damaged
	// piece to replay.
	Rewrite    bool
	unreadable record.Index
	// Renaming says that some thread is replacing the snapshot file. Only one may.
	Renaming bool
	Readers  log.Readers

	// For the limit on age: the time of the snapshot's oldest stored reply, if any, and its mail and ledger.
	ReplyMs int64
	Mail    Mail
	Ledger  ledger.Stored

	older        older
	pins         []*Pin
	crampedUntil host.Instant // 0 unless the copy is Cramped
}

// Mail is what a snapshot has of an outbox.
type Mail struct {
	Parcels  int
	OldestMs int64
}

// StartSnapshot reports whether the next snapshot may be a layer over the present one.
func (f *Files) StartSnapshot() (mayBeLayer bool) {
	mayBeLayer = f.watched && !f.Rewrite && !f.Damaged && !f.Base.Damaged
	f.watched = false
	return mayBeLayer
}

// Install notes that a later snapshot of the same copy is in place, and spares a restart so many bytes of records.
func (f *Files) Install(base *history.Base, fileBytes, sparedBytes int64) {
	f.setSnapshot(base, fileBytes)
	f.watched, f.ReplayBytes = true, f.ReplayBytes-sparedBytes
	f.Rewrite = f.unreadable > base.Index || f.Damaged != base.Damaged
}

// Replace notes that the whole copy has been replaced by a snapshot.
func (f *Files) Replace(base *history.Base, fileBytes int64) {
	*f = Files{Damaged: base.Damaged, Readers: f.Readers, SnapshotBytes: f.SnapshotBytes}
	f.setSnapshot(base, fileBytes)
}

// setSnapshot empties the base's lists, or they would stay in memory until the next snapshot.
func (f *Files) setSnapshot(base *history.Base, fileBytes int64) {
	f.Readers.Replace(f.SnapshotBytes)
	f.ReplyMs, f.Mail, f.Ledger = oldestReplyMs(base.Requesters), Mail{}, ledger.StoredOf(base.Ledger, base.TimeMs)
	if parcels := base.Post.Parcels; len(parcels) > 0 {
		f.Mail = Mail{len(parcels), parcels[0].TimeMs}
	}
	base.Requesters, base.Branches, base.Post, base.Ledger = nil, nil, record.Post{}, record.Ledger{}
	f.Base, f.SnapshotBytes = *base, fileBytes
}

// oldestReplyMs is the time of the oldest stored reply that may show a value.
func oldestReplyMs(requesters []record.Requester) (oldest int64) {
	for i := range requesters {
		if ms := requesters[i].OldestMs(); oldest == 0 || ms != 0 && ms < oldest {
			oldest = ms
		}
	}
	return oldest
}
