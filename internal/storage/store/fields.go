package store

import (
	"iter"

	"example.com/baton/internal/storage/record"
)

// The deadlines of a hash's fields are not in the hash. They are a sorted set, with the same key, in a second Store that
// is made when the first field gets one. So a hash without them is as it always was, and the deadlines get packing,
// trees, undo, snapshots and compaction from the code for any sorted set. That store logs nothing, since this one logs
// TouchFields and ExpireFields for it. The deadline of each of its keys is that of the soonest field, so the sweep in
// expiry.go finds the hashes that have something due. Its clock stays at 0, so it expires nothing by itself.
//
// Looking a hash up expires its due fields first, as it would the key, so no command has to pass over them. But a
// million may be due, and three things keep that from holding up a worker:
//
//   - A command that names its fields expires only those, through GetFields or EditFields.
//   - One that lists or counts them passes over the due ones, through Peek.
//   - A Tx has patience for only so many others. If it leaves any, it has seen what it must not show. KeepOnlyExpiries
//     then keeps the progress that it made, and its command runs again.

const (
	// Patience counts fields, and one more for each patienceBytes that they log.
	quickPatience, longPatience = 512, 8 << 10
	patienceBytes               = 256
)

// TakeTime lets a Tx that is not on an event loop expire more fields: about 25 ms of them, in a hash of millions.
func (tx *Tx) TakeTime() { tx.patience, tx.long = longPatience, true }

// LeftDue returns the key of a hash whose due fields the Tx had no patience for, or nil. There is then no use in going on.
func (tx *Tx) LeftDue() []byte {
	if !tx.leftDue {
		return nil
	}
	return tx.leftKey
}

// deadlinesOf returns the sorted set of the deadlines of the hash at p.
func (s *Store) deadlinesOf(p position, key []byte) Value {
	d := s.deadlines
	if d == nil || p.value().Type() != record.Hash {
		return Value{}
	}
	v := d.keys.find(p.hash, key).value()
	v.mem = &d.memory
	return v
}

// deadlinesTx returns the Tx of the store of deadlines, which it makes if need be. That Tx begins and ends with this one.
func (tx *Tx) deadlinesTx() *Tx {
	s := tx.store
	if s.deadlines == nil {
		s.deadlines = New(s.arena, s.seed)
		s.watch(s.changed)
	}
	s.deadlines.tx.unlogged, s.deadlines.tx.replaying, s.deadlines.tx.final = true, tx.replaying, tx.final
	return &s.deadlines.tx
}

func (tx *Tx) fieldsMayBeDue() bool {
	d := tx.store.deadlines
	return d != nil && (isDue(d.keys.nextDeadline(), tx.now) || tx.now < d.putOffUntil) && !tx.replaying
}

// allFieldsAreDue reports whether a key is as good as gone, because it is a hash with nothing but due fields.
func (tx *Tx) allFieldsAreDue(v Value) bool {
	if !tx.fieldsMayBeDue() || v.Type() != record.Hash {
		return false
	}
	deadlines := tx.store.deadlines.find(v.entry.key()).value()
	return deadlines.Len() == v.Len() && int64(deadlines.At(v.Len()-1).Score()) <= tx.now
}

// FieldDeadlines holds the deadlines of a hash's fields. It is valid until the key is next written.
type FieldDeadlines struct{ set Value }

// FieldDeadlines returns those of the hash at key, which Get or GetFields must have looked up.
func (tx *Tx) FieldDeadlines(key []byte) FieldDeadlines {
	if tx.store.deadlines == nil {
		return FieldDeadlines{}
	}
	return FieldDeadlines{tx.store.deadlinesOf(tx.store.find(key), key)}
}

// Len counts the fields that have a deadline.
func (d FieldDeadlines) Len() int { return d.set.Len() }

// Of returns a field's deadline, or 0 for none.
func (d FieldDeadlines) Of(name []byte) int64 {
	score, _ := d.set.Score(name)
	return int64(score)
}

// All yields the fields that have a deadline, soonest first.
func (d FieldDeadlines) All() iter.Seq2[[]byte, int64] {
	return func(yield func([]byte, int64) bool) {
		for it := range d.set.All() {
			if !yield(it.Name, int64(it.Score())) {
				return
			}
		}
	}
}

