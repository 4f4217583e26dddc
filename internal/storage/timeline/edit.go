package timeline

import (
	"bytes"

	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// Edit changes a timeline's rows, as one change. Until Done, use its Tx for nothing else.
type Edit struct{ rows *store.Editor }

// Open takes a key that is a timeline, or is missing. A new one must be given its Head.
func Open(tx *store.Tx, key []byte) Edit {
	rows, err := tx.Edit(key, record.Timeline)
	if err != nil {
		panic(err)
	}
	return Edit{rows}
}

// Find is View.Find.
func (e Edit) Find(r *Row) bool {
	var name shortName
	value, ok := e.rows.Get(r.AppendName(name[:0]))
	if ok {
		r.readValue(value)
	}
	return ok
}

// Set adds or replaces a row. A Pending one needs Deliver.
func (e Edit) Set(r *Row) {
	var name, value shortName
	e.rows.SetRow(r.AppendName(name[:0]), r.Value(value[:0]))
}

// Remove reports whether there was such a row. A Pending one needs Settle.
func (e Edit) Remove(r *Row) bool {
	var name shortName
	return e.rows.Remove(r.AppendName(name[:0]))
}

// Deliver sets a Pending row, and its index.
func (e Edit) Deliver(pending *Row) {
	old := *pending
	existed := e.Find(&old)
	if e.Set(pending); existed && bytes.Equal(old.Consumer, pending.Consumer) {
		return
	}
	if index := old.Index(); existed {
		e.Remove(&index)
	}
	index := pending.Index()
	e.Set(&index)
}

// Settle removes a group's Pending row and its index, and reports whether there was one.
func (e Edit) Settle(group []byte, id ID) bool {
	pending := Row{Kind: Pending, Group: group, ID: id}
	if !e.Find(&pending) {
		return false
	}
	index := pending.Index()
	e.Remove(&index)
	return e.Remove(&pending)
}

// DeliveryBytes bounds what a Deliver logs, unless it takes the entry from a consumer with a longer name.
func DeliveryBytes(group, consumer []byte) int { return 96 + 3*(len(group)+len(consumer)) }

// Done logs the change.
func (e Edit) Done() { e.rows.Done() }

// DestroyGroup removes a group that exists, with all that is in it.
func DestroyGroup(tx *store.Tx, key []byte, group *Row) {
	for kind := Consumer; kind <= Owned; kind++ {
		s := View{tx.Get(key)}.InGroup(kind, group.Group)
		tx.CutRows(key, s.From, s.To)
	}
	e := Open(tx, key)
	e.Remove(group)
	e.Done()
}

// DismissalBytes is what DismissConsumer logs for each pending entry.
func DismissalBytes(group []byte) int { return 6 + len(group) + IDBytes }

// DismissConsumer removes a consumer that exists, and its pending entries.
func DismissConsumer(tx *store.Tx, key []byte, consumer *Row) {
	v := View{tx.Get(key)}
	owned := v.OwnedBy(consumer)
	ids := make([]ID, 0, owned.Len())
	for r := range v.Rows(owned) {
		ids = append(ids, r.ID)
	}
	tx.CutRows(key, owned.From, owned.To)
	e := Open(tx, key)
	e.Remove(consumer)
	for _, id := range ids {
		e.Remove(&Row{Kind: Pending, Group: consumer.Group, ID: id})
	}
	e.Done()
}
