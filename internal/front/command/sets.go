package command

import (
	"bytes"

	"example.com/baton/internal/storage/record"
)

func (c *Call) addToSet(key []byte, names ...[]byte) (added int, ok bool) {
	ed, ok := c.edit(key, record.Set)
	if !ok {
		return 0, false
	}
	for _, name := range names {
		if ed.Set(name, nil) {
			added++
		}
	}
	ed.Done()
	return added, true
}

func sadd(c *Call) {
	if added, ok := c.addToSet(c.Args[1], c.Args[2:]...); ok {
		c.count(added)
	}
}

func smembers(c *Call) {
	if v, ok := c.lookup(c.Args[1], record.Set); ok {
		c.Out.Set(v.Len())
		c.names(v.All())
	}
}

func smisMember(c *Call) {
	if v, ok := c.lookup(c.Args[1], record.Set); ok {
		c.Out.Array(len(c.Args) - 2)
		for _, name := range c.Args[2:] {
			_, found := v.Get(name)
			c.Out.Flag(found)
		}
	}
}

func smove(c *Call) {
	from, to, name := c.Args[1], c.Args[2], c.Args[3]
	v, ok := c.lookup(from, record.Set)
	if ok && v.Exists() {
		_, ok = c.lookup(to, record.Set)
	}
	if !ok {
		return
	}
	_, found := v.Get(name)
	if c.Out.Flag(found); found && !bytes.Equal(from, to) {
		c.remove(from, record.Set, name)
		c.addToSet(to, name)
	}
}

// popCount reads the optional count at Args[2].
func (c *Call) popCount(errTooMany string) (n int, given, ok bool) {
	switch len(c.Args) {
	case 2:
		return 1, false, true
	case 3:
		n, ok := c.atLeast(c.Args[2], 0, ErrTextNotPositive)
		return int(n), true, ok
	}
	return 0, false, c.fail(errTooMany)
}

func spop(c *Call) {
	n, given, ok := c.popCount(ErrTextSyntax)
	if !ok {
		return
	}
	v, ok := c.lookup(c.Args[1], record.Set)
	if !ok {
		return
	}
	start := len(c.Out.Buf)
	if n = min(n, v.Len()); given {
		c.Out.Set(n)
	} else if n == 0 {
		c.Out.Null()
	}
	if n == v.Len() {
		c.names(v.All())
		c.Tx.Delete(c.Args[1])
		return
	}
	if n*(v.EncodedBytes()/v.Len()) >= record.MaxBytes {
		c.Out.Buf = c.Out.Buf[:start]
		c.fail(ErrTextTooLarge)
		return
	}
	names := make([][]byte, n)
	for i, rank := range c.sample(n, v.Len()) {
		names[i] = v.At(rank).Name
		c.Out.Bulk(names[i])
	}
	c.remove(c.Args[1], record.Set, names...)
}

// combineSets makes SINTER, SUNION and SDIFF.
func combineSets(op setOp) func(*Call) {
	return func(c *Call) {
		if in, ok := c.operands(c.Args[1:], record.Set); ok {
			var out result
			op(in, &out)
			members := out.members
			c.Out.Set(len(members))
			for _, m := range members {
				c.Out.Bulk(m.name)
			}
		}
	}
}

// storeSets makes SINTERSTORE, SUNIONSTORE and SDIFFSTORE.
func storeSets(op setOp) func(*Call) {
	return func(c *Call) {
		if in, ok := c.operands(c.Args[2:], record.Set); ok {
			c.storeResult(record.Set, op, in)
		}
	}
}

func sinterCard(c *Call) {
	keys, options := c.counted(1)
	if limit, ok := c.cardinalityLimit(options); ok {
		if in, ok := c.operands(keys, record.Set); ok {
			c.count(in.countCommon(limit))
		}
	}
}

func (c *Call) cardinalityLimit(options [][]byte) (limit int64, ok bool) {
	for ; len(options) > 0; options = options[2:] {
		if len(options) < 2 || !Is(options[0], "limit") {
			return 0, c.fail(ErrTextSyntax)
		}
		if limit, ok = c.atLeast(options[1], 0, "ERR LIMIT can't be negative"); !ok {
			return 0, false
		}
	}
	return limit, true
}