// Peek is Get for a command that looks only at a value's type, deadline or length, or at the members that DueFields lacks.
//
// It may leave fields due, since the Tx has then logged others. No later active's clock is behind that record's time, so
// a field that it did not count cannot come back.
func (tx *Tx) Peek(key []byte) (v Value, length int) {
	leftDue := tx.leftDue
	v = tx.Get(key)
	if length = v.Len(); tx.leftDue && !leftDue {
		tx.leftDue = false
		deadlines := tx.FieldDeadlines(key).set
		due := deadlines.CountBelowScore(float64(tx.now), true)
		tx.passedMs = max(tx.passedMs, int64(deadlines.At(due-1).Score()))
		if length -= due; length == 0 {
			return Value{}, 0
		}
	}
	return v, length
}

// DueFields is those that Peek did not count. Its zero value has none.
type DueFields struct {
	deadlines FieldDeadlines
	now       int64
}

// DueFields takes Peek's results.
func (tx *Tx) DueFields(v Value, length int) DueFields {
	if length == v.Len() {
		return DueFields{}
	}
	return DueFields{tx.FieldDeadlines(v.entry.key()), tx.now}
}

// Has reports whether a field is due.
func (d *DueFields) Has(name []byte) bool { return d.now != 0 && isDue(d.deadlines.Of(name), d.now) }

// GetFields is GetAs for a command that looks at a hash only for names[0], names[step] and so on. Other fields may be due.
func (tx *Tx) GetFields(key []byte, names [][]byte, step int) (Value, error) {
	v := tx.findFields(key, names, step).value()
	v.mem = &tx.store.memory
	if tx.noteGet(v.Exists()); !v.canBe(record.Hash) {
		return Value{}, ErrWrongType
	}
	return v, nil
}

// EditFields is to Edit as GetFields is to GetAs.
func (tx *Tx) EditFields(key []byte, names [][]byte, step int) (*Editor, error) {
	p := tx.findFields(key, names, step)
	if v := p.value(); !v.canBe(record.Hash) {
		return nil, ErrWrongType
	} else if v.deadline != 0 && tx.allFieldsAreDue(v) { // a new field must not inherit the deadline of a key that has gone
		p = tx.find(key)
	}
	return tx.edit(p, key, record.Hash), nil
}

func (tx *Tx) findFields(key []byte, names [][]byte, step int) position {
	p := tx.findKey(key)
	for i := 0; i < len(names) && tx.fieldsMayBeDue() && len(tx.buf) <= record.MaxBytes; i += step {
		deadlines := tx.store.deadlinesOf(p, key)
		if !isDue(deadlines.deadline, tx.now) {
			break
		}
		if deadline := (FieldDeadlines{deadlines}).Of(names[i]); isDue(deadline, tx.now) {
			p = tx.expireFields(p, key, tx.appendExpired(nil, p, names[i]), deadline)
		}
	}
	return p
}

// expireDueFields expires as many of the due fields of the key at p as the Tx has patience for.
func (tx *Tx) expireDueFields(p position, key []byte) position {
	deadlines := tx.store.deadlinesOf(p, key)
	if !isDue(deadlines.deadline, tx.now) {
		return p
	}
	var fields []byte
	var latest int64
	for name, deadline := range (FieldDeadlines{deadlines}).All() {
		if deadline > tx.now {
			break
		}
		if tx.patience <= 0 {
			if !tx.leftDue {
				tx.leftKey = append([]byte{}, key...)
			}
			tx.leftDue = true
			break
		}
		before := len(fields)
		fields, latest = tx.appendExpired(fields, p, name), deadline
		tx.patience -= 1 + (len(fields)-before)/patienceBytes
	}
	if fields == nil {
		return p
	}
	tx.patience -= len(key) / patienceBytes
	return tx.expireFields(p, key, fields, latest)
}

func (tx *Tx) appendExpired(fields []byte, p position, name []byte) []byte {
	hash := p.value()
	hash.mem = &tx.store.memory
	value, _ := hash.Get(name)
	return record.AppendMember(fields, record.Member{Name: name, Value: value, Removed: len(value) > record.MaxExpireValueBytes})
}

// expireFields logs and makes an ExpireFields, and then a Delete if no field is left. It returns where the key is now.
func (tx *Tx) expireFields(p position, key, fields []byte, latest int64) position {
	tx.passedMs = max(tx.passedMs, latest)
	tx.log(&record.Change{Op: record.ExpireFields, Type: record.Hash, Key: key, Deadline: latest, Value: fields})
	ed := tx.edit(p, key, record.Hash)
	ed.logged = true
	for m := range record.Members(fields) {
		ed.Remove(m.Name)
	}
	ed.Done()
	if p = tx.store.keys.find(p.hash, key); tx.IsGuest(key) && !p.value().Exists() {
		tx.guests.noteEmptied(key)
	}
	return p
}

