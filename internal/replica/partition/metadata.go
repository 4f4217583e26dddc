package partition

import (
	"example.com/baton/internal/replica/ledger"
	"example.com/baton/internal/storage/history"
	"example.com/baton/internal/storage/record"
)

// metadata is all that a log says besides its keys. It follows the log on every copy, through
// appends, cuts, snapshots and refills. A new kind needs a line in each of these methods, and no more.
type metadata struct {
	// heeded is the last record whose saving matters to any of the rest, or 0 once that has been dealt with and there is
	// no mail. Few records are such, and the others need not bring all this into the cache.
	heeded record.Index
	// lastChange is a record after which the log changes no key.
	lastChange record.Index

	requests  requests
	consumers consumers
	outbox    outbox
	stamps    stamps
	book      ledger.Book
	// lastMessage is a record after which the log has no message.
	lastMessage record.Index
	channels    channels
	tiedMs      int64 // the time of the last record of a transaction across partitions
}

// note takes record i, which has just been appended.
func (m *metadata) note(i record.Index, r record.Record, saved record.Index) {
	if r.Kind() != record.KindChanges || r.HasMail() || r.HasTie() {
		m.heeded = max(m.heeded, i)
	}
	switch {
	case r.HasMail():
		m.outbox.noteMail(i, r)
	case r.Kind() == record.KindPosted:
		m.outbox.notePosted(i, r)
	case r.Kind() == record.KindMessage:
		m.lastMessage = i
		m.channels.note(i, r.Message().Channel)
		if stamp, ok := r.Stamp(); ok {
			m.stamps.note(i, stamp)
		}
	}
	if r.HasTie() {
		m.book.Note(i, r)
		m.tiedMs = r.TimeMs()
	}
	if r.HasOutcome() {
		m.requests.note(i, r, saved)
	} else if r.Kind() == record.KindConsumer {
		m.consumers.propose(i, r.Consumer())
	}
}

// cutTo forgets the records after keep, which are unsaved.
func (m *metadata) cutTo(keep record.Index) {
	m.lastChange = min(m.lastChange, keep)
	m.requests.cut(keep)
	m.consumers.cut(keep)
	m.outbox.cut(keep)
	m.stamps.cut(keep)
	m.book.Cut(keep)
}

func (m *metadata) saveThrough(saved record.Index) {
	m.consumers.save(saved)
	m.outbox.save(saved)
	m.stamps.save(saved)
	m.book.Save(saved)
	if saved >= m.heeded && len(m.outbox.parcels) == 0 {
		m.heeded = 0
	}
}

// storeIn adds the metadata to a snapshot, which is at or after the saved point.
func (m *metadata) storeIn(b *history.Base) {
	b.Requesters, b.Consumers = m.requests.at(b.Index), m.consumers.at(b.Index)
	b.Post = record.Post{Parcels: m.outbox.at(b.Index), Stamps: m.stamps.at(b.Index)}
	b.Ledger = m.book.At(b.Index)
}

func (m *metadata) loadFrom(b *history.Base) {
	m.heeded, m.lastChange = b.Index, b.Index
	m.requests.reset(b.Requesters)
	m.consumers = consumers{saved: b.Consumers}
	m.lastMessage, m.channels = b.Index, channels{since: b.Index}
	m.outbox.reset(b.Post.Parcels)
	m.requests.locate(b.Post.Parcels)
	m.stamps.reset(b.Post.Stamps)
	m.book.Reset(b.Ledger)
}
