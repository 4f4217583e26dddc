package command

import (
	"example.com/baton/internal/storage/record"
	"example.com/baton/internal/storage/store"
)

func (c *Call) hash() (store.Value, bool) { return c.lookup(c.Args[1], record.Hash) }

func (c *Call) setFields() (added int, ok bool) {
	if !c.inPairs(2) {
		return 0, false
	}
	ed, ok := c.edit(c.Args[1], record.Hash)
	if !ok {
		return 0, false
	}
	for i := 2; i < len(c.Args); i += 2 {
		if ed.Set(c.Args[i], c.Args[i+1]) {
			added++
		}
	}
	ed.Done()
	return added, true
}

func hset(c *Call) {
	if added, ok := c.setFields(); ok {
		c.count(added)
	}
}

func hmset(c *Call) {
	if _, ok := c.setFields(); ok {
		c.Out.OK()
	}
}

// updateField sets the field at Args[2] to what update makes of it, unless that returns false.
func (c *Call) updateField(update func(old []byte, exists bool) ([]byte, bool)) {
	if ed, ok := c.edit(c.Args[1], record.Hash); ok {
		if value, ok := update(ed.Get(c.Args[2])); ok {
			ed.Set(c.Args[2], value)
		}
		ed.Done()
	}
}

func hsetNX(c *Call) {
	c.updateField(func(_ []byte, exists bool) ([]byte, bool) {
		c.Out.Flag(!exists)
		return c.Args[3], !exists
	})
}

func hincrBy(c *Call) {
	if by, ok := c.integer(c.Args[3]); ok {
		c.updateField(func(old []byte, exists bool) ([]byte, bool) {
			return c.addInteger(old, exists, by, "ERR hash value is not an integer")
		})
	}
}

func hincrByFloat(c *Call) {
	switch by, ok := parseLongDouble(c.Args[3]); {
	case !ok:
		c.fail(errNotFloat)
	case by.IsInf():
		c.fail("ERR value is NaN or Infinity")
	default:
		c.updateField(func(old []byte, exists bool) ([]byte, bool) {
			return c.addFloat(old, exists, by, "ERR hash value is not a float")
		})
	}
}

func hget(c *Call) {
	if v, ok := c.hash(); ok {
		c.bulkOrNull(v.Get(c.Args[2]))
	}
}

func hmget(c *Call) {
	v, ok := c.hash()
	if !ok {
		return
	}
	start := len(c.Out.Buf)
	c.Out.Array(len(c.Args) - 2)
	for _, field := range c.Args[2:] {
		if c.bulkOrNull(v.Get(field)); c.overlong(start) {
			return
		}
	}
}

func hstrlen(c *Call) {
	if v, ok := c.hash(); ok {
		value, _ := v.Get(c.Args[2])
		c.count(len(value))
	}
}

func hgetAll(c *Call) {
	if v, ok := c.hash(); ok {
		c.Out.Map(v.Len())
		for it := range v.All() {
			c.Out.Bulk(it.Name)
			c.Out.Bulk(it.Value)
		}
	}
}

func hkeys(c *Call) {
	if v, ok := c.hash(); ok {
		c.Out.Array(v.Len())
		c.names(v.All())
	}
}

func hvals(c *Call) {
	if v, ok := c.hash(); ok {
		c.Out.Array(v.Len())
		for it := range v.All() {
			c.Out.Bulk(it.Value)
		}
	}
}
