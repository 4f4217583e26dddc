package command

import (
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// A rename logs the whole value while that fits, since every consumer knows a put. Past that it logs the two names, which
// costs most consumers a snapshot. See journal/large-renames.md.

// wholeRenameBytes leaves room in the record for the rest of a script, and for a reply.
const wholeRenameBytes = record.MaxBytes - 2<<20

func rename(c *Call) {
	if !c.Tx.Get(c.Args[1]).Exists() {
		c.fail(errNoSuchKey)
	} else if c.move() {
		c.Out.OK()
	}
}

func renameNX(c *Call) {
	taken := c.Tx.Get(c.Args[2]).Exists()
	if !c.Tx.Get(c.Args[1]).Exists() {
		c.fail(errNoSuchKey)
	} else if taken || c.move() {
		c.Out.Flag(!taken)
	}
}

// move renames a key that exists, or returns false after writing an error.
func (c *Call) move() bool {
	from, to := c.Args[1], c.Args[2]
	c.Lifetimes.carry(c.Tx, from, to)
	if !c.crosses() && (c.overflows(store.Value.AboutBytes) || c.overflows(store.Value.EncodedBytes)) { // the last may walk the value
		c.Tx.RenameByName(from, to)
		return true
	}
	return c.copyable(c.Tx.Get(from)) && c.Tx.Rename(from, to)
}

func (c *Call) overflows(measure func(store.Value) int) bool {
	return c.Tx.LoggedBytes()+c.Tx.WholeBytes(c.Args[1], measure) > wholeRenameBytes
}

// crosses reports whether a rename's changes go to another partition, which has no key to take the value from.
func (c *Call) crosses() bool { return c.Tx.IsGuest(c.Args[1]) || c.Tx.IsGuest(c.Args[2]) }

// byRename is the whole key, unless only its name will be logged.
func byRename(c *Call) int {
	v := c.Tx.Get(c.Args[1])
	if v.Type() != record.String && c.overflows(store.Value.AboutBytes) && !c.crosses() {
		return 0
	}
	return partSize(v, v.Len())
}
