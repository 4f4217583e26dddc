package command

import (
	"bytes"

	"example.com/baton/internal/cluster/partmap"
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

// ErrTextTooLarge answers a command, transaction or script whose changes would not fit in one record.
const ErrTextTooLarge = "ERR the changes would be larger than 32 MiB"

func del(c *Call) {
	n := 0
	for _, key := range c.Args[1:] {
		if c.Tx.Delete(key) {
			n++
		}
	}
	c.count(n)
}

func exists(c *Call) { c.countKeys(c.Tx.Inspect) }

func touch(c *Call) {
	defer func(was bool) { c.Tx.Untouched = was }(c.Tx.Untouched)
	c.Tx.Untouched = false
	c.countKeys(func(key []byte) store.Value {
		v, _ := c.Tx.Peek(key)
		return v
	})
}

func (c *Call) countKeys(look func([]byte) store.Value) {
	n := 0
	for _, key := range c.Args[1:] {
		if look(key).Exists() {
			n++
		}
	}
	c.count(n)
}

func typeOf(c *Call) {
	c.Out.Simple(c.Tx.Inspect(c.Args[1]).Type().String())
}

// copyable checks a value that must be logged whole.
func (c *Call) copyable(v store.Value) bool {
	return v.EncodedBytes() < record.MaxBytes || c.fail(ErrTextTooLarge)
}

func copyKey(c *Call) {
	from, to, replace := c.Args[1], c.Args[2], false
	for args := c.Args[3:]; len(args) > 0; args = args[1:] {
		ok := true
		switch {
		case Is(args[0], "replace"):
			replace = true
		case Is(args[0], "db") && len(args) > 1:
			args = args[1:]
			var db int64
			db, ok = c.integer(args[0])
			ok = ok && (db == int64(int32(db)) || c.fail("ERR value is out of range, value must between -2147483648 and 2147483647"))
			ok = ok && (0 <= db && db < partmap.Databases || c.fail(errNoSuchDatabase))
			ok = ok && (int(db) == c.Client.database || c.fail("ERR a key cannot be copied to another database"))
		default:
			ok = c.fail(ErrTextSyntax)
		}
		if !ok {
			return
		}
	}
	switch {
	case bytes.Equal(from, to):
		c.fail("ERR source and destination objects are the same")
	case !replace && c.Tx.Get(to).Exists():
		c.Out.Int(0)
	default:
		c.Lifetimes.carry(c.Tx, from, to)
		if v, n := c.Tx.Peek(from); n < v.Len() {
			c.copyLive(v, n, from, to)
		} else if !v.Exists() || c.copyable(v) {
			c.Out.Flag(v.Exists() && c.Tx.Copy(from, to))
		}
	}
}
