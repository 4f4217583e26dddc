package tables

import (
	"example.com/baton/internal/platform/loop"
	"example.com/baton/internal/storage/record"
)

// What an active does with its outbox. None of it is logged but the list of what has been posted.

// HasUntaken reports whether Take has anything to look at.
func (o *Outbox) HasUntaken(saved record.Index) bool {
	rest := o.after(o.takenThrough)
	return len(rest) > 0 && rest[0].Index <= saved
}

// Take returns the saved mail that has yet to be posted, and that it has not returned before.
func (o *Outbox) Take(saved record.Index) (taken []record.Parcel) {
	for _, p := range o.after(o.takenThrough) {
		if p.Index > saved {
			break
		}
		o.takenThrough = p.Index
		if !p.posted {
			taken = append(taken, p.Parcel)
		}
	}
	return taken
}

// Owes reports whether record i has mail that is not known to be posted.
func (o *Outbox) Owes(i record.Index) bool {
	p := o.find(i)
	return p != nil && !p.posted
}

// Posted says that the homes have saved all the mail of record i, if that is of an epoch. It returns who waited for
// that, and whether enough has been posted to list it at once.
func (o *Outbox) Posted(epoch record.Epoch, i record.Index) (waiter loop.Waker, many bool) {
	const promptBytes = 256 << 10 // less waits for a Tick, so that one record lists many
	p := o.find(i)
	if p == nil || p.Epoch != epoch || p.posted {
		return nil, false
	}
	waiter = p.waiter
	p.posted, p.waiter = true, nil
	o.unlistedBytes += p.bytes()
	return waiter, o.unlistedBytes >= promptBytes
}

// HasUnlisted reports whether any mail is posted that no record lists.
func (o *Outbox) HasUnlisted() bool { return o.unlistedBytes != 0 }

// AppendUnlisted appends the body of a record that lists it.
func (o *Outbox) AppendUnlisted(b []byte) []byte {
	const maxListBytes = 1 << 20
	for i := range o.parcels {
		if p := &o.parcels[i]; p.posted && p.listedIn == 0 && len(b) < maxListBytes {
			b = record.AppendPosted(b, p.Index)
		}
	}
	return b
}

// Await reports whether the mail that record i had in an epoch is posted, or lost for good. If not, w becomes its
// waiter, unless it is nil, and the one that it replaces must be woken.
func (o *Outbox) Await(epoch record.Epoch, i record.Index, w loop.Waker) (settled bool, replaced loop.Waker) {
	p := o.find(i)
	if p == nil || p.Epoch > epoch || p.posted {
		return true, nil
	}
	if w != nil {
		replaced, p.waiter = p.waiter, w
	}
	return false, replaced
}

// Dismiss appends all the waiters, and forgets them. It is for the end of an epoch.
func (o *Outbox) Dismiss(wakes []loop.Waker) []loop.Waker {
	for i := range o.parcels {
		if p := &o.parcels[i]; p.waiter != nil {
			wakes, p.waiter = append(wakes, p.waiter), nil
		}
	}
	return wakes
}