// dropDeadlines comes before the key at p is replaced or removed.
func (tx *Tx) dropDeadlines(p position, key []byte) {
	if tx.store.deadlinesOf(p, key).Exists() {
		tx.deadlinesTx().Delete(key)
	}
}

// copyDeadlines comes after a key has been copied.
func (tx *Tx) copyDeadlines(from, to []byte, share bool) {
	if deadlines := tx.FieldDeadlines(from).set; deadlines.Exists() {
		tx.log(&record.Change{Op: record.TouchFields, Type: record.Hash, Key: to, Value: deadlines.AppendTo(nil)})
		tx.deadlinesTx().copy(from, to, share)
	}
}

// Deadline returns that of a hash's field, or 0 for none.
func (ed *Editor) Deadline(name []byte) int64 {
	if ed.deadlines == nil {
		return 0
	}
	score, _ := ed.deadlines.Score(name)
	return int64(score)
}

// SetDeadline replaces the deadline of a field that the hash has. One that has passed removes the field, and 0 is none.
// Set and Remove take a deadline away, but must not follow this for the same field: the deadlines are logged last.
func (ed *Editor) SetDeadline(name []byte, deadline int64) {
	deadline = min(deadline, record.MaxFieldDeadline)
	switch tx := ed.tx; {
	case deadline == 0:
		if !ed.dropDeadline(name) {
			return
		}
	case deadline <= tx.now && !tx.replaying:
		ed.Remove(name)
		return
	default:
		if ed.deadlines == nil {
			d := tx.deadlinesTx()
			ed.deadlines = d.edit(d.store.keys.find(ed.at.hash, ed.key), ed.key, record.SortedSet)
		}
		ed.deadlines.SetScore(name, float64(deadline))
	}
	if !ed.tx.replaying {
		ed.touched = record.AppendFieldDeadline(ed.touched, name, deadline)
	}
}

func (ed *Editor) dropDeadline(name []byte) bool {
	return ed.deadlines != nil && ed.deadlines.Remove(name)
}

// openDeadlines lets the editor of a hash change any deadlines that it has.
func (ed *Editor) openDeadlines() {
	if p := ed.tx.store.deadlines.keys.find(ed.at.hash, ed.key); p.value().Exists() {
		ed.deadlines = ed.tx.deadlinesTx().edit(p, ed.key, record.SortedSet)
	}
}

func (ed *Editor) closeDeadlines() {
	d, changed := ed.deadlines.tx, ed.deadlines.changed
	if ed.deadlines.Done(); changed {
		if v := d.store.keys.find(ed.at.hash, ed.key).value(); v.Exists() && v.deadline != int64(v.At(0).Score()) {
			d.SetDeadline(ed.key, int64(v.At(0).Score()))
		}
	}
	ed.deadlines = nil
}

// applyToFields applies a TouchFields or an ExpireFields.
func (tx *Tx) applyToFields(c *record.Change) error {
	p := tx.find(c.Key)
	hash, encoding := p.value(), record.Hash
	if hash.mem = &tx.store.memory; c.Op == record.TouchFields {
		encoding = record.SortedSet
	}
	switch _, err := checkItems(c.Value, encoding, true); {
	case !hash.Exists():
		return errNoSuchKey
	case hash.Type() != record.Hash || c.Type != record.Hash:
		return ErrWrongType
	case err != nil:
		return err
	case c.Op == record.ExpireFields:
		tx.expireFields(p, c.Key, c.Value, c.Deadline)
		return nil
	}
	for m := range record.Members(c.Value) {
		if _, ok := hash.Get(m.Name); !ok || !m.Removed && !isFieldDeadline(Item{Value: m.Value}.Score()) {
			return record.ErrMalformed
		}
	}
	ed := tx.edit(p, c.Key, record.Hash)
	for m := range record.Members(c.Value) {
		ed.SetDeadline(m.Name, m.FieldDeadline())
	}
	ed.Done()
	return nil
}

func isFieldDeadline(score float64) bool { return 1 <= score && score <= record.MaxFieldDeadline }

// nextDeadlines is Next for the snapshot's second part, which gives the deadlines of the fields in the first.
func (sn *Snapshot) nextDeadlines(buf []byte, maxBytes int) (out []byte, done bool) {
	sets, done := sn.deadlines.Next(nil, maxBytes)
	for len(sets) > 0 {
		var c record.Change
		sets, _ = c.Cut(sets)
		c.Op, c.Type, c.Deadline = record.TouchFields, record.Hash, 0
		buf = c.Append(buf)
	}
	return buf, done
}
