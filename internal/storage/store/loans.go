package store

import (
	"example.com/baton/internal/platform/host"
	"example.com/baton/internal/storage/record"
)

// This file has what a transaction across partitions needs of a Tx, as a lender's and as its home's.

// heldRecheckMs is how long the sweep leaves a due key alone that is on loan.
const heldRecheckMs = 20

// Held has the keys that are on loan, and the index of each one's oldest loan.
type Held map[string]record.Index

// Newest returns the last of the loans up to an index, or 0.
func (h Held) Newest(upTo record.Index) (newest record.Index) {
	for _, loan := range h {
		if loan <= upTo {
			newest = max(newest, loan)
		}
	}
	return newest
}

// Met returns a loan whose key the Tx has used, or 0. It has then seen a value that may be out of date, and must be aborted.
func (tx *Tx) Met() record.Index { return tx.met }

// isLent reports whether a key is on loan. Such a key does not expire, since its home counts on finding it as it was.
func (tx *Tx) isLent(key []byte) bool { return tx.Held[string(key)] != 0 }

// meets is isLent for a key that the Tx uses.
func (tx *Tx) meets(key []byte) bool {
	loan := tx.Held[string(key)]
	if loan == 0 || tx.replaying {
		return false
	}
	if tx.met == 0 {
		tx.met = loan
	}
	return true
}

// meetAll is for a change to every key. A key that is on loan need not exist yet.
func (tx *Tx) meetAll() { tx.met = tx.Held.Newest(^record.Index(0)) }

// putsOff reports whether a key that a table's sweep has taken as due is on loan. The sweep then comes back for it.
func (tx *Tx) putsOff(s *Store, key []byte) bool {
	if !tx.isLent(key) {
		return false
	}
	p := s.find(key)
	p.segment.note(p.index, tx.now+heldRecheckMs)
	s.putOffUntil = max(s.putOffUntil, tx.now+heldRecheckMs)
	return true
}

// MayShare reports whether some keys' values take at most so many bytes, and nothing of them is due. They may be on loan.
func (tx *Tx) MayShare(keys [][]byte, bytes int) bool {
	for _, key := range keys {
		p := tx.store.find(key)
		v := p.value()
		v.mem = &tx.store.memory
		if v.AboutBytes() > bytes || isDue(v.deadline, tx.now) || isDue(tx.store.deadlinesOf(p, key).deadline, tx.now) {
			return false
		}
		bytes -= v.EncodedBytes()
	}
	return bytes >= 0
}

// AppendValue appends the changes that would make a key, if it exists.
func (tx *Tx) AppendValue(b, key []byte) []byte {
	v := tx.Get(key)
	if !v.Exists() {
		return b
	}
	b = appendWhole(b, record.Put, key, v)
	if deadlines := tx.FieldDeadlines(key).set; deadlines.Exists() {
		b = (&record.Change{Op: record.TouchFields, Type: record.Hash, Key: key, Value: deadlines.AppendTo(nil)}).Append(b)
	}
	return b
}

// TakeBack undoes the Tx so far, and returns its changes for a later Enact.
func (tx *Tx) TakeBack() []byte {
	changes := host.AppendLong(nil, tx.buf[tx.start:])
	tx.Abort()
	tx.buf, tx.count, tx.Expired, tx.ended = tx.buf[:tx.start], 0, 0, false
	return changes
}

// Enact makes and logs changes that were worked out earlier, on the same values.
func (tx *Tx) Enact(changes []byte) error {
	if err := tx.store.replay(changes, false); err != nil {
		return err
	}
	for c := range record.Changes(changes) {
		if tx.count++; c.Op == record.Expire {
			tx.Expired++
		}
	}
	tx.buf = host.AppendLong(tx.buf, changes)
	return nil
}

// Host puts the values of some guests in the store, and logs nothing. It may return ErrNoRoom. Evict must follow before
// the Tx commits.
func (tx *Tx) Host(guests *Guests, values []byte) error {
	tx.guests = guests
	return tx.store.replay(values, false)
}

// IsGuest reports whether a key is another partition's. Its members then have another order than they have there.
func (tx *Tx) IsGuest(key []byte) bool {
	if tx.guests == nil {
		return false
	}
	_, is := tx.guests.Places[string(key)]
	return is
}

// AheadMs is how far the time of a guest's own partition is ahead of the Tx's. It is 0 for any other key.
func (tx *Tx) AheadMs(key []byte) int64 {
	if !tx.IsGuest(key) {
		return 0
	}
	return tx.guests.AheadMs[tx.guests.Places[string(key)]]
}

// Evict removes the guests, and moves their changes out of the Tx. Each guest has the place, in shares, to which its
// changes are appended.
func (tx *Tx) Evict(shares [][]byte) {
	tx.finishEdit()
	guests := tx.guests
	kept := tx.buf[:tx.start]
	for c, raw := range record.Changes(tx.buf[tx.start:]) {
		if place, isGuest := guests.Places[string(c.Key)]; isGuest {
			shares[place] = append(shares[place], raw...)
			tx.count--
		} else {
			kept = append(kept, raw...)
		}
	}
	tx.buf, tx.replaying, tx.unlogged = kept, true, true
	for _, key := range guests.Keys {
		tx.Delete(key)
	}
	tx.replaying, tx.unlogged, tx.guests = false, false, nil
}

// Guests is other partitions' keys that a Tx hosts, whether or not they exist.
type Guests struct {
	Keys    [][]byte
	Places  map[string]int
	AheadMs []int64     // by place
	emptied map[int]int // by place: the Deletes that have followed the expiry of a hash's last fields
}

func (g *Guests) noteEmptied(key []byte) {
	if g.emptied == nil {
		g.emptied = map[int]int{}
	}
	g.emptied[g.Places[string(key)]]++
}

// Written reports whether a place's share of the changes has more than expiries, which a read makes too.
func (g *Guests) Written(place int, share []byte) bool {
	others := 0
	for c := range record.Changes(share) {
		if c.Op != record.Expire && c.Op != record.ExpireFields {
			others++
		}
	}
	return others > g.emptied[place]
}

// Add adds a key that is not among them.
func (g *Guests) Add(key []byte, place int) {
	if g.Places == nil {
		g.Places = map[string]int{}
	}
	g.Keys, g.Places[string(key)] = append(g.Keys, key), place
}
