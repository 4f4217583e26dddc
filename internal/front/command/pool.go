package command

import (
	"iter"
	"slices"

	"example.com/baton/internal/front/rdb"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// pool is the members of a value, without any fields that are due but have yet to expire. There may be millions of those.
type pool interface {
	Type() record.Type
	Len() int
	At(rank int) store.Item
	All() iter.Seq[store.Item]
}

// liveFields is the pool of a hash that has such fields.
type liveFields []store.Item

func (liveFields) Type() record.Type           { return record.Hash }
func (f liveFields) Len() int                  { return len(f) }
func (f liveFields) At(rank int) store.Item    { return f[rank] }
func (f liveFields) All() iter.Seq[store.Item] { return slices.Values(f) }

// pool is lookup of Args[1] for a command that passes over due fields.
func (c *Call) pool(t record.Type) (pool, bool) {
	v, n, ok := c.peek(t)
	if ok && fewAreDue(v, n) {
		return c.lookup(c.Args[1], t)
	}
	return c.poolOf(v, n), ok
}

// fewAreDue takes the results of Peek, and reports that to expire the due fields is quicker than to list the others.
func fewAreDue(v store.Value, n int) bool { return n < v.Len() && v.Len()-n < v.Len()/8 }

// poolOf takes the results of Peek.
func (c *Call) poolOf(v store.Value, n int) pool {
	if n == v.Len() {
		return v
	}
	live, due := make(liveFields, 0, n), c.Tx.DueFields(v, n)
	for it := range v.All() {
		if !due.Has(it.Name) {
			live = append(live, it)
		}
	}
	return live
}

// copyLive is Tx.Copy for a hash of which Peek has counted only so many fields.
func (c *Call) copyLive(v store.Value, n int, from, to []byte) {
	d, deadlines := dumped{typ: record.Hash}, c.Tx.FieldDeadlines(from)
	for it := range c.poolOf(v, n).All() {
		if d.add(rdb.Item{Name: it.Name, Value: it.Value, Deadline: deadlines.Of(it.Name)}); len(d.value) >= record.MaxBytes {
			c.fail(ErrTextTooLarge)
			return
		}
	}
	if c.Tx.Put(to, record.Hash, d.value, v.Deadline()) == nil { // or else there is no room, which Perform reports
		c.timeFields(to, d.timed)
	}
	c.Out.Int(1)
}
