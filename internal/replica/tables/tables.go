// Package tables holds all that one copy's log says besides its keys: the ids of numbered writes, named consumers, mail,
// Stamps, loans and debts.
//
// Each table is a function of the log, so every copy has the same. It follows appends, cuts, snapshots and refills. There
// is no lock: package partition calls this under the copy's.
package tables

import (
	"sync/atomic"

	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/replica/names"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// Tables is one copy's. A new table needs a line in each of its methods, and no more.
type Tables struct {
	// Heeded is the last record whose saving matters to any of the rest, or 0 once that has been dealt with and there is
	// no mail. Few records are such, and the others need not bring all this into the cache.
	Heeded record.Index

	IDs    IDs
	Names  names.Table
	Outbox Outbox
	Stamps Stamps
	Book   ledger.Book
	// LastMessage is a record after which the log has no message.
	LastMessage record.Index
	channels    channels
	TiedMs      int64 // the time of the last record of a transaction across partitions
}

// CountIn has the tables add their bytes, and the number of their ids, to a node's totals.
func (t *Tables) CountIn(bytes, ids *atomic.Int64) {
	t.IDs.memory, t.IDs.ids, t.Outbox.memory, t.Book.Memory = bytes, ids, bytes, bytes
}

// Note takes record i, which has just been appended.
func (t *Tables) Note(i record.Index, r record.Record, saved record.Index) {
	if r.Kind() != record.KindChanges || r.HasMail() || r.HasTie() {
		t.Heeded = max(t.Heeded, i)
	}
	switch {
	case r.HasMail():
		t.Outbox.noteMail(i, r)
	case r.Kind() == record.KindPosted:
		t.Outbox.notePosted(i, r)
	case r.Kind() == record.KindMessage:
		t.LastMessage = i
		t.channels.note(i, r.Message().Channel)
		if stamp, ok := r.Stamp(); ok {
			t.Stamps.note(i, stamp)
		}
	}
	if r.HasTie() {
		t.Book.Note(i, r)
		t.TiedMs = r.TimeMs()
	}
	if r.HasOutcome() {
		t.IDs.note(i, r, saved)
	} else if r.Kind() == record.KindConsumer {
		t.Names.Note(i, r.Consumer())
	}
}

// Cut forgets the records after keep, which are unsaved.
func (t *Tables) Cut(keep record.Index) {
	t.LastMessage = min(t.LastMessage, keep) // a subscriber that leaves waits for that record
	t.IDs.cut(keep)
	t.Names.Cut(keep)
	t.Outbox.cut(keep)
	t.Stamps.cut(keep)
	t.Book.Cut(keep)
}

// Save follows the saved point. It has nothing to do while Heeded is 0.
func (t *Tables) Save(saved record.Index) {
	t.Names.Save(saved)
	t.Outbox.save(saved)
	t.Stamps.save(saved)
	t.Book.Save(saved)
	if saved >= t.Heeded && len(t.Outbox.parcels) == 0 {
		t.Heeded = 0
	}
}

// StoreIn adds the tables to a snapshot, which is at or after the saved point.
func (t *Tables) StoreIn(b *history.Base) {
	b.Requesters, b.Consumers = t.IDs.at(b.Index), t.Names.At(b.Index)
	b.Post = record.Post{Parcels: t.Outbox.at(b.Index), Stamps: t.Stamps.at(b.Index)}
	b.Ledger = t.Book.At(b.Index)
}

// Reset replaces the tables by a snapshot's.
func (t *Tables) Reset(b *history.Base) {
	t.Heeded = b.Index
	t.IDs.reset(b.Requesters)
	t.Names.Reset(b.Consumers)
	t.LastMessage, t.channels = b.Index, channels{since: b.Index}
	t.Outbox.reset(b.Post.Parcels)
	t.IDs.locate(b.Post.Parcels)
	t.Stamps.reset(b.Post.Stamps)
	t.Book.Reset(b.Ledger)
}
