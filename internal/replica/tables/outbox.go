package tables

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"unsafe"

	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/replica/files"
	"example.com/baton/internal/replica/log"
	"example.com/baton/internal/storage/record"
)

// Outbox holds the log's mail until a saved record lists it as posted (partition/mail.go). So every copy has the same parcels,
// whichever of them has done the posting, and none needs the records themselves, which may be trimmed.
type Outbox struct {
	parcels []parcel // oldest first
	// firstListing is the first unsaved record that lists some as posted, or 0.
	firstListing record.Index
	// takenThrough is the last record whose mail this process has begun to post.
	takenThrough record.Index
	// unlistedBytes is the size of those that are posted, and have yet to be listed.
	unlistedBytes int64
	memory        *atomic.Int64 // the node's total, which has the parcels' sizes
}

type parcel struct {
	record.Parcel
	posted   bool         // all of it is saved at its homes, which no cut of this log can undo
	listedIn record.Index // the record that says so, or 0
	waiter   loop.Waker   // only on an active
}

func (p *parcel) bytes() int64 { return int64(unsafe.Sizeof(*p)) + int64(len(p.Mail)) }

// after returns the parcels of the records after i.
func (o *Outbox) after(i record.Index) []parcel {
	n, _ := slices.BinarySearchFunc(o.parcels, i+1, func(p parcel, i record.Index) int { return cmp.Compare(p.Index, i) })
	return o.parcels[n:]
}

// find returns the parcel of record i, or nil.
func (o *Outbox) find(i record.Index) *parcel {
	if rest := o.after(i - 1); len(rest) > 0 && rest[0].Index == i {
		return &rest[0]
	}
	return nil
}

func (o *Outbox) add(stored record.Parcel) {
	p := parcel{Parcel: stored}
	o.parcels = append(o.parcels, p)
	o.memory.Add(p.bytes())
}

func (o *Outbox) remove(goes func(*parcel) bool) {
	o.parcels = slices.DeleteFunc(o.parcels, func(p parcel) bool {
		if !goes(&p) {
			return false
		}
		o.memory.Add(-p.bytes())
		return true
	})
	if len(o.parcels) == 0 {
		o.parcels = nil
	}
	o.firstListing, o.unlistedBytes = 0, 0
	for i := range o.parcels {
		switch p := &o.parcels[i]; {
		case p.listedIn != 0:
			o.firstListing = min(p.listedIn, cmp.Or(o.firstListing, p.listedIn))
		case p.posted:
			o.unlistedBytes += p.bytes()
		}
	}
}

// noteMail takes the mail in record i.
func (o *Outbox) noteMail(i record.Index, r record.Record) {
	p := record.Parcel{Index: i, TimeMs: r.TimeMs()}
	p.Mail, p.Epoch, p.Fence = r.Mail()
	if !log.Large(r) || len(p.Mail) <= len(r)/2 { // as in keepText
		p.Mail = bytes.Clone(p.Mail)
	}
	if r.HasOutcome() {
		outcome := r.Outcome()
		p.ID, p.Number = outcome.ID, outcome.Number
	}
	o.add(p)
}

// notePosted takes the list in record i.
func (o *Outbox) notePosted(i record.Index, r record.Record) {
	for index := range r.Posted() {
		p := o.find(index)
		if p == nil { // a restore drops the outbox
			continue
		}
		if p.posted {
			o.unlistedBytes -= p.bytes()
		}
		p.posted, p.listedIn, o.firstListing = true, i, cmp.Or(o.firstListing, i)
	}
}

func (o *Outbox) save(saved record.Index) {
	if o.firstListing != 0 && o.firstListing <= saved {
		o.remove(func(p *parcel) bool { return p.listedBy(saved) })
	}
}

func (p *parcel) listedBy(i record.Index) bool { return p.listedIn != 0 && p.listedIn <= i }

func (o *Outbox) cut(keep record.Index) {
	for i := range o.parcels {
		if p := &o.parcels[i]; p.listedIn > keep {
			p.listedIn = 0
		}
	}
	o.remove(func(p *parcel) bool { return p.Index > keep })
}

// at returns the parcels as of a record at or after the saved point.
func (o *Outbox) at(i record.Index) (all []record.Parcel) {
	for _, p := range o.parcels {
		if p.Index <= i && !p.listedBy(i) {
			all = append(all, p.Parcel)
		}
	}
	return all
}

// reset replaces the parcels by a snapshot's.
func (o *Outbox) reset(all []record.Parcel) {
	o.remove(func(*parcel) bool { return true })
	o.takenThrough = 0
	for _, p := range all {
		o.add(p)
	}
}

// StaleMs is the time of the oldest parcel in the snapshot of record i, if a new snapshot would lack any of them, and else 0.
func (o *Outbox) StaleMs(stored files.Mail, i record.Index) int64 {
	if len(o.parcels)-len(o.after(i)) < stored.Parcels {
		return stored.OldestMs
	}
	return 0
}
