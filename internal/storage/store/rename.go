package store

import (
	"bytes"

	"example.com/baton/internal/storage/record"
)

// Rename is Copy, then Delete of from unless the two are the same.
func (tx *Tx) Rename(from, to []byte) bool {
	return tx.copy(from, to, true) && (bytes.Equal(from, to) || tx.Delete(from))
}

// RenameByName is Rename of a key that exists, but logs its name in place of its value. It takes no longer for a larger
// collection, here or on a replica. Neither key may be a guest.
func (tx *Tx) RenameByName(from, to []byte) {
	if bytes.Equal(from, to) {
		return
	}
	v := tx.find(from).value()
	p := tx.find(to) // which may log an expiry
	tx.log(&record.Change{Op: record.Rename, Type: v.Type(), Key: to, Deadline: v.deadline, Value: from})
	tx.share(p, from, to, v)
	tx.remove(tx.store.find(from), from)
}

func (tx *Tx) applyRename(c *record.Change) error {
	switch v := tx.find(c.Value).value(); {
	case len(c.Key) > MaxKeyBytes || bytes.Equal(c.Key, c.Value):
		return record.ErrMalformed
	case !v.Exists():
		return errNoSuchKey
	case v.Type() != c.Type:
		return ErrWrongType
	default:
		v.deadline = c.Deadline
		tx.share(tx.find(c.Key), c.Value, c.Key, v)
		return nil
	}
}

// share gives the key at p the value of from, with its fields' deadlines, and logs nothing.
func (tx *Tx) share(p position, from, to []byte, v Value) {
	v.entry = tx.store.clone(v.entry, to)
	if tx.replace(p, to, v); tx.FieldDeadlines(from).Len() > 0 {
		tx.deadlinesTx().copy(from, to, true)
	}
}

// WholeBytes is about what Copy or Rename logs for a key's value and its fields' deadlines, by a measure of Value's.
func (tx *Tx) WholeBytes(key []byte, measure func(Value) int) int {
	v := tx.find(key).value()
	return measure(v) + measure(tx.FieldDeadlines(key).set)
}
